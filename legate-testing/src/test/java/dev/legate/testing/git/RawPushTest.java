package dev.legate.testing.git;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PacketLineOut;
import org.junit.jupiter.api.Test;

/** Requests that stock Git does not send, or only slowly. */
class RawPushTest {
  private static final String BRANCH = "refs/heads/bangalore/work";

  private final TestCluster cluster = TestCluster.shared();
  private final TestUser user = cluster.createUser("asha");
  private final TestProject project = cluster.createProject(user);
  private final SmartHttpClient client = cluster.replica().smartHttp(user, project);
  private final PackBuilder pack = new PackBuilder();
  private final SyntheticCommit root = SyntheticCommit.createRoot(pack, "a", new byte[100], "Root");

  @Test
  void damagedOrIncompletePackLeavesNothingBehind() throws IOException {
    byte[] corrupt = pack.build();
    corrupt[corrupt.length - 1] ^= 1;
    PackBuilder withoutParent = new PackBuilder();
    SyntheticCommit child = root.createChild(withoutParent, "a", new byte[1], "Child");

    assertThat(getRejection(RefCommand.create(BRANCH, root.id()), corrupt))
        .containsIgnoringCase("checksum");
    assertThat(getRejection(RefCommand.create(BRANCH, root.id()), Arrays.copyOf(corrupt, 60)))
        .containsIgnoringCase("truncated");
    assertThat(getRejection(RefCommand.create(BRANCH, child.id()), withoutParent.build()))
        .contains(root.id().name());

    assertThat(client.listRefs()).isEmpty();
    for (ObjectId id : List.of(root.id(), child.id())) {
      assertThatIOException()
          .isThrownBy(() -> client.fetch(Set.of(id), Set.of()))
          .withMessageContaining(id.name());
    }
  }

  @Test
  void refusesAnInvalidNameABlobAndAStaleOldId() throws IOException {
    ObjectId blobId = pack.addObject(OBJ_BLOB, new byte[1]);

    assertThat(getRejection(RefCommand.create(BRANCH + "/../x", root.id()), pack.build()))
        .contains("not a valid ref name");
    assertThat(getRejection(RefCommand.create(BRANCH, blobId), pack.build()))
        .contains("not a commit");
    assertThat(getRejection(new RefCommand(BRANCH, blobId, root.id()), pack.build()))
        .contains("fetch first");
    assertThat(client.listRefs()).isEmpty();
  }

  @Test
  void keepsTheAdvertisementOfThousandsOfBranchesCurrent() throws IOException {
    List<RefCommand> commands =
        IntStream.range(0, 2500)
            .mapToObj(index -> RefCommand.create(BRANCH + index, root.id()))
            .toList();
    client.push(commands, /* isAtomic= */ false, pack.build(), List.of()).requireAcknowledged();
    assertThat(client.listRefsForPush()).hasSize(2500);

    client.push(RefCommand.delete(BRANCH + 7, root.id()), new byte[0]).requireAcknowledged();
    client
        .push(RefCommand.create(BRANCH, root.id()), new PackBuilder().build())
        .requireAcknowledged();

    assertThat(client.listRefsForPush())
        .hasSize(2500)
        .containsKey(BRANCH)
        .doesNotContainKey(BRANCH + 7)
        .isEqualTo(client.listRefs("refs/heads/"));
  }

  @Test
  void acceptsAGzipBodyAndRefusesAMalformedOne() throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (OutputStream gzip = new GZIPOutputStream(body)) {
      PacketLineOut packets = new PacketLineOut(gzip);
      packets.writeString(
          "%s %s %s\0report-status".formatted(ObjectId.zeroId().name(), root.id().name(), BRANCH));
      packets.end();
      gzip.write(pack.build());
    }

    assertThat(postGzip("plain".getBytes(UTF_8)).status()).isEqualTo(400);
    assertThat(postGzip(body.toByteArray()).body()).contains("ok " + BRANCH);
    assertThat(client.listRefs()).containsEntry(BRANCH, root.id());
  }

  @Test
  void evaluatesTheDeletionOfAnInvalidName() throws IOException {
    RefCommand deletion =
        new RefCommand("refs/tags/v1-?", ObjectId.fromString("1".repeat(40)), ObjectId.zeroId());

    assertThat(client.push(deletion, new byte[0]).rejections().toString()).contains("is absent");
  }

  @Test
  void refusalReachesAClientThatFirstSendsItsWholeBody() throws IOException {
    URI url = cluster.replica().node(0).url();
    byte[] block = new byte[1 << 20];
    int blockCount = 100;
    try (Socket socket = new Socket(url.getHost(), url.getPort())) {
      String head =
          String.join(
              "\r\n",
              "POST /%s.git/git-receive-pack HTTP/1.1".formatted(project.fullName()),
              "Host: " + url.getAuthority(),
              "Authorization: token " + user.token(),
              "Content-Type: application/x-git-receive-pack-request",
              "Content-Length: " + blockCount * block.length,
              "Connection: close\r\n\r\nnone");
      socket.getOutputStream().write(head.getBytes(UTF_8));
      for (int index = 0; index < blockCount; index++) {
        socket.getOutputStream().write(block);
      }

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .contains("malformed push");
    }
  }

  private String getRejection(RefCommand command, byte[] packBytes) throws IOException {
    return client.push(command, packBytes).rejections().get(command.ref());
  }

  private RestResponse postGzip(byte[] body) {
    RestClient api = cluster.replica().api(user);
    return api.send(
        api.newRequest("/" + project.fullName() + ".git/git-receive-pack")
            .setHeader("Content-Type", "application/x-git-receive-pack-request")
            .setHeader("Content-Encoding", "gzip")
            .POST(BodyPublishers.ofByteArray(body))
            .build());
  }
}
