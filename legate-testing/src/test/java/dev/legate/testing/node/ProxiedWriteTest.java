package dev.legate.testing.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.common.io.Closer;
import com.google.common.io.Files;
import com.google.common.primitives.Bytes;
import dev.legate.cli.client.RestClient;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.testing.client.OpenSsh;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestNode;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PacketLineIn;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes through a node without the project, whose serving node fails after it took them. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ProxiedWriteTest {
  private static final int BASE_BYTES = 1 << 20;
  private static final byte[] CONTENT = "0123456789".repeat(10_000).getBytes(UTF_8);
  private static final byte[] EMPTY_PACK =
      HexFormat.of().parseHex("5041434b0000000200000000029d08823bd8a8eab510ad6ac75c823cfd3ed31e");

  /** Above {@code cluster.requestTimeout}, and below the timeout of a silent RPC connection. */
  private static final int RESPONSE_TIMEOUT_MILLIS = 18_000;

  /** A request that a holder has taken, and whose body is outstanding. */
  private interface PendingWrite {
    /** Returns the response. */
    String sendBody() throws IOException;
  }

  @AutoClose
  private final TestCluster cluster =
      TestCluster.builder().sites("frankfurt").nodesPerSite(4).start();

  @AutoClose private final Closer connections = Closer.create();

  private final TestUser user = cluster.createUser("asha");
  private final TestProject project = cluster.createProjectWithMain(user);
  private final TestNode proxy = findProxy(project);
  private final RestClient api = proxy.api(user);
  private final Map<String, String> responses = new ConcurrentHashMap<>();

  @BeforeAll
  void writeThroughFrozenNode(@TempDir Path directory) throws IOException {
    OpenSsh ssh = OpenSsh.create(directory.resolve("ssh"), "ed25519");
    ssh.register(proxy, user);
    StockGit git = StockGit.clone(directory.resolve("work"), proxy.remoteUrl(user, project));
    String commitId = git.commitFile("app.txt", "text\n", "Add a file");
    git.run("push", "origin", "HEAD:refs/heads/topic");
    api.post(project.apiPath("/pulls"), Map.of("title", "Topic", "head", "topic", "base", "main"));
    String gitPath = "/" + project.fullName() + ".git/";
    String lfsPath =
        "%sinfo/lfs/objects/%s/%d"
            .formatted(gitPath, Hashing.sha256().hashBytes(CONTENT), CONTENT.length);
    String pushPath = gitPath + "git-receive-pack";
    String commentsPath = project.apiPath("/issues/1/comments");

    Map<String, PendingWrite> writes = new HashMap<>();
    writes.put("ssh", beginSshPush(ssh, formatPush(commitId, "ssh")));
    writes.put("upload", beginRequest("PUT", lfsPath, CONTENT));
    writes.put("push", beginRequest("POST", pushPath, formatPush(commitId, "http")));
    writes.put("stale push", beginRequest("POST", pushPath, formatPush(commitId, "main")));
    writes.put("comment", beginRequest("POST", commentsPath, "{\"body\":\"A\"}".getBytes(UTF_8)));
    writes.put("empty comment", beginRequest("POST", commentsPath, "{}".getBytes(UTF_8)));
    TestNode serving = findLeader();
    cluster.process(serving).pause();
    try {
      Parallel.runAll(
          List.copyOf(writes.entrySet()),
          write -> responses.put(write.getKey(), completeWrite(write.getValue())));
    } finally {
      cluster.process(serving).resume();
    }
    cluster.awaitReady(serving);
  }

  @Test
  void uploadSucceedsAtAnotherHolder() {
    assertThat(responses.get("upload")).startsWith("HTTP/1.1 200 ");
  }

  @Test
  void pushesSucceedAtAnotherHolder() throws IOException {
    assertThat(responses.get("push")).contains("ok refs/heads/http");
    assertThat(responses.get("ssh")).startsWith("000eunpack ok").contains("ok refs/heads/ssh");
    assertThat(proxy.smartHttp(user, project).listRefsForPush())
        .containsKeys("refs/heads/http", "refs/heads/ssh");
  }

  @Test
  void commentWithoutAKeyIsAddedOnce() {
    assertThat(responses.get("comment")).startsWith("HTTP/1.1 201 ");
    assertThat(api.get(project.apiPath("/issues/1/comments"))).hasSize(1);
  }

  @Test
  void nodeThatDoesNotHoldAProjectTransfersIt() {
    TestProject other = cluster.createProjectWithMain(user);
    RestClient admin = findProxy(other).api(cluster.admin());

    admin.post(other.apiPath("/transfer"), Map.of("new_owner", "admin"));

    assertThat(admin.get(other.apiPath("")).at("/owner/login").asText()).isEqualTo("admin");
  }

  @Test
  void refusalsAreDefinite() {
    assertThat(responses.get("empty comment")).startsWith("HTTP/1.1 422 ");
    assertThat(responses.get("stale push"))
        .contains("ng refs/heads/main")
        .doesNotContain("outcome unknown");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 200_000})
  void pushOfADeltaSucceedsAlthoughTheLeaderLostItsBase(int addedBytes, @TempDir Path directory)
      throws IOException {
    StockGit git = StockGit.init(directory, proxy.remoteUrl(user, project));
    String refName = "refs/heads/delta-" + addedBytes;
    byte[] content = new byte[BASE_BYTES + addedBytes];
    new Random(addedBytes).nextBytes(content);
    git.commitFile("data", Arrays.copyOf(content, BASE_BYTES), "Add data");
    Set<Path> earlierPacks = listPacks(cluster.nodes());
    git.run("push", "origin", "HEAD:" + refName);
    String commitId = git.commitFile("data", content, "Append data");
    for (Path pack :
        await()
            .atMost(ClusterClient.TIMEOUT)
            .until(
                () -> Sets.difference(listPacks(List.of(findLeader())), earlierPacks),
                packs -> !packs.isEmpty())) {
      try (FileChannel channel = FileChannel.open(pack, StandardOpenOption.WRITE)) {
        channel.write(ByteBuffer.allocate(4096), BASE_BYTES / 2);
      }
    }

    git.run("push", "origin", "HEAD:" + refName);

    assertThat(proxy.smartHttp(user, project).listRefsForPush())
        .containsEntry(refName, ObjectId.fromString(commitId));
  }

  private static Set<Path> listPacks(List<TestNode> nodes) {
    return nodes.stream()
        .map(node -> node.dataDirectory().resolve("store").resolve("shards").toFile())
        .flatMap(root -> Streams.stream(Files.fileTraverser().breadthFirst(root)))
        .filter(file -> file.getName().endsWith(".pack"))
        .map(File::toPath)
        .collect(toSet());
  }

  private static String completeWrite(PendingWrite write) {
    try {
      return write.sendBody();
    } catch (IOException e) {
      return "no response: " + e;
    }
  }

  private PendingWrite beginRequest(String method, String path, byte[] body) throws IOException {
    Socket socket = connections.register(new Socket(proxy.url().getHost(), proxy.url().getPort()));
    socket.setSoTimeout(RESPONSE_TIMEOUT_MILLIS);
    OutputStream output = socket.getOutputStream();
    var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    String subtype = path.endsWith("pack") ? "x-git-receive-pack-request" : "json";
    output.write(
        """
        %s %s HTTP/1.1\r
        Host: localhost\r
        Authorization: token %s\r
        Connection: close\r
        Content-Type: application/%s\r
        Expect: 100-continue\r
        Transfer-Encoding: chunked\r
        \r
        """
            .formatted(method, path, user.token(), subtype)
            .getBytes(UTF_8));
    // The proxy asks for the body once a holder has taken the request.
    assertThat(input.readLine()).contains(" 100 ");
    assertThat(input.readLine()).isEmpty();
    return () -> {
      output.write(
          Bytes.concat(
              "%x\r\n".formatted(body.length).getBytes(UTF_8),
              body,
              "\r\n0\r\n\r\n".getBytes(UTF_8)));
      return input.readAllAsString();
    };
  }

  private PendingWrite beginSshPush(OpenSsh ssh, byte[] body) throws IOException {
    Process process =
        new ProcessBuilder(
                "ssh",
                "-F",
                ssh.directory().resolve("config").toString(),
                "-oPort=" + proxy.sshPort(),
                "git@" + proxy.url().getHost(),
                "git-receive-pack " + project.fullName())
            .redirectErrorStream(true)
            .start();
    connections.register(process::destroy);
    new PacketLineIn(process.getInputStream()).readStrings().forEach(_ -> {});
    return () -> {
      try (OutputStream output = process.getOutputStream()) {
        output.write(body);
        output.flush();
        return new String(process.getInputStream().readAllBytes(), UTF_8);
      }
    };
  }

  private static byte[] formatPush(String commitId, String branch) {
    String command =
        "%s %s refs/heads/%s\0report-status".formatted("0".repeat(40), commitId, branch);
    return Bytes.concat(
        "%04x%s0000".formatted(command.length() + 4, command).getBytes(UTF_8), EMPTY_PACK);
  }

  private TestNode findLeader() {
    String leader = listHolders(project, List.of(proxy)).getFirst();
    return cluster.nodes().stream()
        .filter(node -> node.name().equals(leader))
        .findAny()
        .orElseThrow();
  }

  private TestNode findProxy(TestProject target) {
    List<String> holders = listHolders(target, cluster.nodes());
    return cluster.nodes().stream()
        .filter(node -> !holders.contains(node.name()))
        .findAny()
        .orElseThrow();
  }

  private List<String> listHolders(TestProject target, List<TestNode> nodes) {
    String path = "/" + target.fullName() + ".git/info/refs?service=git-receive-pack";
    return nodes.stream()
        .map(node -> node.api(user))
        .map(client -> client.send(client.newRequest(path).build()))
        .flatMap(response -> response.headers().firstValue("X-Legate-Nodes").stream())
        .map(Splitter.on(' ')::splitToList)
        .findFirst()
        .orElseThrow();
  }
}
