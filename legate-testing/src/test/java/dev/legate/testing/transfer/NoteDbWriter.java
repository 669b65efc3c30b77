package dev.legate.testing.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.client.StockGit;
import dev.legate.testing.cluster.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Writes Gerrit's NoteDb refs to a repository. Each update is a minute after the previous one. */
final class NoteDbWriter {
  static final Instant START = Instant.parse("2020-02-03T04:00:00Z");

  private final StockGit git;
  private final Set<String> writtenRefs = new HashSet<>();
  private Instant time = START;

  NoteDbWriter(StockGit git) {
    this.git = git;
  }

  static String formatChangeId(int number) {
    return "I%040d".formatted(number);
  }

  static String formatIdent(int account) {
    return "Gerrit User %d <%<d@server-id>".formatted(account);
  }

  /** Commits a file with the change's Change-Id on top of HEAD. */
  String commitChange(int number, String content) {
    return git.commitFile(
        "file" + number,
        content,
        "Change %d\n\nChange-Id: %s".formatted(number, formatChangeId(number)));
  }

  void createChange(int number, int account, String commitId, String... footers) {
    addPatchSet(
        number,
        account,
        1,
        commitId,
        ObjectArrays.concat(
            new String[] {
              "Change-id: " + formatChangeId(number), "Branch: refs/heads/main", "Status: new"
            },
            footers,
            String.class));
  }

  /** The patch set gets no ref if the repository lacks its commit. */
  void addPatchSet(int number, int account, int patchSet, String commitId, String... footers) {
    git.tryRun("update-ref", formatRef(number, patchSet), commitId);
    addUpdate(
        number,
        account,
        patchSet,
        "Uploaded patch set %d.".formatted(patchSet),
        Map.of(),
        ObjectArrays.concat(
            new String[] {"Subject: Change " + number, "Commit: " + commitId},
            footers,
            String.class));
  }

  /** {@code notes} has the comments by commit ID, with {@code $TIME} for the update's time. */
  void addUpdate(
      int number,
      int account,
      int patchSet,
      String message,
      Map<String, String> notes,
      String... footers) {
    writeCommit(
        formatRef(number, "meta"),
        formatIdent(account),
        "Update patch set %d\n\n%s\n\nPatch-set: %1$d\n%s"
            .formatted(patchSet, message, String.join("\n", footers)),
        Maps.transformValues(
            notes,
            note -> "{\"comments\": [%s]}".formatted(note.replace("$TIME", time.toString()))));
  }

  static String formatComment(
      String uuid, String parentUuid, int account, String path, int line, boolean unresolved) {
    return """
    {"key": {"uuid": "%s", "filename": "%s", "patchSetId": 1}, "parentUuid": "%s", "lineNbr": %d,
     "author": {"id": %d}, "writtenOn": "$TIME", "side": 1, "message": "Text of %1$s", "unresolved": %b}\
    """
        .formatted(uuid, path, parentUuid, line, account, unresolved);
  }

  void writeFiles(String ref, Map<String, String> files) {
    writeCommit(ref, formatIdent(1), "Update", files);
  }

  private void writeCommit(String ref, String author, String message, Map<String, String> files) {
    StringBuilder script =
        new StringBuilder(
            "commit %s\nauthor %s %d +0000\ncommitter Gerrit <gerrit@example.com> %<d +0000\n%s%s"
                .formatted(
                    ref,
                    author,
                    time.getEpochSecond(),
                    formatData(message),
                    writtenRefs.add(ref) ? "" : "from " + ref + "^0\n"));
    files.forEach(
        (path, text) -> script.append("M 100644 inline " + path + "\n" + formatData(text)));
    try {
      Path file = Files.writeString(git.directory().resolveSibling("fast-import"), script);
      ProcessResult.run(
              new ProcessBuilder("git", "fast-import", "--quiet")
                  .directory(git.directory().toFile())
                  .redirectInput(file.toFile()),
              TestCluster.TIMEOUT)
          .requireSuccess();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    time = time.plusSeconds(60);
  }

  private static String formatRef(int number, Object name) {
    return "refs/changes/%02d/%d/%s".formatted(number % 100, number, name);
  }

  private static String formatData(String text) {
    return "data %d\n%s\n".formatted(text.getBytes(UTF_8).length, text);
  }
}
