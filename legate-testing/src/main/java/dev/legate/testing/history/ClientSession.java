package dev.legate.testing.history;

import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestException;
import dev.legate.testing.client.HttpStatusException;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.cluster.Endpoint;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;

/** A client's access to one project through one endpoint, which records each request. */
record ClientSession(Recorder recorder, String site, Endpoint endpoint, TestProject project) {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** Sends a request, and returns it together with its response. */
  interface Request<A extends Action> {
    A send() throws IOException;
  }

  /** A request ended without acknowledgement, in a way that the sender has classified. */
  static final class NotAcknowledgedException extends IOException {
    private final Outcome outcome;

    NotAcknowledgedException(Outcome outcome, String message) {
      super(message);
      this.outcome = outcome;
    }
  }

  RestClient api(TestUser user) {
    return endpoint.api(user).withTimeout(TIMEOUT);
  }

  SmartHttpClient smartHttp(TestUser user) {
    return endpoint.smartHttp(user, project).withTimeout(TIMEOUT);
  }

  /** Sends {@code request}. If it is not acknowledged, {@code unanswered} is recorded for it. */
  <A extends Action> Operation<A> execute(A unanswered, Request<A> request) {
    long startNanos = recorder.getElapsedNanos();
    A action = unanswered;
    Outcome outcome = Outcome.ACKNOWLEDGED;
    String error = "";
    try {
      action = request.send();
    } catch (IOException | CommandException e) {
      outcome = classifyFailure(e);
      error = e.getMessage() == null ? e.toString() : e.getMessage();
    }
    Operation<A> operation =
        new Operation<>(
            site,
            endpoint.name(),
            project.fullName(),
            startNanos,
            recorder.getElapsedNanos(),
            action,
            outcome,
            error);
    recorder.addOperation(operation);
    return operation;
  }

  private static Outcome classifyFailure(Throwable failure) {
    return switch (failure) {
      case NotAcknowledgedException e -> e.outcome;
      case RestException e when e.response().errorCode().equals("outcome_unknown") ->
          Outcome.UNKNOWN;
      case RestException e -> Outcome.ofHttpError(e.status(), e.response().body());
      case HttpStatusException e -> Outcome.ofHttpError(e.status(), e.toString());
      case CommandException e when e.getCause() != null -> classifyFailure(e.getCause());
      case HttpConnectTimeoutException _ -> Outcome.UNKNOWN;
      case HttpTimeoutException _ -> Outcome.TIMED_OUT;
      default -> Outcome.UNKNOWN;
    };
  }
}
