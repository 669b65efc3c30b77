package dev.legate.cli.transfer;

import com.google.common.collect.Lists;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.storage.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A private bare copy of a source, from which an import pushes. The source is never modified. */
final class Mirror {
  /** Keeps each push well within the server's limits, and bounds the work that a failure loses. */
  private static final long MAX_OBJECTS_PER_PUSH = 200_000;

  /** A repository with the mirror's objects and no refs, so that replace refs have no effect. */
  private static final String PUSH_DIRECTORY = "push.git";

  private final GitProcess git;
  private final String targetUrl;

  private Mirror(GitProcess git, String targetUrl) {
    this.git = git;
    this.targetUrl = targetUrl;
  }

  /** Clones {@code location}, or updates the clone that an interrupted import left. */
  static Mirror open(GitProcess parent, Path directory, String location, String targetUrl)
      throws IOException {
    GitProcess git = parent.inDirectory(directory);
    if (Files.isDirectory(directory)) {
      git.run("remote", "set-url", "--", "origin", location);
      git.run("fetch", "--quiet", "--prune", "origin");
    } else {
      Path incomplete = Path.of(directory + ".incomplete");
      Disk.deleteRecursively(incomplete);
      // For a local source, --shared borrows the objects instead of copying them.
      parent.run("clone", "--quiet", "--mirror", "--shared", "--", location, incomplete.toString());
      Files.move(incomplete, directory);
    }
    if (Files.exists(directory.resolve("shallow"))) {
      Disk.deleteRecursively(directory);
      throw new CommandException(
          "the source is a shallow clone; run 'git fetch --unshallow' in it first");
    }
    git.run("init", "--quiet", "--bare", "--object-format=sha1", PUSH_DIRECTORY);
    Files.writeString(
        directory.resolve(PUSH_DIRECTORY + "/objects/info/alternates"), "../../objects\n");
    return new Mirror(git, targetUrl);
  }

  RemoteRefs listRefs() {
    return RemoteRefs.list(git, ".");
  }

  void deleteRefs(List<String> names) {
    git.run(
        List.of("update-ref", "--no-deref", "--stdin"),
        names.stream().map(name -> "delete " + name + "\n").collect(Collectors.joining()));
  }

  boolean hasAnyObject(Collection<String> ids) {
    return git.run(List.of("cat-file", "--batch-check"), String.join("\n", ids))
        .lines()
        .anyMatch(line -> !line.endsWith(" missing"));
  }

  void copyLfsObjects() {
    if (!git.usesLfs()) {
      return;
    }
    try {
      // An explicit endpoint overrides a committed .lfsconfig, which names the old host.
      git.run("config", "lfs.pushurl", targetUrl + "/info/lfs");
      git.run("config", "lfs.locksverify", "false");
      git.run("lfs", "fetch", "--all", "origin");
      // By itself, git-lfs reads only branches and tags, and confuses refs with one short name.
      List<String> tipIds = listRefs().idsByName().values().stream().distinct().toList();
      for (List<String> ids : Lists.partition(tipIds, 500)) {
        git.run(
            Stream.concat(Stream.of("lfs", "push", "--all", targetUrl), ids.stream()).toList(), "");
      }
    } catch (CommandException e) {
      throw new CommandException(
          e.getMessage() + "\n  (--skip-lfs imports the pointers without their content)", e);
    }
  }

  /** Pushes a large history in steps along the first parents of {@code branch}. */
  void pushHistoryInSteps(
      RefPusher pusher,
      String branch,
      @Nullable String targetId,
      long maxPushBytes,
      Consumer<String> progress)
      throws IOException {
    List<String> range = targetId == null ? List.of(branch) : List.of(branch, "^" + targetId);
    long objectCount = Long.parseLong(listRevisions(range, "--objects", "--count").strip());
    long bytes = Long.parseLong(listRevisions(range, "--objects", "--disk-usage").strip());
    long stepCount =
        Math.max(
            Math.ceilDiv(objectCount, MAX_OBJECTS_PER_PUSH), Math.ceilDiv(bytes, maxPushBytes));
    if (stepCount <= 1) {
      return;
    }
    List<String> commits = listRevisions(range, "--first-parent", "--reverse").lines().toList();
    List<List<String>> steps =
        Lists.partition(commits, (int) Math.ceilDiv(commits.size(), stepCount));
    for (int index = 0; index < steps.size(); index++) {
      progress.accept("pushing history, part %d of %d".formatted(index + 1, steps.size()));
      pusher.pushRefs(Map.of(branch, steps.get(index).getLast()));
    }
  }

  RefPusher createPusher(RestClient api, RemoteRefs target) {
    return new RefPusher(
        git.inDirectory(git.directory().resolve(PUSH_DIRECTORY)), api, targetUrl, target);
  }

  void delete() throws IOException {
    Disk.deleteRecursively(git.directory());
  }

  private String listRevisions(List<String> range, String... options) {
    List<String> arguments = new ArrayList<>(List.of("rev-list", "--ignore-missing"));
    arguments.addAll(List.of(options));
    arguments.addAll(range);
    arguments.add("--");
    return git.run(arguments, "");
  }
}
