package dev.legate.testing.overload;

import static dev.legate.testing.overload.LoadClient.runClients;
import static dev.legate.testing.overload.LoadClient.runConcurrently;
import static dev.legate.testing.overload.RawConnections.encodePacket;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import com.google.common.base.Stopwatch;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import dev.legate.testing.overload.LoadClient.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Sends large requests and fetches large responses from many clients at once, over each transport.
 * A node that proxies the project sees no more of a route than these transfers.
 */
public record TransferLoad(TestNode node, TestUser user, TestProject project) {
  static final int LFS_BYTES = 20 << 20;
  static final String LFS_ID = Hashing.sha256().hashBytes(new byte[LFS_BYTES]).toString();

  static byte[] encodeFetch(String commitId, String packets) {
    return (encodePacket("command=fetch")
            + "0001"
            + encodePacket("want " + commitId)
            + packets
            + "0008done0000")
        .getBytes(UTF_8);
  }

  public void fetchOverHttp(String commitId) {
    callGitService("git-upload-pack", encodeFetch(commitId, ""), "packfile");
  }

  public void fetchOverSsh(String branch, Path directory) throws IOException {
    OpenSsh ssh = OpenSsh.create(directory.resolve("ssh"), "ed25519");
    ssh.register(node, user);
    runClients(() ->
        ssh.configure(
                StockGit.init(
                    directory.resolve(UUID.randomUUID().toString()), node.sshRemoteUrl(project)))
            .run(
                "-c",
                "protocol.version=0",
                "-c",
                "fetch.unpackLimit=1",
                "fetch",
                "origin",
                branch));
  }

  void listRefs() {
    callGitService(
        "git-upload-pack",
        (encodePacket("command=ls-refs") + "0000").getBytes(UTF_8),
        "refs/heads/");
  }

  /** Sends a fetch and a push with as many packets as their bodies can hold. */
  void sendOversizedGitRequests(String commitId) {
    callGitService("git-upload-pack", encodeFetch(commitId, "0008done".repeat(4_000_000)), "ERR");
    String deletion = encodePacket("%s %s refs/heads/a".formatted("1".repeat(40), "0".repeat(40)));
    callGitService(
        "git-receive-pack",
        (deletion.repeat(160_000) + "0000").getBytes(UTF_8),
        "limit for one operation|refs/heads/a");
  }

  /** Pushes a large file, a long message and {@code objectCount} small objects. */
  void pushLargePack(int objectCount) throws IOException {
    PackBuilder pack = PackBuilder.createCompressing();
    IntStream.range(0, objectCount)
        .forEach(index -> pack.addObject(OBJ_BLOB, Ints.toByteArray(index)));
    String tip =
        SyntheticCommit.createRoot(pack, "a", new byte[50 << 20], "x".repeat(8_000_000))
            .id()
            .name();
    String creation =
        encodePacket("%s %s refs/heads/objects\0report-status".formatted("0".repeat(40), tip))
            + "0000";
    callGitService(
        "git-receive-pack",
        Bytes.concat(creation.getBytes(UTF_8), pack.build()),
        "ok refs/heads/objects");
  }

  public void transferLfsObject() {
    byte[] file = new byte[LFS_BYTES];
    String path = "/%s.git/info/lfs/objects/%s".formatted(project.fullName(), LFS_ID);
    try (var client = new LoadClient(node, user)) {
      assertThat(
              runClients(() ->
                  client.sendBytes(
                      "PUT", path + "/" + file.length, "application/octet-stream", file)))
          .anyMatch(reply -> reply.status() == 200);
      assertThat(
              runClients(
                  () -> client.sendBytes("GET", path, "application/octet-stream", new byte[0])))
          .allMatch(reply -> reply.status() == 200);
    }
  }

  public void postLargeJson(int byteCount) {
    byte[] body = "{\"body\":\"%s\"}".formatted("x".repeat(byteCount)).getBytes(UTF_8);
    try (var client = new LoadClient(node, user)) {
      assertThat(
              runClients(() ->
                  client.sendBytes("POST", project.apiPath("/pulls"), "application/json", body)))
          .anyMatch(reply -> reply.status() == 422);
    }
  }

  /** Reads a file of the project from many clients, none of which may be refused. */
  public void readContents(String pathAndQuery, int clientCount) {
    String target = project.apiPath("/contents/" + pathAndQuery);
    try (var client = new LoadClient(node, user)) {
      assertThat(
              runConcurrently(
                  clientCount,
                  () -> client.sendBytes("GET", target, "application/json", new byte[0])))
          .allMatch(reply -> reply.status() == 200);
    }
  }

  /** Like {@link #readContents}, but accepts the refusal of a request that waited to its limit. */
  public void readContentsUntilTimeout(String path, int clientCount, Duration queueTimeout) {
    record TimedReply(Reply reply, Duration duration) {}
    String target = project.apiPath("/contents/" + path);
    try (var client = new LoadClient(node, user)) {
      assertThat(
              runConcurrently(
                  clientCount,
                  () -> {
                    Stopwatch stopwatch = Stopwatch.createStarted();
                    Reply reply = client.sendBytes("GET", target, "application/json", new byte[0]);
                    return new TimedReply(reply, stopwatch.elapsed());
                  }))
          .filteredOn(timed -> timed.reply().status() != 200)
          .hasSizeLessThan(clientCount)
          .allMatch(timed ->
              timed.reply().status() == 429 && timed.duration().compareTo(queueTimeout) >= 0);
    }
  }

  private void callGitService(String service, byte[] body, String expectedRegex) {
    String path = "/%s.git/%s".formatted(project.fullName(), service);
    try (var client = new LoadClient(node, user)) {
      assertThat(
              runClients(() ->
                  client.sendBytes("POST", path, "application/x-" + service + "-request", body)))
          .noneMatch(reply -> reply.status() == 500)
          .anyMatch(reply -> Pattern.compile(expectedRegex).matcher(reply.prefix()).find());
    }
  }
}
