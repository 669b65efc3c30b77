package dev.legate.server.http;

import com.google.protobuf.ByteString;
import dev.legate.storage.admission.Reservation;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * A response body that reserves its memory as it grows. Buffering lets a handler that fails midway
 * still send an error, and frees the handler's data before a slow client has read the response.
 */
final class ResponseBuffer extends OutputStream {
  private final Reservation reservation;
  private final ByteString.Output content = ByteString.newOutput(4 << 10);

  ResponseBuffer(Reservation reservation) {
    this.reservation = reservation;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    // Each new block has half the size of the earlier ones together.
    reservation.add(length * 3L / 2);
    content.write(bytes, offset, length);
  }

  InputStream openContent() {
    return content.toByteString().newInput();
  }
}
