package dev.legate.testing.history;

import dev.legate.cli.local.LocalFiles;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.history.Action.Push;
import dev.legate.testing.history.Action.ReadRef;
import dev.legate.testing.history.ClientSession.NotAcknowledgedException;
import java.nio.file.Path;
import java.util.List;

/** Clones a contended branch with the installed {@code git}, commits to it and pushes. */
final class StockGitClient {
  private final ClientContext context;
  private final BranchClient branches;
  private final Path directory;

  StockGitClient(ClientContext context, BranchClient branches, Path directory) {
    this.context = context;
    this.branches = branches;
    this.directory = directory;
  }

  void cloneAndPush() {
    TestProject project = context.drawProject();
    String ref = branches.drawRef();
    StockGit git = StockGit.inDirectory(directory).withTimeout(ClientSession.TIMEOUT);
    Operation<ReadRef> clone = cloneBranch(git, context.openSession(project), ref);
    if (clone.wasAcknowledged()) {
      String newId = git.commitFile("README", context.drawUniqueName(), "Replace the README");
      pushChange(git, context.openSession(project), new RefChange(ref, clone.action().id(), newId));
      branches.readRef(project, ref);
    }
    LocalFiles.deleteRecursively(directory);
  }

  private Operation<ReadRef> cloneBranch(StockGit git, ClientSession session, String ref) {
    String branch = ref.substring("refs/heads/".length());
    return session.execute(
        new ReadRef(ref, ""),
        () -> {
          requireAcknowledged(
              git.tryRun(
                  "clone",
                  "--template=",
                  "--single-branch",
                  "--branch",
                  branch,
                  getUrl(session),
                  "."));
          return new ReadRef(ref, git.resolveRevision("HEAD"));
        });
  }

  private void pushChange(StockGit git, ClientSession session, RefChange change) {
    Push push = new Push(List.of(change), /* discardsCommits= */ false);
    // The lease fixes the old ID, which Git would otherwise take from a later advertisement.
    String lease = "--force-with-lease=%s:%s".formatted(change.ref(), change.oldId());
    session.execute(
        push,
        () -> {
          requireAcknowledged(git.tryRun("push", lease, getUrl(session), "HEAD:" + change.ref()));
          return push;
        });
  }

  private String getUrl(ClientSession session) {
    return session.endpoint().remoteUrl(context.workspace().author(), session.project());
  }

  private static void requireAcknowledged(ProcessResult result) throws NotAcknowledgedException {
    String output = result.output();
    if (result.exitCode() == ProcessResult.TIMEOUT_EXIT_CODE) {
      throw new NotAcknowledgedException(Outcome.TIMED_OUT, output);
    }
    if (!result.isSuccessful()) {
      Outcome outcome =
          output.contains("rejected]") ? Outcome.ofRejection(output) : Outcome.UNKNOWN;
      throw new NotAcknowledgedException(outcome, output);
    }
  }
}
