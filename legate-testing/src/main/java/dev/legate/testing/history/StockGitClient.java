package dev.legate.testing.history;

import static java.util.Objects.requireNonNull;

import dev.legate.cli.local.LocalFiles;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.history.Action.Fetch;
import dev.legate.testing.history.Action.Push;
import dev.legate.testing.history.Action.ReadRef;
import dev.legate.testing.history.ClientSession.NotAcknowledgedException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Clones a contended branch, commits and pushes, with the installed Git, OpenSSH and Git LFS. */
final class StockGitClient {
  private static final int LFS_FILE_BYTES = 20_000;

  /** Takes longer to cross the link than a client needs to clone. */
  private static final int LARGE_LFS_FILE_BYTES = 1 << 20;

  private static final Pattern INCOMPLETE_PACK =
      Pattern.compile("did not send all necessary objects|unresolved delta|bad object");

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
    StockGit git = prepareEmptyDirectory();
    Operation<ReadRef> clone = cloneBranch(git, openSession(project), ref);
    if (clone.wasAcknowledged()) {
      boolean usesLfs = context.drawPercent(50);
      if (usesLfs) {
        fetchLfsObjects(git, openSession(project), clone.action());
        commitLfsFile(git);
      }
      String newId = git.commitFile("data", branches.drawFileContent(), "Replace the data");
      pushChange(git, openSession(project), new RefChange(ref, clone.action().id(), newId));
      branches.readRef(project, ref);
      if (context.drawPercent(50)) {
        fetchBranch(git, openSession(project), context.drawPercent(50) ? ref : branches.drawRef());
      }
      if (usesLfs) {
        new StockGitClient(context.forkAt(context.drawSite()), branches, directory)
            .cloneWithLfsObjects(project, ref);
      }
    }
    LocalFiles.deleteRecursively(directory);
  }

  private void cloneWithLfsObjects(TestProject project, String ref) {
    StockGit git = prepareEmptyDirectory();
    Operation<ReadRef> clone = cloneBranch(git, openSession(project), ref);
    if (clone.wasAcknowledged()) {
      fetchLfsObjects(git, openSession(project), clone.action());
    }
  }

  private StockGit prepareEmptyDirectory() {
    LocalFiles.deleteRecursively(directory);
    OpenSsh ssh = requireNonNull(context.workspace().sshClientsBySite().get(context.site().name()));
    String hosts =
        Stream.concat(Stream.of(context.site()), context.site().nodes().stream())
            .map(endpoint -> endpoint.url().getHost())
            .collect(Collectors.joining(","));
    return ssh.configure(StockGit.inDirectory(directory))
        .withEnvironment("no_proxy", hosts)
        .withTimeout(ClientSession.TIMEOUT);
  }

  private Operation<ReadRef> cloneBranch(StockGit git, ClientSession session, String ref) {
    String branch = ref.substring("refs/heads/".length());
    return session.execute(
        new ReadRef(ref, ""),
        () -> {
          requireCompletePack(
              git.tryRun(
                  "-c",
                  drawProtocolSetting(),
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

  /** Fetches into a clone, so that the server negotiates and may send a thin pack. */
  private void fetchBranch(StockGit git, ClientSession session, String ref) {
    session.execute(
        new ReadRef(ref, ""),
        () -> {
          requireCompletePack(
              git.tryRun("-c", drawProtocolSetting(), "fetch", getUrl(session), ref));
          return new ReadRef(ref, git.resolveRevision("FETCH_HEAD"));
        });
  }

  private String drawProtocolSetting() {
    return "protocol.version=" + (context.drawPercent(30) ? 0 : 2);
  }

  private void requireCompletePack(ProcessResult result) throws NotAcknowledgedException {
    if (INCOMPLETE_PACK.matcher(result.output()).find()) {
      context
          .recorder()
          .addViolation(
              Violation.of(Promise.P7, "Git received an incomplete pack", result.output()));
    }
    requireAcknowledged(result);
  }

  private void fetchLfsObjects(StockGit git, ClientSession session, ReadRef branch) {
    // With the default of eight retries, a node that is down would exceed the timeout.
    git.run("config", "lfs.transfer.maxRetries", "1");
    setOrigin(git, session);
    Fetch complete = new Fetch(branch.ref(), branch.id(), "");
    session.execute(
        complete,
        () -> {
          ProcessResult result = git.tryRun("lfs", "fetch", "--all");
          if (result.output().contains("Object does not exist")) {
            return new Fetch(branch.ref(), branch.id(), result.output());
          }
          requireAcknowledged(result);
          return complete;
        });
  }

  private void commitLfsFile(StockGit git) {
    git.run("lfs", "install", "--local");
    git.run("lfs", "track", "asset.bin");
    git.run("add", ".gitattributes");
    int length = context.drawPercent(5) ? LARGE_LFS_FILE_BYTES : LFS_FILE_BYTES;
    git.commitFile("asset.bin", context.drawBytes(length), "Replace the asset");
  }

  private void pushChange(StockGit git, ClientSession session, RefChange change) {
    setOrigin(git, session);
    Push push = new Push(List.of(change), /* discardsCommits= */ false);
    // The lease fixes the old ID, which Git would otherwise take from a later advertisement.
    String lease = "--force-with-lease=%s:%s".formatted(change.ref(), change.oldId());
    session.execute(
        push,
        () -> {
          requireAcknowledged(git.tryRun("push", lease, "origin", "HEAD:" + change.ref()));
          return push;
        });
  }

  private ClientSession openSession(TestProject project) {
    ClientSession session = context.openSession(project);
    boolean usesSsh =
        session.endpoint() instanceof TestNode node
            && node.sshPort() > 0
            && context.drawPercent(70);
    return session.withClient(usesSsh ? Client.STOCK_GIT_SSH : Client.STOCK_GIT_HTTP);
  }

  private void setOrigin(StockGit git, ClientSession session) {
    git.run("remote", "set-url", "origin", getUrl(session));
    // Over SSH, a node directs LFS to its own host name, which only the local nodes can resolve.
    URI url = session.endpoint().url();
    String key = "http.http://%s:%d.proxy".formatted(session.endpoint().name(), url.getPort());
    git.run("config", key, url.toString());
  }

  private String getUrl(ClientSession session) {
    if (session.client() == Client.STOCK_GIT_SSH && session.endpoint() instanceof TestNode node) {
      return node.sshRemoteUrl(session.project());
    }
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
