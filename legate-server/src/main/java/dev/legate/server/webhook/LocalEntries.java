package dev.legate.server.webhook;

import com.google.protobuf.ByteString;
import dev.legate.core.LocalView;
import dev.legate.core.proto.LocalMutation;

/** Encodes site-local entries. */
final class LocalEntries {
  private LocalEntries() {}

  static LocalMutation.Builder putValue(String key, ByteString value) {
    return LocalMutation.newBuilder().setKey(key).setValue(value);
  }

  static LocalMutation deleteKey(String key) {
    return LocalMutation.newBuilder().setKey(key).build();
  }

  /** Encodes 0 as the empty value, which a compare-and-set takes for a missing key. */
  static ByteString encodeCounter(long value) {
    return ByteString.copyFromUtf8(value == 0 ? "" : Long.toString(value));
  }

  static long readCounter(LocalView local, String key) {
    return local.find(key).map(ByteString::toStringUtf8).map(Long::parseLong).orElse(0L);
  }

  /** Sets a counter, unless its value is no longer {@code current}. */
  static LocalMutation replaceCounter(String key, long current, long value) {
    return putValue(key, encodeCounter(value)).setExpectedValue(encodeCounter(current)).build();
  }
}
