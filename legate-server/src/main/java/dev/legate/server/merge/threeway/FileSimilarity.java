package dev.legate.server.merge.threeway;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectReader;
import org.jspecify.annotations.Nullable;

/**
 * Scores how much of a deleted file an added one contains. Both are cut into spans, which end after
 * a line feed or 64 bytes. The score is the share of the larger file that is in common spans.
 */
final class FileSimilarity {
  static final int MAX_SCORE = 60_000;

  private static final int MAX_SPAN_BYTES = 64;
  private static final int HASH_MODULUS = 107_927;
  private static final int BUFFER_BYTES = 8192;
  private static final int STEPS_PER_PAIR = 50;

  private final ObjectReader reader;
  private final Attributes attributes;
  private final MergeBudget budget;
  private final Side side;
  private final Map<MergePath, Content> contentsByPath = new HashMap<>();

  FileSimilarity(ObjectReader reader, Attributes attributes, MergeBudget budget, Side side) {
    this.reader = reader;
    this.attributes = attributes;
    this.budget = budget;
    this.side = side;
  }

  /** Returns 0 without reading the files if their sizes rule out {@code minScore}. */
  int computeScore(MergePath deletedFile, MergePath addedFile, int minScore) throws IOException {
    budget.addSteps(STEPS_PER_PAIR);
    if (!deletedFile.files.base().isRegularFile() || !addedFile.files.get(side).isRegularFile()) {
      return 0;
    }
    Content deleted = getContent(deletedFile, deletedFile.files.base());
    Content added = getContent(addedFile, addedFile.files.get(side));
    long maxSize = Math.max(deleted.size, added.size);
    if (Math.min(deleted.size, added.size) * MAX_SCORE < maxSize * minScore) {
      return 0;
    }
    return (int) (countCommonBytes(deleted.getSpans(), added.getSpans()) * MAX_SCORE / maxSize);
  }

  private Content getContent(MergePath path, TreeEntry file) throws IOException {
    Content content = contentsByPath.get(path);
    if (content == null) {
      content = new Content(path, file);
      contentsByPath.put(path, content);
    }
    return content;
  }

  private long countCommonBytes(long[] firstSpans, long[] secondSpans) {
    budget.addSteps(firstSpans.length + secondSpans.length);
    long byteCount = 0;
    int index = 0;
    for (long span : firstSpans) {
      while (index < secondSpans.length && secondSpans[index] >> 32 < span >> 32) {
        index++;
      }
      if (index < secondSpans.length && secondSpans[index] >> 32 == span >> 32) {
        byteCount += Math.min((int) span, (int) secondSpans[index]);
      }
    }
    return byteCount;
  }

  private final class Content {
    private final MergePath path;
    private final TreeEntry file;
    private final long size;
    private long @Nullable [] spans;

    Content(MergePath path, TreeEntry file) throws IOException {
      this.path = path;
      this.file = file;
      this.size = reader.getObjectSize(file.id(), Constants.OBJ_BLOB);
    }

    /** Returns sorted values with a hash in the high half and its byte count in the low half. */
    long[] getSpans() throws IOException {
      if (spans == null) {
        budget.addSteps(4 * size);
        spans = readSpans();
        budget.addRetainedBytes((long) Long.BYTES * spans.length);
      }
      return spans;
    }

    private long[] readSpans() throws IOException {
      boolean isText =
          switch (attributes.getValue(path.fullName, "diff")) {
            case Attributes.SET -> true;
            case Attributes.UNSET -> false;
            default -> !file.isBinary(reader);
          };
      SpanCounter counter = new SpanCounter(isText);
      try (InputStream input = reader.open(file.id()).openStream()) {
        byte[] buffer = new byte[BUFFER_BYTES];
        for (int count = input.read(buffer); count >= 0; count = input.read(buffer)) {
          for (int index = 0; index < count; index++) {
            counter.addByte(Byte.toUnsignedInt(buffer[index]));
          }
        }
      }
      return counter.finishSpans();
    }
  }

  /** Sums the lengths of spans by hash. In text, CRLF counts as a line feed. */
  private static final class SpanCounter {
    private final boolean isText;
    private final Multiset<Integer> bytesByHash = HashMultiset.create();
    private boolean hasPendingCarriageReturn;
    private int lowBits;
    private int highBits;
    private int spanLength;

    SpanCounter(boolean isText) {
      this.isText = isText;
    }

    void addByte(int value) {
      if (hasPendingCarriageReturn && value != '\n') {
        extendSpan('\r');
      }
      hasPendingCarriageReturn = isText && value == '\r';
      if (!hasPendingCarriageReturn) {
        extendSpan(value);
      }
    }

    long[] finishSpans() {
      if (hasPendingCarriageReturn) {
        extendSpan('\r');
      }
      endSpan();
      return bytesByHash.elementSet().stream()
          .mapToLong(hash -> ((long) hash << 32) | bytesByHash.count(hash))
          .sorted()
          .toArray();
    }

    private void extendSpan(int value) {
      int carry = lowBits >>> 25;
      lowBits = ((lowBits << 7) | (highBits >>> 25)) + value;
      highBits = (highBits << 7) | carry;
      if (++spanLength == MAX_SPAN_BYTES || value == '\n') {
        endSpan();
      }
    }

    private void endSpan() {
      bytesByHash.add(Integer.remainderUnsigned(lowBits + highBits * 97, HASH_MODULUS), spanLength);
      lowBits = 0;
      highBits = 0;
      spanLength = 0;
    }
  }
}
