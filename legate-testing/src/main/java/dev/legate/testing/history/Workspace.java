package dev.legate.testing.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The users and projects of a run. Every project's protected branch starts at {@code root}. */
record Workspace(
    ClusterClient cluster,
    TestUser author,
    TestUser reviewer,
    List<TestProject> projects,
    SyntheticCommit root,
    Map<String, OpenSsh> sshClientsBySite) {
  static final String PROTECTED_REF = "refs/heads/main";

  private static final int PROJECT_COUNT = 6;

  static Workspace create(ClusterClient cluster, Path directory) throws IOException {
    TestUser author = cluster.createUser("author");
    TestUser reviewer = cluster.createUser("reviewer");
    Map<String, OpenSsh> sshClients = new HashMap<>();
    for (TestSite site : cluster.sites()) {
      OpenSsh ssh =
          OpenSsh.create(Files.createTempDirectory(directory.toAbsolutePath(), "ssh"), "ed25519");
      ssh.register(cluster.primary(), author);
      sshClients.put(site.name(), ssh);
    }
    PackBuilder pack = new PackBuilder();
    SyntheticCommit root =
        SyntheticCommit.createRoot(pack, "README", "History check\n".getBytes(UTF_8), "Start");
    List<TestProject> projects = new ArrayList<>();
    for (int index = 0; index < PROJECT_COUNT; index++) {
      TestProject project = cluster.createProject(author, reviewer);
      cluster
          .primary()
          .smartHttp(author, project)
          .push(RefCommand.create(PROTECTED_REF, root.id()), pack.build())
          .requireAcknowledged();
      projects.add(project);
    }
    cluster.awaitConvergence();
    return new Workspace(cluster, author, reviewer, projects, root, sshClients);
  }
}
