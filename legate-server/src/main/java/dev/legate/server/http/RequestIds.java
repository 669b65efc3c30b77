package dev.legate.server.http;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicLong;

/** Generates IDs that are unique across all nodes and restarts. They are not secret. */
public final class RequestIds {
  private static final String PROCESS_PREFIX =
      HexFormat.of().toHexDigits(new SecureRandom().nextLong());
  private static final AtomicLong counter = new AtomicLong();

  private RequestIds() {}

  public static String generate() {
    return PROCESS_PREFIX + "-" + Long.toHexString(counter.incrementAndGet());
  }
}
