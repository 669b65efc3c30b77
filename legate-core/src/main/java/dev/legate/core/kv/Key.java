package dev.legate.core.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An immutable tuple of strings and non-negative numbers whose encoding sorts like the tuple. */
public final class Key {
  public static final Key EMPTY = new Key(new byte[0], new int[] {0});

  private static final byte[] TERMINATOR = {0};

  /** Shorter texts are encoded faster than they are looked up. */
  private static final int MIN_CACHED_LENGTH = 64;

  private static final int MAX_CACHED_LENGTH = 4096;
  private static final int CACHE_SLOT_COUNT = 64;

  private record CachedKey(String text, Key key) {}

  /** Each update of a ref uses its name as a key many times. A lost race only costs a miss. */
  private static final List<@Nullable CachedKey> cachedKeys =
      new ArrayList<>(Collections.<@Nullable CachedKey>nCopies(CACHE_SLOT_COUNT, null));

  private final byte[] encoded;

  /** The length of the encoding after each complete element, starting with none. */
  private final int[] elementEnds;

  /** Caches {@link #hashPrefix} of the whole key. Zero means not yet computed. */
  private int wholeKeyHash;

  /** Caches {@link #hashBoundaries}. */
  private volatile int @Nullable [] boundaryHashes;

  private Key(byte[] encoded, int[] elementEnds) {
    this.encoded = encoded;
    this.elementEnds = elementEnds;
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the characters costs as much as a miss.
  public static Key of(String text) {
    if (text.length() < MIN_CACHED_LENGTH || text.length() > MAX_CACHED_LENGTH) {
      return EMPTY.add(text);
    }
    int index = Math.floorMod(System.identityHashCode(text), CACHE_SLOT_COUNT);
    CachedKey cached = cachedKeys.get(index);
    if (cached == null || cached.text() != text) {
      cached = new CachedKey(text, EMPTY.add(text));
      cachedKeys.set(index, cached);
    }
    return cached.key();
  }

  public static Key of(long number) {
    return EMPTY.add(number);
  }

  /** Returns a scan prefix that matches every key whose first string starts with {@code text}. */
  public static Key ofPrefix(String text) {
    return EMPTY.addPrefix(text);
  }

  /** Returns the elements of an encoded key that consists of strings. */
  public static List<String> decodeStrings(byte[] encoded) {
    return Splitter.on((char) TERMINATOR[0])
        .splitToList(new String(encoded, 0, encoded.length - 1, UTF_8));
  }

  public Key add(String text) {
    return endElement(Bytes.concat(encoded, encodeText(text), TERMINATOR));
  }

  public Key add(long number) {
    return endElement(Bytes.concat(encoded, Longs.toByteArray(number)));
  }

  /** Appends an unterminated string, for scans. */
  public Key addPrefix(String text) {
    return new Key(Bytes.concat(encoded, encodeText(text)), elementEnds);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Key key && Arrays.equals(encoded, key.encoded);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(encoded);
  }

  boolean isEmpty() {
    return encoded.length == 0;
  }

  byte[] getEncoded() {
    return encoded;
  }

  /** Returns whether the first {@code length} bytes end with a complete element or a slash. */
  boolean hasBoundaryAt(int length) {
    return Ints.contains(elementEnds, length) || encoded[length - 1] == '/';
  }

  /** Returns {@link #hashPrefix} of each length for which {@link #hasBoundaryAt} holds. */
  int[] hashBoundaries() {
    int[] hashes = boundaryHashes;
    if (hashes == null) {
      IntStream.Builder builder = IntStream.builder();
      for (int length : elementEnds) {
        builder.add(hashPrefix(length));
      }
      for (int index = 0; index < encoded.length; index++) {
        if (encoded[index] == '/') {
          builder.add(hashPrefix(index + 1));
        }
      }
      hashes = builder.build().toArray();
      boundaryHashes = hashes;
    }
    return hashes;
  }

  /** Hashes the first {@code length} bytes. Records store these hashes. */
  int hashPrefix(int length) {
    if (length < encoded.length) {
      return computeHash(length);
    }
    int hash = wholeKeyHash;
    if (hash == 0) {
      hash = computeHash(length);
      wholeKeyHash = hash;
    }
    return hash;
  }

  private int computeHash(int length) {
    return Hashing.murmur3_32_fixed().hashBytes(encoded, 0, length).asInt();
  }

  private Key endElement(byte[] extended) {
    return new Key(extended, Ints.concat(elementEnds, new int[] {extended.length}));
  }

  private static byte[] encodeText(String text) {
    if (text.indexOf('\0') >= 0) {
      throw new RefusedException(Code.INVALID, "a name must not contain the NUL character");
    }
    return text.getBytes(UTF_8);
  }
}
