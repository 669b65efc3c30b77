package dev.legate.federation.write;

import com.google.protobuf.Int64Value;
import dev.legate.core.Messages;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.RepeatableIds;
import dev.legate.federation.proto.Attempt;
import dev.legate.federation.site.LocalSite;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Keeps a repeated request from being refused while an earlier attempt may still take effect at
 * another site. The caller stores each attempt before it sends it, and deletes it once answered.
 */
public final class AttemptTracker {
  /** At the caller, followed by the request ID and the attempt ID. */
  private static final String UNANSWERED_PREFIX = "federation/attempts/unanswered/";

  /** At the callee, followed by the attempt ID. */
  private static final String SUPERSEDED_PREFIX = "federation/attempts/superseded/";

  /** Bounds the entries of requests that no client repeats. */
  private static final Duration RETENTION = Duration.ofDays(30);

  private final LocalSite site;

  public AttemptTracker(LocalSite site) {
    this.site = site;
  }

  /** Throws {@link OutcomeUnknownException} if {@code refusal} cannot speak for every attempt. */
  public void requireAnswered(long projectId, String requestId, Refusal refusal) {
    if (!RepeatableIds.isRepeatable(requestId)) {
      return;
    }
    Function<ProjectView, List<String>> query = view -> listUnanswered(view, requestId);
    // A linearizable read would wait for an unavailable shard a second time.
    List<String> attemptIds =
        refusal.getCode() == Code.UNAVAILABLE
            ? site.readStale(projectId, query)
            : site.read(projectId, query);
    if (!attemptIds.isEmpty()) {
      throw new OutcomeUnknownException(
          "an earlier attempt of this request may still take effect: " + refusal.getMessage());
    }
  }

  Attempt beginAttempt(long projectId, String requestId) {
    String attemptId = UUID.randomUUID().toString();
    List<String> earlierIds = site.read(projectId, view -> listUnanswered(view, requestId));
    putEntries(projectId, UNANSWERED_PREFIX, List.of(requestId + " " + attemptId));
    return Attempt.newBuilder()
        .setRequestId(requestId)
        .setId(attemptId)
        .addAllSupersededIds(earlierIds)
        .build();
  }

  /** Deletes the attempt, and with {@code answered} also the attempts that it superseded. */
  void endAttempt(long projectId, Attempt attempt, boolean answered) {
    Stream<String> supersededIds =
        answered ? attempt.getSupersededIdsList().stream() : Stream.empty();
    site.writeLocal(
        projectId,
        Stream.concat(Stream.of(attempt.getId()), supersededIds)
            .map(id -> LocalMutation.newBuilder().setKey(formatPrefix(attempt.getRequestId()) + id))
            .toArray(LocalMutation.Builder[]::new));
  }

  /** At the callee: refuses a superseded attempt, which a cut may have held back for hours. */
  void admitAttempt(long projectId, Attempt attempt) {
    if (attempt.getSupersededIdsCount() > 0) {
      putEntries(projectId, SUPERSEDED_PREFIX, attempt.getSupersededIdsList());
    }
    if (!attempt.getId().isEmpty()
        && site.read(
            projectId,
            view -> view.local().find(SUPERSEDED_PREFIX + attempt.getId()).isPresent())) {
      throw new RefusedException(Code.UNAVAILABLE, "a repeat has superseded this request");
    }
  }

  /** Also deletes the project's expired entries under {@code prefix}. */
  private void putEntries(long projectId, String prefix, List<String> names) {
    long nowMillis = site.clock().millis();
    Stream<LocalMutation.Builder> deletions =
        site.readStale(projectId, view -> view.local().list(prefix)).entrySet().stream()
            .filter(entry ->
                Messages.parse(Int64Value.parser(), entry.getValue()).getValue()
                    < nowMillis - RETENTION.toMillis())
            .map(entry -> LocalMutation.newBuilder().setKey(entry.getKey()));
    site.writeLocal(
        projectId,
        Stream.concat(
                deletions,
                names.stream().map(name -> LocalSite.put(prefix + name, Int64Value.of(nowMillis))))
            .toArray(LocalMutation.Builder[]::new));
  }

  private static List<String> listUnanswered(ProjectView view, String requestId) {
    String prefix = formatPrefix(requestId);
    return view.local().list(prefix).keySet().stream()
        .map(key -> key.substring(prefix.length()))
        .toList();
  }

  private static String formatPrefix(String requestId) {
    return UNANSWERED_PREFIX + requestId + " ";
  }
}
