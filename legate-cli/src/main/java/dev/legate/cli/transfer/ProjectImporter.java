package dev.legate.cli.transfer;

import static java.util.stream.Collectors.partitioningBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.CommandException;
import dev.legate.cli.catalog.ProjectName;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.cli.transfer.HistorySummary.LfsPointer;
import dev.legate.cli.transfer.ImportSources.Source;
import dev.legate.core.ref.RefNames;
import dev.legate.storage.io.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Imports one repository. It succeeds only after a comparison has found the project equal to the
 * source, in refs, HEAD and LFS objects. The server guarantees the history of each ref.
 */
record ProjectImporter(RestClient api, GitProcess git, HostNumbers numbers, Options options) {
  /** Bounds the copies of a source that keeps changing. */
  private static final int MAX_COPY_COUNT = 3;

  record Options(
      boolean keepHostRefs,
      boolean skipLfs,
      boolean force,
      boolean ignoreHead,
      long maxPushBytes) {}

  /**
   * The outcome of a successful import.
   *
   * @param lastNumber the highest number of the old host, or 0
   * @param changed false if the project already was equal to the source
   */
  record Result(ImportPlan plan, int skippedLfsCount, int lastNumber, boolean changed) {}

  Result importProject(Source source, Consumer<String> progress) throws IOException {
    requireNoGrafts(source);
    requireNoHiddenRefs(source);
    String targetUrl = git.formatRemoteUrl(source.project());
    RemoteRefs advertised = RemoteRefs.listSource(git, source.location());
    ImportPlan plan = ImportPlan.create(advertised, options);
    boolean changed = createProjectIfMissing(source.project(), plan.chooseDefaultBranch());
    for (int copyCount = 0; ; copyCount++) {
      requireNoAliases(source.project());
      RemoteRefs target = RemoteRefs.listProject(api, targetUrl);
      List<String> differences = new ArrayList<>(plan.listDifferences(target));
      Optional<HistorySummary> summary = HistorySummary.load(getPath(source, ".json"), plan);
      List<LfsPointer> missingPointers =
          new LfsCopier(api, targetUrl)
              .listMissing(summary.map(HistorySummary::lfsPointers).orElse(List.of()));
      if (!options.skipLfs()) {
        missingPointers.forEach(pointer -> differences.add("the LFS object " + pointer.oid()));
      }
      if (differences.isEmpty() && summary.isPresent()) {
        Disk.deleteRecursively(getPath(source, ".git"));
        int lastNumber = skipNumbers(source, plan, summary.get(), /* confirm= */ true);
        return new Result(plan, missingPointers.size(), lastNumber, changed);
      }
      if (copyCount == MAX_COPY_COUNT) {
        throw new CommandException(
            "after %d copies the project still differs in %s; stop the pushes to the source"
                .formatted(copyCount, Iterables.getFirst(differences, "its refs")));
      }
      changed |= copyRepository(source, advertised, target, progress);
      advertised = RemoteRefs.listSource(git, source.location());
      plan = ImportPlan.create(advertised, options);
    }
  }

  /** Returns whether the project lacked anything. */
  private boolean copyRepository(
      Source source, RemoteRefs advertised, RemoteRefs target, Consumer<String> progress)
      throws IOException {
    progress.accept("fetching");
    String targetUrl = git.formatRemoteUrl(source.project());
    Mirror mirror = Mirror.open(git, getPath(source, ".git"), source, targetUrl);
    // The source may have changed since it was listed, and a fetch does not update HEAD.
    ImportPlan plan = ImportPlan.create(mirror.listRefs().withHeadOf(advertised), options);
    if (!target.idsByName().isEmpty() && !mirror.hasAnyObject(target.idsByName().values())) {
      throw new CommandException(
          "the project exists, and none of its refs is part of the source's history");
    }
    HistorySummary summary = mirror.summarizeHistory(plan);
    summary.save(getPath(source, ".json"));
    skipNumbers(source, plan, summary, /* confirm= */ false);
    progress.accept("pushing");
    LfsCopier copier = new LfsCopier(api, targetUrl);
    List<LfsPointer> missingPointers =
        options.skipLfs() ? List.of() : copier.listMissing(summary.lfsPointers());
    mirror.copyLfsObjects(copier, missingPointers);
    updateRefs(source.project(), mirror, plan, target, progress);
    return !missingPointers.isEmpty() || !plan.listDifferences(target).isEmpty();
  }

  private void updateRefs(
      ProjectName project,
      Mirror mirror,
      ImportPlan plan,
      RemoteRefs target,
      Consumer<String> progress)
      throws IOException {
    RefPusher pusher = mirror.createPusher(api, target, options.force());
    // A deletion can free the name of a new ref, but the default branch cannot be deleted.
    Map<Boolean, List<String>> extraNames =
        plan.listExtraNames(target).stream()
            .collect(partitioningBy(name -> target.headTarget().equals(Optional.of(name))));
    pusher.deleteRefs(extraNames.getOrDefault(false, List.of()));
    String branch = RefNames.BRANCH_PREFIX + plan.chooseDefaultBranch();
    if (plan.listPendingNames(target).contains(branch)) {
      mirror.pushHistoryInSteps(
          pusher, branch, target.idsByName().get(branch), options.maxPushBytes(), progress);
    }
    pusher.pushRefs(plan.idsByName());
    if (plan.hasOtherHead(target)) {
      api.patch(project.toApiPath(), Map.of("default_branch", plan.chooseDefaultBranch()));
    }
    pusher.deleteRefs(extraNames.getOrDefault(true, List.of()));
    pusher.requireNoRejections();
  }

  /** A clone would get other parents than the source shows, without an error. */
  private static void requireNoGrafts(Source source) {
    if (source.listGitDirectories().stream()
        .anyMatch(directory -> directory.resolve("info/grafts").toFile().length() > 0)) {
      throw new CommandException(
          "the source has grafts, which no clone receives; run 'git replace --convert-graft-file' in it first");
    }
  }

  /** The operator's settings also apply to the process that serves a local source. */
  private void requireNoHiddenRefs(Source source) {
    if (!source.listGitDirectories().isEmpty()
        && git.runRemote("config", "--list", "--name-only")
            .lines()
            .anyMatch(
                key -> key.equals("transfer.hiderefs") || key.equals("uploadpack.hiderefs"))) {
      throw new CommandException(
          "your Git configuration has hideRefs, which would omit refs of a local source; remove it for the import");
    }
  }

  /** An alias shows the importing user other branches than anybody else's clone gets. */
  private void requireNoAliases(ProjectName project) {
    JsonNode aliases = api.get(formatLegatePath(project) + "/aliases");
    if (!aliases.isEmpty()) {
      throw new CommandException(
          "your branch %s is stored as %s; wait until it has its name, or dismiss its alias"
              .formatted(aliases.at("/0/name").asText(), aliases.at("/0/storedName").asText()));
    }
  }

  private static String formatLegatePath(ProjectName project) {
    return "/api/legate/v1/repos/%s/%s"
        .formatted(RestClient.encode(project.owner()), RestClient.encode(project.name()));
  }

  private Path getPath(Source source, String extension) {
    return git.directory().resolve(RestClient.encode(source.formatProject()) + extension);
  }

  private boolean createProjectIfMissing(ProjectName project, String defaultBranch) {
    RestResponse response = api.send("GET", project.toApiPath(), null);
    if (response.status() == 404) {
      api.post(
          "/api/legate/v1/repos",
          Map.of(
              "owner", project.owner(), "name", project.name(), "default_branch", defaultBranch));
      return true;
    }
    String fullName = response.requireSuccess().json().path("full_name").asText();
    if (!fullName.equalsIgnoreCase(project.owner() + "/" + project.name())) {
      throw new CommandException(
          "this is a former name of %s; name that project, or create a new one first"
              .formatted(fullName));
    }
    return false;
  }

  /** Returns the highest number, or 0. With {@code confirm}, every site must have skipped it. */
  @CanIgnoreReturnValue
  private int skipNumbers(Source source, ImportPlan plan, HistorySummary summary, boolean confirm) {
    List<Integer> lastNumbers = numbers.listLastNumbers(source, plan, summary);
    for (int number : lastNumbers) {
      api.post(
          formatLegatePath(source.project()) + "/review-numbers/skip",
          Map.of("through", number, "confirm", confirm));
    }
    return lastNumbers.isEmpty() ? 0 : lastNumbers.getLast();
  }
}
