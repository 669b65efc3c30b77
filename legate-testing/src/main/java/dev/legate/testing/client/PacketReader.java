package dev.legate.testing.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Reads the pkt-lines of a complete response. */
final class PacketReader {
  private static final int PREFIX_BYTES = 4;
  private static final int DATA_BAND = 1;
  private static final int PROGRESS_BAND = 2;

  private final byte[] bytes;
  private int payloadOffset;
  private int payloadLength;

  PacketReader(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Returns the lines up to the next flush or delimiter packet. */
  List<String> readSection() throws IOException {
    List<String> lines = new ArrayList<>();
    while (advance()) {
      lines.add(decodeLine());
    }
    return lines;
  }

  void skipPastLine(String expectedLine) throws IOException {
    boolean isFound = false;
    while (!isFound) {
      isFound = advance() && decodeLine().equals(expectedLine);
    }
  }

  /** Returns the data band up to the next flush packet, and writes messages to {@code progress}. */
  byte[] readSideBands(ByteArrayOutputStream progress) throws IOException {
    ByteArrayOutputStream data = new ByteArrayOutputStream();
    while (advance()) {
      switch (bytes[payloadOffset]) {
        case DATA_BAND -> data.write(bytes, payloadOffset + 1, payloadLength - 1);
        case PROGRESS_BAND -> progress.write(bytes, payloadOffset + 1, payloadLength - 1);
        default ->
            throw new RemoteErrorException(new String(bytes, payloadOffset, payloadLength, UTF_8));
      }
    }
    return data.toByteArray();
  }

  private String decodeLine() throws RemoteErrorException {
    String line = new String(bytes, payloadOffset, payloadLength, UTF_8).stripTrailing();
    if (line.startsWith("ERR ")) {
      throw new RemoteErrorException(line);
    }
    return line;
  }

  private boolean advance() throws IOException {
    int offset = payloadOffset + payloadLength;
    Integer length =
        offset + PREFIX_BYTES > bytes.length
            ? null
            : Ints.tryParse(new String(bytes, offset, PREFIX_BYTES, US_ASCII), 16);
    if (length == null || offset + length > bytes.length) {
      throw new EOFException("Truncated or malformed pkt-line at offset " + offset);
    }
    payloadOffset = offset + PREFIX_BYTES;
    payloadLength = Math.max(0, length - PREFIX_BYTES);
    return length > PREFIX_BYTES;
  }
}
