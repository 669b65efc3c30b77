package dev.legate.storage.pack;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.util.RawParseUtils;

/** Constants and encoders of Git's pack format, version 2. */
public final class PackFormat {
  public static final int SIGNATURE = 0x5041434b;
  public static final int HEADER_BYTES = 12;
  public static final int TRAILER_BYTES = 20;

  /** The longest delta chain that Git produces. */
  public static final int MAX_DELTA_DEPTH = 4095;

  /** Larger blobs are streamed, and larger commits, trees and tags are refused. */
  public static final int MAX_IN_MEMORY_BYTES = 8 << 20;

  private PackFormat() {}

  public static byte[] encodePackHeader(int objectCount) {
    return ByteBuffer.allocate(HEADER_BYTES)
        .putInt(SIGNATURE)
        .putInt(2)
        .putInt(objectCount)
        .array();
  }

  /** Returns the bytes that precede an object's content in the computation of its ID. */
  public static byte[] encodeHashPrefix(int type, long size) {
    return (Constants.typeString(type) + ' ' + size + '\0').getBytes(US_ASCII);
  }

  /** Returns epoch seconds. JGit's commit time has 32 bits and overflows in 2038. */
  public static long parseCommitTime(byte[] commit) {
    int nameIndex = RawParseUtils.committer(commit, 0);
    return nameIndex < 0
        ? 0
        : RawParseUtils.parseLongBase10(commit, RawParseUtils.nextLF(commit, nameIndex, '>'), null);
  }

  /** Compresses for speed, because a push or a shard is waiting. */
  public static void deflate(InputStream content, OutputStream output) throws IOException {
    try (var deflater = new Deflater(Deflater.BEST_SPEED)) {
      var deflating = new DeflaterOutputStream(output, deflater, 8 << 10);
      content.transferTo(deflating);
      deflating.finish();
    }
  }
}
