package dev.legate.testing.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.assertj.core.api.AutoCloseableSoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends the same bytes to Legate and to {@code git upload-pack}, and requires the same packets and
 * the same objects. Stock Git tolerates differences that other clients do not.
 */
class UploadPackComparisonTest {
  private static final Pattern REVISION = Pattern.compile("<(.+?)>");
  private static final String UNKNOWN_ID = "1".repeat(40);

  private final TestCluster cluster = TestCluster.shared();
  private final TestUser user = cluster.createUser("jonas");
  private final String url = cluster.primary().remoteUrl(user, cluster.createProject(user));
  private final StockGit git;

  UploadPackComparisonTest(@TempDir Path directory) {
    git = StockGit.init(directory, url);
    git.run("config", "uploadpack.allowFilter", "true");
    for (int index = 0; index < 5; index++) {
      // With an unchanged file, Git would send more than a deepening client needs.
      git.runInShell(
          "mkdir -p d/d && for f in f d/f d/d/f; do (echo $f; seq %d) > $f; done"
              .formatted(140 * index));
      git.run("add", ".");
      git.run("commit", "--message=Commit");
    }
    git.run("tag", "--message=Release", "v1", "main~2");
    git.run("push", "origin", "main", "v1");
  }

  @Test
  void advertisesTheSameRefsInTheSameOrder() throws IOException {
    git.run("switch", "--detach");
    git.commitFile("file", "change", "Change");
    git.run("push", "origin", "HEAD:refs/for/main");
    git.run("clone", "--mirror", url, "mirror");

    List<String> actual =
        readPackets("curl -fsS '%s/info/refs?service=git-upload-pack'".formatted(url));

    assertThat(actual.subList(2, actual.size()))
        .isEqualTo(readPackets("git upload-pack --advertise-refs mirror"));
  }

  @Test
  void answersVersion0Requests() throws IOException {
    String want = "want <main> side-band-64k no-progress";
    String detailed = want + " multi_ack_detailed";
    compareResponses(
        0,
        List.of(
            want + " include-tag|0000|done",
            want + "|want <v1> side-band-64k|0000|done",
            want + "|0000|have <main~1>|done",
            want + "|0000|have " + UNKNOWN_ID + "|0000",
            want + " multi_ack|0000|have <main~1>|done",
            detailed + "|0000|have <main~1>|0000",
            detailed + " no-done|0000|have <main~1>|0000",
            detailed + "|deepen 2|0000|done",
            detailed + "|deepen-not v1|0000|done",
            detailed + "|shallow <main>|deepen 3|0000|have <main>|done",
            detailed + "|shallow <main>|deepen 2147483647|0000|have <main>|done",
            detailed + "|shallow <main~1>|0000|have <main~1>|done"));
  }

  /** Git applies the boundary of the first response to the pack of the last one. */
  @Test
  void deepeningSendsTheAnnouncedHistoryOfADeletedBranch() throws IOException {
    git.run("switch", "--create", "topic");
    String parentId = git.commitFile("file", "first", "First");
    String tipId = git.commitFile("file", "second", "Second");
    git.run("push", "origin", "topic");
    String request =
        "want <main> side-band-64k no-progress multi_ack_detailed deepen-relative"
            + "|shallow <main>|shallow <topic>|deepen 1|0000";
    writeRequest(request);
    assertThat(readPackets(formatPostCommand(0))).contains("unshallow " + tipId);

    git.run("push", "origin", ":topic");
    writeRequest(request + "|have <main>|have <topic>|done");
    List<String> packets = readPackets(formatPostCommand(0));

    assertThat(packets).contains(git.resolveRevision("main~1"));
    assertThat(packets).as("parent of the unshallowed commit in the pack").contains(parentId);
  }

  @Test
  void answersVersion2Requests() throws IOException {
    String fetch = "command=fetch|0001|no-progress|want <main>|";
    compareResponses(
        2,
        List.of(
            "command=ls-refs|0001|peel|symrefs|ref-prefix HEAD|ref-prefix refs/tags/",
            fetch + "have " + UNKNOWN_ID,
            fetch + "have <main~1>",
            fetch + "have <main~1>|wait-for-done",
            fetch + "deepen 1|done",
            fetch + "shallow <main>|deepen 1|deepen-relative|have <main>|done"));
  }

  @Test
  void appliesFilters() throws IOException {
    List<String> requests = new ArrayList<>();
    for (String filter :
        List.of(
            "blob:none",
            "blob:limit=1k",
            "tree:0",
            "tree:2",
            "object:type=tag",
            "object:type=commit",
            "object:type=tree",
            "object:type=blob",
            "combine:blob:none+tree:2",
            "combine:tree%3a3+blob:limit=1200+object:type=blob",
            "combine:object:type=tree+object:type=blob")) {
      requests.add(
          "command=fetch|0001|no-progress|want <main>|want <v1>|filter " + filter + "|done");
    }
    compareResponses(2, requests);
  }

  /** In a request, a bar separates packets and a revision in angle brackets stands for its ID. */
  private void compareResponses(int version, List<String> requests) throws IOException {
    String legate = formatPostCommand(version);
    String stockGit =
        "GIT_PROTOCOL=version=%d git upload-pack --stateless-rpc . < request".formatted(version);
    try (var softly = new AutoCloseableSoftAssertions()) {
      for (String request : requests) {
        writeRequest(version == 2 ? request + "|0000" : request);
        softly.assertThat(readPackets(legate)).as(() -> request).isEqualTo(readPackets(stockGit));
      }
    }
  }

  private String formatPostCommand(int version) {
    return ("curl -fsS -H 'Git-Protocol: version=%d' --data-binary @request"
            + " -H 'Content-Type: application/x-git-upload-pack-request' %s/git-upload-pack")
        .formatted(version, url);
  }

  private void writeRequest(String request) throws IOException {
    Files.writeString(git.directory().resolve("request"), encodeRequest(request));
  }

  private String encodeRequest(String request) {
    return Splitter.on('|')
        .splitToStream(
            REVISION.matcher(request).replaceAll(name -> git.resolveRevision(name.group(1))))
        .map(line -> line.startsWith("000") ? line : "%04x%s\n".formatted(line.length() + 5, line))
        .collect(Collectors.joining());
  }

  /**
   * Returns the packets that {@code command} prints, without capabilities, and then the pack's IDs.
   */
  private List<String> readPackets(String command) throws IOException {
    git.runInShell(command + " > response");
    String response = Files.readString(git.directory().resolve("response"), ISO_8859_1);
    List<String> packets = new ArrayList<>();
    StringBuilder pack = new StringBuilder();
    for (int start = 0; start < response.length(); ) {
      int end = start + Math.max(4, Integer.parseInt(response, start, start + 4, 16));
      String packet = response.substring(end == start + 4 ? start : start + 4, end);
      if (packet.startsWith("\1")) {
        pack.append(packet.substring(1));
      } else {
        packets.add(packet.replaceFirst("\0.*", ""));
      }
      start = end;
    }
    if (!pack.isEmpty()) {
      Files.writeString(git.directory().resolve("sent.pack"), pack, ISO_8859_1);
      String listIds =
          "rm -f sent.idx sent.rev && git index-pack sent.pack >&2 && git show-index < sent.idx | cut -d' ' -f2";
      packets.addAll(git.runInShell(listIds).stdout().lines().toList());
    }
    return packets;
  }
}
