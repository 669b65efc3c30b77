package dev.legate.testing.benchmark.push;

import com.google.common.io.Closer;
import dev.legate.cli.local.LocalFiles;
import dev.legate.testing.benchmark.Latencies;
import dev.legate.testing.benchmark.server.GitServer;
import dev.legate.testing.benchmark.server.LegateServer;
import dev.legate.testing.benchmark.server.ServerKind;
import dev.legate.testing.benchmark.server.ServerOptions;
import dev.legate.testing.benchmark.workload.SourceCommit;
import dev.legate.testing.benchmark.workload.WorkingCopy;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.HttpsNode;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Finds the transport, size or workflow with which a push is slower than it needs to be. */
@Command(
    name = "push-kinds",
    description =
        "Times stock git push at the replica by transport, size and workflow, interleaved.")
public final class PushKindsBenchmark implements Callable<Integer> {
  private static final String MAIN = "refs/heads/main";
  private static final String BRANCH = "refs/heads/" + GitServer.SITE + "/work";
  private static final int MEGABYTE = 1_000_000;

  private enum Transport {
    /** HTTP to the server with canned replies. */
    FLOOR,
    HTTP,
    HTTPS,
    SSH
  }

  private enum Workflow {
    BRANCH,
    NEW_REVISION,
    NEW_REVIEW,
    /** The client has not fetched the latest commit of the target. */
    NEW_REVIEW_BEHIND
  }

  private record Kind(Transport transport, Workflow workflow, int binaryBytes) {}

  @Mixin private final ServerOptions options = new ServerOptions();

  @Option(
      names = "--pushes",
      description =
          "Timed pushes of each kind, after half as many untimed ones; a tenth from 1 MB.")
  private int roundCount = 200;

  @Option(names = "--files", description = "Files of each project.")
  private int fileCount = 2000;

  @Override
  public Integer call() throws IOException {
    options.confineClients();
    try (Closer closer = Closer.create()) {
      Installation installation = new Installation(closer);
      List<Developer> developers = new ArrayList<>();
      for (Kind kind : listKinds()) {
        developers.add(installation.createDeveloper(kind));
      }
      runRounds(developers, roundCount / 2, /* timed= */ false);
      runRounds(developers, roundCount, /* timed= */ true);
      for (Developer developer : developers) {
        Kind kind = developer.kind();
        System.out.printf(
            "%-5s %-17s %5d KB %s%n",
            kind.transport(), kind.workflow(), kind.binaryBytes() / 1000, developer.latencies());
      }
    }
    return 0;
  }

  private static List<Kind> listKinds() {
    List<Kind> kinds = new ArrayList<>();
    for (int binaryBytes : List.of(0, MEGABYTE / 10, MEGABYTE, 10 * MEGABYTE)) {
      for (Transport transport : List.of(Transport.FLOOR, Transport.HTTP, Transport.SSH)) {
        kinds.add(new Kind(transport, Workflow.BRANCH, binaryBytes));
      }
    }
    for (Workflow workflow :
        List.of(Workflow.NEW_REVISION, Workflow.NEW_REVIEW, Workflow.NEW_REVIEW_BEHIND)) {
      kinds.add(new Kind(Transport.HTTP, workflow, 0));
    }
    // Last, because creating a project needs every node on HTTP.
    kinds.add(new Kind(Transport.HTTPS, Workflow.BRANCH, 0));
    return kinds;
  }

  private static void runRounds(List<Developer> developers, int count, boolean timed)
      throws IOException {
    List<Developer> order = new ArrayList<>(developers);
    for (int round = 0; round < count; round++) {
      Collections.shuffle(order);
      for (Developer developer : order) {
        if (developer.kind().binaryBytes() < MEGABYTE || round % 10 == 0) {
          developer.commitAndPush(timed ? developer.latencies() : new Latencies());
        }
      }
    }
  }

  private record Developer(
      Kind kind,
      WorkingCopy copy,
      SourceCommit base,
      StockGit git,
      String url,
      Latencies latencies) {
    void commitAndPush(Latencies target) throws IOException {
      boolean opensReview =
          kind.workflow() == Workflow.NEW_REVIEW || kind.workflow() == Workflow.NEW_REVIEW_BEHIND;
      if (opensReview) {
        copy.resetTo(base);
      }
      copy.commit(kind.binaryBytes());
      String id = copy.getTip().id().name();
      target.measure(
          () -> git.run("push", url, id + ":" + (opensReview ? "refs/for/main/" + id : BRANCH)));
    }
  }

  /** The servers, on which each developer has a project. */
  private final class Installation {
    private final Path directory = options.createDirectory("clients");
    private final OpenSsh ssh = OpenSsh.create(directory.resolve("ssh"), "ed25519");
    private final GitServer floor;
    private final TestCluster cluster;
    private final TestUser user;

    Installation(Closer closer) throws IOException {
      closer.register(() -> LocalFiles.deleteRecursively(directory));
      floor = closer.register(ServerKind.FLOOR.start(options));
      options.warmUp(ServerKind.FLOOR, floor);
      LegateServer legate = closer.register(new LegateServer(options));
      options.warmUp(ServerKind.LEGATE, legate);
      cluster = legate.cluster();
      user = cluster.createUser("developer");
      ssh.register(cluster.replica(), user);
    }

    Developer createDeveloper(Kind kind) throws IOException {
      TestProject project = cluster.createProject(user);
      TestNode node = cluster.replica().node(0);
      String httpUrl = node.remoteUrl(user, project);
      Path repository = directory.resolve(project.name());
      WorkingCopy copy = WorkingCopy.generate(repository, fileCount);
      SourceCommit base = copy.getTip();
      StockGit git = ssh.configure(StockGit.inDirectory(repository));
      String url =
          switch (kind.transport()) {
            case FLOOR ->
                floor.createProjects(project.name(), 1).getFirst().chooseUrlWithCredentials();
            case HTTP -> httpUrl;
            case HTTPS ->
                HttpsNode.restart(cluster, cluster.replica().nodes().getLast(), directory)
                    .connect(git, user, project);
            case SSH -> node.sshRemoteUrl(project);
          };
      git.run(
          "push",
          kind.transport() == Transport.FLOOR ? url : httpUrl,
          base.id().name() + ":" + MAIN);
      switch (kind.workflow()) {
        case BRANCH, NEW_REVIEW -> {}
        case NEW_REVISION -> {
          copy.commit(0);
          git.run(
              "push", "--push-option=review.create", url, copy.getTip().id().name() + ":" + BRANCH);
        }
        case NEW_REVIEW_BEHIND -> {
          StockGit colleague = StockGit.clone(directory.resolve("colleague"), url);
          colleague.commitFile("NEWS", "Released", "Announce a release");
          colleague.run("push");
        }
      }
      return new Developer(kind, copy, base, git, url, new Latencies());
    }
  }
}
