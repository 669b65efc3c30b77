package dev.legate.testing.benchmark.workload;

import dev.legate.cli.local.LocalFiles;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;

/** A repository of generated commits that stock Git pushes. Closing deletes it. */
public final class WorkingCopy implements Closeable {
  private static final int LARGE_FILE_MEBIBYTES = 64;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final StockGit git;
  private SourceCommit tip;

  private WorkingCopy(StockGit git, SourceCommit tip) {
    this.git = git;
    this.tip = tip;
  }

  public static WorkingCopy generate(Path directory, int fileCount) throws IOException {
    StockGit git = StockGit.inDirectory(directory);
    git.run("init", "--bare");
    PackBuilder pack = new PackBuilder();
    WorkingCopy copy =
        new WorkingCopy(
            git,
            SourceCommit.generateHistory(pack, fileCount, fileCount / 10, new SplittableRandom()));
    copy.store(pack, "index-pack", "--stdin");
    return copy;
  }

  /** Generates a history with {@code mebibytes} of random bytes, rounded down to whole files. */
  public static WorkingCopy generateLarge(Path directory, int mebibytes) throws IOException {
    WorkingCopy copy = generate(directory, 100);
    // Git would spend minutes on compressing them.
    copy.git.run("config", "core.compression", "0");
    copy.git.run("config", "pack.window", "0");
    for (int i = 0; i < mebibytes / LARGE_FILE_MEBIBYTES; i++) {
      copy.commit(LARGE_FILE_MEBIBYTES << 20);
    }
    return copy;
  }

  /** Clones {@code remote}, whose main branch is at {@code tip}. */
  public static WorkingCopy clone(Path directory, Remote remote, SourceCommit tip) {
    return clone(StockGit.inDirectory(directory), remote, tip);
  }

  /** Clones into the directory of {@code git}. */
  public static WorkingCopy clone(StockGit git, Remote remote, SourceCommit tip) {
    git.run("clone", "--bare", "--single-branch", remote.chooseUrlWithCredentials(), ".");
    return new WorkingCopy(git, tip);
  }

  /**
   * Adds a commit as loose objects, like {@code git commit}; see {@link SourceCommit#createChild}.
   */
  public void commit(int binaryBytes) throws IOException {
    PackBuilder pack = new PackBuilder();
    tip = tip.createChild(pack, binaryBytes, "Change a file", ThreadLocalRandom.current());
    store(pack, "unpack-objects", "-q");
  }

  public SourceCommit getTip() {
    return tip;
  }

  public void resetTo(SourceCommit commit) {
    tip = commit;
  }

  public void push(Remote remote, String refName) {
    git.run("push", remote.chooseUrlWithCredentials(), tip.id().name() + ":" + refName);
  }

  @Override
  public void close() {
    LocalFiles.deleteRecursively(git.directory());
  }

  private void store(PackBuilder pack, String subcommand, String option) throws IOException {
    Path file = Files.write(git.directory().resolve("incoming.pack"), pack.build());
    ProcessResult.run(
            new ProcessBuilder("git", "--git-dir=" + git.directory(), subcommand, option)
                .redirectInput(file.toFile()),
            TIMEOUT)
        .requireSuccess();
  }
}
