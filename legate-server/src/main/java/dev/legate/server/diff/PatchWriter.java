package dev.legate.server.diff;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.legate.storage.pack.ReaderMemory;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.diff.DiffEntry;
import org.eclipse.jgit.diff.DiffFormatter;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.diff.RawTextComparator;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/**
 * Streams changes in the format of {@code git diff}. JGit's formatter writes no binary patches,
 * takes a text with a lone carriage return for binary, and re-encodes paths.
 *
 * @param forMail writes a binary patch for each file whose bytes {@code git am} would otherwise not
 *     restore. That includes CRLF, which it strips from mail.
 */
public record PatchWriter(ObjectReader reader, OutputStream output, boolean forMail) {
  private static final Pattern UNUSUAL_BYTE = Pattern.compile("[^ -~]|[\"\\\\]");

  public void writeRange(CommitRange range) throws IOException {
    for (DiffEntry entry : RawDiffEntry.listEntries(reader, range)) {
      writeFile(FileChange.from(entry), entry.getScore());
    }
  }

  private void writeFile(FileChange change, int similarity) throws IOException {
    writeHeader(change, similarity);
    if (change.oldId().equals(change.newId())) {
      return;
    }
    String oldName = formatName("a/" + change.oldPath(), change.oldId());
    String newName = formatName("b/" + change.newPath(), change.newId());
    Optional<String> hunks = formatHunks(change).filter(text -> !forMail || !text.contains("\r\n"));
    if (hunks.isEmpty() && forMail) {
      writeText("GIT binary patch\n");
      BinaryHunks.writeLiteral(reader, change.newId(), output);
      BinaryHunks.writeLiteral(reader, change.oldId(), output);
    } else if (hunks.isEmpty()) {
      writeText("Binary files %s and %s differ\n".formatted(oldName, newName));
    } else if (!hunks.get().isEmpty()) {
      writeText("--- %s\n+++ %s\n".formatted(terminateName(oldName), terminateName(newName)));
      writeText(hunks.get());
    }
  }

  private void writeHeader(FileChange change, int similarity) throws IOException {
    writeText(
        "diff --git %s %s\n"
            .formatted(quotePath("a/" + change.oldPath()), quotePath("b/" + change.newPath())));
    if (change.changesMode()) {
      writeText("old mode %s\nnew mode %s\n".formatted(change.oldMode(), change.newMode()));
    }
    writeText(
        switch (change.type()) {
          case ADD -> "new file mode " + change.newMode() + "\n";
          case DELETE -> "deleted file mode " + change.oldMode() + "\n";
          case RENAME -> formatOrigin("rename", change, similarity);
          case COPY -> formatOrigin("copy", change, similarity);
          case MODIFY -> "";
        });
    if (!change.oldId().equals(change.newId())) {
      String mode = change.hasBothSides() && !change.changesMode() ? " " + change.newMode() : "";
      writeText("index %s..%s%s\n".formatted(change.oldId().name(), change.newId().name(), mode));
    }
  }

  /** Returns empty if a version is binary or too large to compare. */
  private Optional<String> formatHunks(FileChange change) throws IOException {
    Optional<RawText> oldText = readText(change.oldId(), change.oldMode());
    Optional<RawText> newText = readText(change.newId(), change.newMode());
    if (oldText.isEmpty() || newText.isEmpty()) {
      return Optional.empty();
    }
    ReaderMemory.getWorkingSet(reader)
        .reserveTemporary(BoundedDiff.estimateHeapBytes(oldText.get(), newText.get()));
    ByteArrayOutputStream hunks = new ByteArrayOutputStream();
    try (DiffFormatter formatter = new DiffFormatter(hunks)) {
      formatter.format(
          new BoundedDiff().diff(RawTextComparator.DEFAULT, oldText.get(), newText.get()),
          oldText.get(),
          newText.get());
    }
    return Optional.of(hunks.toString(ISO_8859_1));
  }

  private Optional<RawText> readText(ObjectId id, FileMode mode) throws IOException {
    if (mode.getObjectType() == Constants.OBJ_BLOB
        && reader.getObjectSize(id, Constants.OBJ_BLOB) > DiffService.MAX_FILE_BYTES) {
      return Optional.empty();
    }
    byte[] content = TreeDiffer.readContent(reader, id, mode);
    return DiffService.isBinary(content) ? Optional.empty() : Optional.of(new RawText(content));
  }

  private void writeText(String rawText) throws IOException {
    output.write(rawText.getBytes(ISO_8859_1));
  }

  private static String formatOrigin(String verb, FileChange change, int similarity) {
    return "similarity index %d%%\n%s from %s\n%s to %s\n"
        .formatted(
            similarity, verb, quotePath(change.oldPath()), verb, quotePath(change.newPath()));
  }

  private static String formatName(String path, ObjectId id) {
    return id.equals(ObjectId.zeroId()) ? "/dev/null" : quotePath(path);
  }

  /** Without the tab, patch(1) ends a name at its first space. */
  private static String terminateName(String name) {
    return name.contains(" ") ? name + "\t" : name;
  }

  private static String quotePath(String rawPath) {
    String escaped =
        UNUSUAL_BYTE
            .matcher(rawPath)
            .replaceAll(match ->
                Matcher.quoteReplacement("\\%03o".formatted((int) match.group().charAt(0))));
    return escaped.equals(rawPath) ? rawPath : '"' + escaped + '"';
  }
}
