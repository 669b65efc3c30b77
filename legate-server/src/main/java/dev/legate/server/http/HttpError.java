package dev.legate.server.http;

import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import java.util.Locale;
import java.util.Optional;
import org.slf4j.MDC;

/** An error response: its status, a stable code for programs and a message for people. */
public final class HttpError extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int status;
  private final String code;
  private final String message;

  public HttpError(int status, String code, String message) {
    // An expected outcome, such as the 401 that starts every push, needs no stack trace.
    super(message, null, false, false);
    this.status = status;
    this.code = code;
    this.message = message;
  }

  public static HttpError badRequest(String message) {
    return new HttpError(400, "bad_request", message);
  }

  public static HttpError unauthorized(String message) {
    return new HttpError(401, "unauthorized", message);
  }

  public static HttpError forbidden(String message) {
    return new HttpError(403, "forbidden", message);
  }

  public static HttpError notFound(String message) {
    return new HttpError(404, "not_found", message);
  }

  /** A well-formed request with an unacceptable value. */
  public static HttpError invalid(String message) {
    return new HttpError(422, "invalid", message);
  }

  /** The caller must log the cause. */
  public static HttpError internal() {
    return new HttpError(
        500,
        "internal_error",
        "Internal error; the server log has the cause under request " + MDC.get("request"));
  }

  /** Translates the failures that services use to report an outcome. */
  public static Optional<HttpError> findExpected(Throwable failure) {
    return Optional.ofNullable(
        switch (failure) {
          case HttpError error -> error;
          case RefusedException refused -> of(refused.getRefusal());
          case OutcomeUnknownException unknown ->
              new HttpError(504, "outcome_unknown", String.valueOf(unknown.getMessage()));
          default -> null;
        });
  }

  public static HttpError of(Refusal refusal) {
    int status =
        switch (refusal.getCode()) {
          case INVALID, ALREADY_EXISTS -> 422;
          case NOT_FOUND -> 404;
          case FORBIDDEN, PROJECT_CLOSED -> 403;
          case CONFLICT, NOT_OWNER, MIXED_OWNERS, LEASE_REQUIRED -> 409;
          case OVERLOADED -> 429;
          case SITE_DISCONNECTED,
              UNAVAILABLE,
              PROJECT_UNKNOWN,
              PROJECT_MOVED,
              PRUNE_EPOCH_CHANGED,
              STREAM_GAP,
              NUMBERS_EXHAUSTED,
              ATTEMPT_UNANSWERED,
              ATTEMPT_CANCELED,
              STREAM_FAULT ->
              503;
          case INTERNAL_ERROR, UNRECOGNIZED -> 500;
        };
    return new HttpError(
        status, refusal.getCode().name().toLowerCase(Locale.ROOT), refusal.getMessage());
  }

  /** Excludes the errors that concern only one attempt, such as an overloaded node. */
  boolean isDefiniteRefusal() {
    return (status / 100 == 4 && status != 408 && status != 429)
        || code.equals("site_disconnected");
  }

  public int status() {
    return status;
  }

  public String code() {
    return code;
  }

  @Override
  public String getMessage() {
    return message;
  }
}
