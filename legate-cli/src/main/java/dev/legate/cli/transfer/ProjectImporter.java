package dev.legate.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestException;
import dev.legate.cli.transfer.ImportOptions.Mode;
import dev.legate.cli.transfer.ImportSources.Source;
import dev.legate.cli.transfer.gerrit.HiddenChanges;
import dev.legate.cli.transfer.github.GitHubRepository;
import dev.legate.cli.transfer.github.GitHubReviews;
import dev.legate.cli.transfer.host.AccessPlan;
import dev.legate.cli.transfer.host.GitProcess;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;

/** Imports one source: its repository, and then what the old host keeps beside it. */
record ProjectImporter(
    RestClient api,
    GitProcess git,
    AccountDirectory accounts,
    OldHost host,
    ImportOptions options) {
  private static final String STARTING = "starting";
  private static final String ACTIVE = "active";
  private static final String FINISHED = "finished";

  ImportResult importProject(Source source, Consumer<String> progress) throws IOException {
    ImportApi project = new ImportApi(api, source.project());
    boolean exists = project.findProject().isPresent();
    String state = exists && options.mode() != Mode.COPY ? project.getMirrorState() : "none";
    if (state.equals(FINISHED) && options.mode() == Mode.FINISH) {
      // Users may already be pushing, while the operator repeats the command for other sources.
      return new ImportResult().addNote("the mirror was finished before");
    }
    if (state.equals(FINISHED) && !options.force()) {
      throw new CommandException(
          "the mirror was finished; --force starts it again, and overwrites later work");
    }
    requireCompleteClone(source);
    // Listed before the refs, so that the copy has the commits that they name.
    Optional<GitHubRepository> repository = host.openRepository(source);
    Optional<GitHubReviews> pulls =
        repository.flatMap(
            found -> host.githubUsers().map(users -> new GitHubReviews(found, users)));
    RemoteRefs advertised = RemoteRefs.listSource(git, source.location());
    String defaultBranch =
        ImportPlan.create(advertised, options, HiddenChanges.NONE).chooseDefaultBranch();
    host.requireKnownNumbers(source, advertised);
    if (!exists) {
      project.createProject(defaultBranch);
    }
    boolean mirrored = options.mode() != Mode.COPY && startMirror(project, source, state);
    ImportResult result = new ImportResult().setChanged(!exists);
    ReviewUploader reviews = new ReviewUploader(api, source.project(), progress);
    RepositoryCopier.Copy copy;
    try {
      copy =
          new RepositoryCopier(
                  project, git, host, options, mirrored || options.force(), source, progress)
              .copyUntilEqual(advertised, repository, reviews, result);
    } catch (IOException | RuntimeException e) {
      if (options.mode() != Mode.COPY && !mirrored) {
        project.setMirrorState(state);
      }
      throw e;
    }
    if (pulls.isPresent()) {
      reviews.uploadReviews(pulls.get());
    }
    result.addReviews(reviews);
    if (!options.skipAccess()) {
      importAccess(project, source, repository, copy, result);
    }
    if (options.mode() == Mode.FINISH && result.isComplete()) {
      project.setMirrorState(FINISHED);
      result.addNote("the project is now writable");
    } else if (options.mode() != Mode.COPY && !mirrored) {
      project.setMirrorState(ACTIVE);
    }
    return result;
  }

  private void importAccess(
      ImportApi project,
      Source source,
      Optional<GitHubRepository> repository,
      RepositoryCopier.Copy copy,
      ImportResult result) {
    Optional<AccessPlan> plan = Optional.empty();
    try {
      plan = host.findAccessPlan(source, repository, copy);
      if (plan.isPresent()) {
        JsonNode json = project.findProject().orElseThrow();
        result.setChanged(
            new AccessWriter(api, accounts, source.project(), json, plan.get()).applyPlan());
      }
    } catch (CommandException | IllegalArgumentException e) {
      result.addError("access: " + e.getMessage());
    }
    plan.ifPresent(found -> result.addAccessGaps(found.getGaps()));
  }

  /**
   * Makes the project read-only. Returns whether it may be overwritten, which a project with refs
   * may not until one pass has shown that it has no work of its own.
   */
  private boolean startMirror(ImportApi project, Source source, String state) throws IOException {
    if (state.equals(ACTIVE)) {
      return true;
    }
    try {
      project.setMirrorState(STARTING);
    } catch (RestException e) {
      project.setMirrorState(state);
      throw e;
    }
    if (!options.force()
        && !project.listRefs(git.formatRemoteUrl(source.project())).idsByName().isEmpty()) {
      return false;
    }
    project.setMirrorState(ACTIVE);
    return true;
  }

  /** Refuses a local source of which a clone would silently get other parents, or fewer refs. */
  private void requireCompleteClone(Source source) {
    if (source.listGitDirectories().stream()
        .anyMatch(directory -> directory.resolve("info/grafts").toFile().length() > 0)) {
      throw new CommandException(
          "the source has grafts, which no clone receives; run 'git replace --convert-graft-file' in it first");
    }
    // The operator's settings also apply to the process that serves a local source.
    if (!source.listGitDirectories().isEmpty()
        && git.runRemote("config", "--list", "--name-only")
            .lines()
            .anyMatch(
                key -> key.equals("transfer.hiderefs") || key.equals("uploadpack.hiderefs"))) {
      throw new CommandException(
          "your Git configuration has hideRefs, which would omit refs of a local source; remove it for the import");
    }
  }
}
