package dev.legate.testing.history;

import java.util.Locale;

/** How a request ended, as its client saw it. */
enum Outcome {
  ACKNOWLEDGED,
  /** The server said that the request had no effect. */
  REFUSED,
  /** Refused for lack of a quorum or of capacity, which says nothing about earlier attempts. */
  UNAVAILABLE,
  /** The server said so, or the connection failed. A write may or may not take effect. */
  UNKNOWN,
  /** No answer came within {@link ClientSession#TIMEOUT}, which is far longer than any fault. */
  TIMED_OUT;

  /** Classifies the {@code message} with which a server rejected a request. */
  static Outcome ofRejection(String message) {
    return message.toLowerCase(Locale.ROOT).contains("outcome unknown") ? UNKNOWN : REFUSED;
  }

  static Outcome ofHttpError(int status, String body) {
    Outcome outcome = status / 100 == 4 || status == 503 ? ofRejection(body) : UNKNOWN;
    boolean isTransient = (status == 429 || status == 503) && !body.contains("site_disconnected");
    return outcome == REFUSED && isTransient ? UNAVAILABLE : outcome;
  }
}
