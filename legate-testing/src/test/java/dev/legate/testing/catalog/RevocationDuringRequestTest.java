package dev.legate.testing.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.server.auth.Revalidator;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.Writer;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request that was authorized before a revocation takes no input after it. */
class RevocationDuringRequestTest {
  private static final String LIST_REFS = "0014command=ls-refs\n0001000csymrefs\n000bunborn\n0000";
  private static final String REFUSAL = "revoked during the request";

  private final TestCluster cluster = TestCluster.shared();
  private final TestNode node = cluster.replica().node(0);
  private final RestClient admin = node.api(cluster.admin());
  private final TestUser writer = cluster.createUser("writer");
  private final TestProject project = cluster.createProject(cluster.createUser("owner"), writer);

  @Test
  void suspensionEndsOpenSshFetchSession(@TempDir Path directory) throws IOException {
    OpenSsh.create(directory, "ed25519").register(node, writer);
    Path output = directory.resolve("output");
    Process session =
        new ProcessBuilder(
                "ssh",
                "-F" + directory.resolve("config"),
                "-p" + node.sshPort(),
                "git@" + node.url().getHost(),
                "-oSetEnv=GIT_PROTOCOL=version=2",
                "git-upload-pack " + project.fullName())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();

    try (Writer input = session.outputWriter(UTF_8)) {
      await().atMost(TestCluster.TIMEOUT).until(() -> Files.size(output) > 0);
      awaitRevalidationDue();
      input.write(LIST_REFS);
      input.flush();
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() -> Files.readString(output).contains("unborn HEAD"));
      admin.put("/api/v3/users/" + writer.login() + "/suspended", null);
      awaitRevalidationDue();
      input.write(LIST_REFS);
    }

    assertThat(session.onExit()).succeedsWithin(TestCluster.TIMEOUT);
    assertThat(output).content().contains("version 2", REFUSAL);
  }

  @ParameterizedTest
  @CsvSource({
    "/%s.git/git-receive-pack, application/x-git-receive-pack-request, 0000",
    "/api/v3/repos/%s/git/refs, application/json, {}"
  })
  void refusesBodyThatArrivesAfterLossOfPermission(String path, String contentType, String body) {
    RestClient client = node.api(writer);
    // The server sends "100 Continue" only after it has authorized the request.
    BodyPublisher delayedBody =
        BodyPublishers.ofInputStream(() -> {
          admin.delete(project.apiPath("/collaborators/" + writer.login()));
          awaitRevalidationDue();
          return new ByteArrayInputStream(body.getBytes(UTF_8));
        });

    RestResponse response =
        client.send(
            client
                .newRequest(path.formatted(project.fullName()))
                .header("Content-Type", contentType)
                .expectContinue(true)
                .POST(delayedBody)
                .build());

    assertThat(response.status()).isEqualTo(403);
    assertThat(response.body()).contains(REFUSAL);
  }

  private static void awaitRevalidationDue() {
    await().atMost(TestCluster.TIMEOUT).until(Deadline.after(Revalidator.INTERVAL)::isExpired);
  }
}
