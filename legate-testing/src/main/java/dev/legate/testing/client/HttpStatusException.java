package dev.legate.testing.client;

import java.io.IOException;

/** A Git endpoint answered with a status other than 200. */
public final class HttpStatusException extends IOException {
  private final int status;

  HttpStatusException(int status, String body) {
    super("HTTP %d: %s".formatted(status, body.strip()));
    this.status = status;
  }

  public int status() {
    return status;
  }
}
