package dev.legate.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.legate.core.proto.LocalMutation;

/** Encodes site-local entries. */
public final class LocalEntries {
  private LocalEntries() {}

  public static LocalMutation.Builder putValue(String key, ByteString value) {
    return LocalMutation.newBuilder().setKey(key).setValue(value);
  }

  public static LocalMutation.Builder putMessage(String key, Message value) {
    return putValue(key, value.toByteString());
  }

  public static LocalMutation deleteKey(String key) {
    return LocalMutation.newBuilder().setKey(key).build();
  }

  /** Encodes 0 as the empty value, which a compare-and-set takes for a missing key. */
  public static ByteString encodeCounter(long value) {
    return ByteString.copyFromUtf8(value == 0 ? "" : Long.toString(value));
  }

  public static long readCounter(LocalView local, String key) {
    return local.find(key).map(ByteString::toStringUtf8).map(Long::parseLong).orElse(0L);
  }

  /** Sets a counter, unless its value is no longer {@code current}. */
  public static LocalMutation replaceCounter(String key, long current, long value) {
    return putValue(key, encodeCounter(value)).setExpectedValue(encodeCounter(current)).build();
  }
}
