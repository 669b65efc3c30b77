package dev.legate.server.diff;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import dev.legate.server.diff.FileDiff.Content;
import dev.legate.storage.pack.ReaderMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.eclipse.jgit.diff.DiffEntry.ChangeType;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.lib.ObjectReader;
import org.jspecify.annotations.Nullable;

/**
 * The edits that a change has and its replacement lacks. Lines are compared by file and content,
 * not by position, so the changes can have any bases.
 */
public final class OmittedEdits {
  private static final HashFunction HASH_FUNCTION = Hashing.murmur3_128();
  private static final long HEAP_BYTES_PER_LINE = 64;

  private final ObjectReader reader;
  private final Map<String, FileDiff> originalFiles;
  private final Map<String, FileDiff> replacementFiles;

  public OmittedEdits(ObjectReader reader, TreeDiff original, TreeDiff replacement) {
    this.reader = reader;
    this.originalFiles = original.indexByPath();
    this.replacementFiles = replacement.indexByPath();
    originalFiles.values().removeIf(file -> file.equals(replacementFiles.get(file.path())));
  }

  public boolean hasCommonEdit(OmittedEdits other) throws IOException {
    for (String path : originalFiles.keySet()) {
      if (other.originalFiles.containsKey(path)) {
        long[] hashes = hashOmittedEdits(path);
        if (hashes.length > 0
            && Arrays.stream(other.hashOmittedEdits(path))
                .anyMatch(hash -> Arrays.binarySearch(hashes, hash) >= 0)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns the multiset difference of both changes' hashes for {@code path}, sorted. */
  private long[] hashOmittedEdits(String path) throws IOException {
    long[] retainedHashes = hashEdits(replacementFiles.get(path));
    LongStream.Builder omittedHashes = LongStream.builder();
    int index = 0;
    for (long hash : hashEdits(originalFiles.get(path))) {
      while (index < retainedHashes.length && retainedHashes[index] < hash) {
        index++;
      }
      if (index < retainedHashes.length && retainedHashes[index] == hash) {
        index++;
      } else {
        omittedHashes.add(hash);
      }
    }
    return omittedHashes.build().toArray();
  }

  /** Returns sorted hashes of the added and deleted lines, and of each other kind of edit. */
  private long[] hashEdits(@Nullable FileDiff file) throws IOException {
    if (file == null) {
      return new long[0];
    }
    FileChange change = file.change();
    LongStream.Builder hashes = LongStream.builder();
    if (change.type() != ChangeType.MODIFY) {
      hashes.add(hashText(change.type().name()));
    }
    if (change.changesMode()) {
      hashes.add(hashText(change.newMode().toString()));
    }
    if (file.content() != Content.TEXT) {
      return hashes.add(hashText("content")).build().sorted().toArray();
    }
    RawText oldText = new RawText(TreeDiffer.readContent(reader, change.oldId(), change.oldMode()));
    RawText newText = new RawText(TreeDiffer.readContent(reader, change.newId(), change.newMode()));
    ReaderMemory.getWorkingSet(reader)
        .reserveTemporary(HEAP_BYTES_PER_LINE * (oldText.size() + newText.size()));
    for (LineEdit edit : file.edits()) {
      hashLines('-', oldText, edit.oldStart(), edit.oldEnd()).forEach(hashes);
      hashLines('+', newText, edit.newStart(), edit.newEnd()).forEach(hashes);
    }
    return hashes.build().sorted().toArray();
  }

  /** Skips blank lines and those of only punctuation, which unrelated edits have in common. */
  private static LongStream hashLines(char sign, RawText text, int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(text::getRawString)
        .filter(OmittedEdits::hasWordCharacter)
        .mapToLong(line -> HASH_FUNCTION.newHasher().putChar(sign).putBytes(line).hash().asLong());
  }

  private static boolean hasWordCharacter(ByteBuffer line) {
    return IntStream.range(line.position(), line.limit())
        .map(line::get)
        .anyMatch(value -> value < 0 || Character.isLetterOrDigit(value));
  }

  private static long hashText(String text) {
    return HASH_FUNCTION.hashString(text, UTF_8).asLong();
  }
}
