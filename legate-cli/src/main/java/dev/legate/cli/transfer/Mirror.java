package dev.legate.cli.transfer;

import com.google.common.collect.Lists;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.transfer.HistorySummary.LfsPointer;
import dev.legate.cli.transfer.ImportSources.Source;
import dev.legate.cli.transfer.gerrit.GerritReviews;
import dev.legate.cli.transfer.gerrit.HiddenChanges;
import dev.legate.cli.transfer.gerrit.ProjectConfig;
import dev.legate.cli.transfer.host.GitProcess;
import dev.legate.core.ref.RefNames;
import dev.legate.storage.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A private bare copy of a source, from which an import pushes. The source is never modified. */
final class Mirror {
  /** Keeps each push well within the server's limits, and bounds the work that a failure loses. */
  private static final long MAX_OBJECTS_PER_PUSH = 200_000;

  /** A repository with the mirror's objects and no refs, so that replace refs have no effect. */
  private static final String PUSH_DIRECTORY = "push.git";

  private final GitProcess git;
  private final Source source;
  private final String targetUrl;

  private Mirror(GitProcess git, Source source, String targetUrl) {
    this.git = git;
    this.source = source;
    this.targetUrl = targetUrl;
  }

  /** Clones {@code source}, or updates the clone that an earlier pass or import left. */
  static Mirror open(GitProcess parent, Path directory, Source source, String targetUrl)
      throws IOException {
    GitProcess git = parent.inDirectory(directory);
    // Objects that were borrowed from a local source may be gone, and borrowing again is cheap.
    if (Files.exists(directory.resolve("objects/info/alternates"))) {
      Disk.deleteRecursively(directory);
    }
    if (Files.isDirectory(directory)) {
      git.run("remote", "set-url", "--", "origin", source.location());
      git.runRemote("fetch", "--quiet", "--prune", "--update-shallow", "origin");
    } else {
      Path incomplete = Path.of(directory + ".incomplete");
      Disk.deleteRecursively(incomplete);
      // For a local source, --shared borrows the objects instead of copying them.
      parent.runRemote(
          "clone",
          "--quiet",
          "--mirror",
          "--shared",
          "--",
          source.location(),
          incomplete.toString());
      Files.move(incomplete, directory);
    }
    if (Files.exists(directory.resolve("shallow"))) {
      Disk.deleteRecursively(directory);
      throw new CommandException(
          "the source is a shallow clone; run 'git fetch --unshallow' in it first");
    }
    git.run("init", "--quiet", "--bare", PUSH_DIRECTORY);
    Files.writeString(
        directory.resolve(PUSH_DIRECTORY + "/objects/info/alternates"), "../../objects\n");
    return new Mirror(git, source, targetUrl);
  }

  RemoteRefs listRefs() {
    return RemoteRefs.listLocal(git);
  }

  HiddenChanges findHiddenChanges(RemoteRefs refs) {
    return refs.hasNoteDbRefs()
        ? GerritReviews.findHiddenChanges(git, refs.idsByName())
        : HiddenChanges.NONE;
  }

  /** Deletes the refs that {@code plan} omits, and reads the history of the others. */
  HistorySummary summarizeHistory(ImportPlan plan, String refsDigest, HiddenChanges hidden) {
    Optional<ProjectConfig> config = ProjectConfig.read(git, RefNames.GERRIT_CONFIG);
    git.run(
        List.of("update-ref", "--no-deref", "--stdin"),
        plan.omittedNames().stream()
            .map(name -> "delete " + name + "\n")
            .collect(Collectors.joining()));
    return HistorySummary.compute(git, refsDigest, hidden, config);
  }

  boolean hasAnyObject(Collection<String> ids) {
    return git.run(List.of("cat-file", "--batch-check"), String.join("\n", ids))
        .lines()
        .anyMatch(line -> !line.endsWith(" missing"));
  }

  /** Copies those of {@code pointers} that the source has, and then throws if it lacks one. */
  void copyLfsObjects(LfsCopier copier, List<LfsPointer> pointers) {
    List<Path> directories = new ArrayList<>(source.listGitDirectories());
    directories.add(git.directory());
    String fetchError = "";
    if (pointers.stream().anyMatch(pointer -> LfsCopier.findFile(directories, pointer).isEmpty())) {
      try {
        git.runRemote("lfs", "fetch", "--all", "origin");
      } catch (CommandException e) {
        // The project may already have the objects that the source lacks.
        fetchError = String.valueOf(e.getMessage());
      }
    }
    copier.uploadFiles(directories, pointers);
    LfsCopier.requireFiles(directories, pointers, fetchError);
  }

  /** Pushes a large history in steps along the first parents of {@code branch}. */
  void pushHistoryInSteps(
      RefPusher pusher,
      String branch,
      @Nullable String targetId,
      long maxPushBytes,
      Consumer<String> progress)
      throws IOException {
    if (targetId != null && !hasAnyObject(List.of(targetId))) {
      return;
    }
    List<String> range = targetId == null ? List.of(branch) : List.of(branch, "^" + targetId);
    long objectCount = Long.parseLong(listRevisions(range, "--objects", "--count").strip());
    long bytes = Long.parseLong(listRevisions(range, "--objects", "--disk-usage").strip());
    long stepCount =
        Math.max(
            Math.ceilDiv(objectCount, MAX_OBJECTS_PER_PUSH), Math.ceilDiv(bytes, maxPushBytes));
    if (stepCount <= 1) {
      return;
    }
    List<String> options = new ArrayList<>(List.of("--first-parent", "--reverse"));
    if (targetId != null) {
      // Each step must be a fast-forward.
      options.add("--ancestry-path");
    }
    List<String> commits = listRevisions(range, options.toArray(String[]::new)).lines().toList();
    if (commits.isEmpty()) {
      return;
    }
    List<List<String>> steps =
        Lists.partition(commits, (int) Math.ceilDiv(commits.size(), stepCount));
    for (int index = 0; index < steps.size(); index++) {
      progress.accept("pushing history, part %d of %d".formatted(index + 1, steps.size()));
      pusher.pushRefs(Map.of(branch, steps.get(index).getLast()));
    }
  }

  RefPusher createPusher(RestClient api, RemoteRefs target, boolean force) {
    return new RefPusher(
        git.inDirectory(git.directory().resolve(PUSH_DIRECTORY)), api, targetUrl, target, force);
  }

  void delete() throws IOException {
    Disk.deleteRecursively(git.directory());
  }

  private String listRevisions(List<String> range, String... options) {
    List<String> arguments = new ArrayList<>(List.of("rev-list"));
    arguments.addAll(List.of(options));
    arguments.addAll(range);
    arguments.add("--");
    return git.run(arguments, "");
  }
}
