package dev.legate.testing.history;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestException;
import dev.legate.testing.client.HttpStatusException;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.cluster.Endpoint;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.locks.Lock;

/** A client's access to one project through one endpoint, which records each request. */
record ClientSession(
    Workspace workspace,
    Recorder recorder,
    String site,
    Endpoint endpoint,
    Client client,
    TestProject project) {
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

  ClientSession withClient(Client client) {
    return new ClientSession(workspace, recorder, site, endpoint, client, project);
  }

  RestClient api(TestUser user) {
    return endpoint.api(user).withTimeout(TIMEOUT);
  }

  SmartHttpClient smartHttp(TestUser user) {
    return endpoint.smartHttp(user, project).withTimeout(TIMEOUT);
  }

  JsonNode sendIdempotent(
      TestUser user, String method, String path, Map<String, String> body, String key) {
    return api(user)
        .send(method, path, body, Map.of("Idempotency-Key", key))
        .requireSuccess()
        .json();
  }

  /** Submits a form of the project's pages as the reviewer. */
  void submitForm(String suffix, Map<String, String> fields, String key) throws IOException {
    requireNonNull(workspace.webFormsBySite().get(site))
        .submitForm(endpoint, "/" + project.fullName() + suffix, fields, key);
  }

  /** Sends {@code request}. If it is not acknowledged, {@code unanswered} is recorded for it. */
  <A extends Action> Operation<A> execute(A unanswered, Request<A> request) {
    Lock lock = workspace.requestLock().readLock();
    lock.lock();
    try {
      return sendAndRecord(unanswered, request);
    } finally {
      lock.unlock();
    }
  }

  private <A extends Action> Operation<A> sendAndRecord(A unanswered, Request<A> request) {
    long startNanos = recorder.getElapsedNanos();
    A action = unanswered;
    Outcome outcome = Outcome.ACKNOWLEDGED;
    String error = "";
    try {
      action = request.send();
    } catch (IOException | UncheckedIOException | CommandException e) {
      outcome = classifyFailure(e);
      error = e.getMessage() == null ? e.toString() : e.getMessage();
    }
    Operation<A> operation =
        new Operation<>(
            site,
            endpoint.name(),
            client,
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
      case RuntimeException e when e.getCause() != null -> classifyFailure(e.getCause());
      case HttpConnectTimeoutException _ -> Outcome.UNKNOWN;
      case HttpTimeoutException _ -> Outcome.TIMED_OUT;
      default -> Outcome.UNKNOWN;
    };
  }
}
