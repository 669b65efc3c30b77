package dev.legate.core;

import com.google.protobuf.Int64Value;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.LocalWrite;
import dev.legate.core.proto.Refusal.Code;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;

/**
 * A site's record of the attempts of requests that a client can repeat. An attempt is unanswered
 * while it may take effect at another site. A superseded one can no longer take effect at this
 * site.
 */
public final class Attempts {
  /** Followed by the request ID, a space and the attempt ID. */
  private static final String UNANSWERED_PREFIX = "federation/attempts/unanswered/";

  /** Followed by the attempt ID. */
  private static final String SUPERSEDED_PREFIX = "federation/attempts/superseded/";

  private static final Duration RETENTION = Duration.ofDays(30);

  /** Keys are random, so this many entries after a new one are a sample of all entries. */
  private static final int EXPIRY_SAMPLE_SIZE = 16;

  private final LocalView local;

  public Attempts(ProjectView view) {
    this.local = view.local();
  }

  /** Returns the ID that the attempts of {@code seriesId} share until it is superseded. */
  public String getCurrentId(String seriesId) {
    String prefix = SUPERSEDED_PREFIX + seriesId + "/";
    long generation =
        local
            .findLastKey(prefix)
            .map(key -> Long.parseLong(key.substring(prefix.length()), 16) + 1)
            .orElse(0L);
    return seriesId + "/" + HexFormat.of().toHexDigits(generation);
  }

  public void requireNotSuperseded(String attemptId) {
    if (!attemptId.isEmpty() && local.find(SUPERSEDED_PREFIX + attemptId).isPresent()) {
      throw new RefusedException(Code.UNAVAILABLE, "a repeat has superseded this request");
    }
  }

  /** Returns the IDs of the request's unanswered attempts. */
  public List<String> listUnanswered(String requestId) {
    String prefix = UNANSWERED_PREFIX + formatName(requestId, "");
    return local.list(prefix).keySet().stream().map(key -> key.substring(prefix.length())).toList();
  }

  public boolean hasUnanswered(String requestIdPrefix) {
    return !local.listFrom(UNANSWERED_PREFIX + requestIdPrefix, "", 1).isEmpty();
  }

  public LocalWrite planSupersession(List<String> attemptIds, long nowMillis) {
    return planInsertion(SUPERSEDED_PREFIX, attemptIds, nowMillis);
  }

  /** Returns the write that lists an attempt as unanswered. */
  public LocalWrite planStart(String requestId, String attemptId, long nowMillis) {
    return planInsertion(UNANSWERED_PREFIX, List.of(formatName(requestId, attemptId)), nowMillis);
  }

  /** Returns the write that reverts {@link #planStart}. */
  public static LocalWrite planEnd(String requestId, List<String> attemptIds) {
    LocalWrite.Builder write = LocalWrite.newBuilder();
    attemptIds.forEach(
        id -> write.addMutationsBuilder().setKey(UNANSWERED_PREFIX + formatName(requestId, id)));
    return write.build();
  }

  /** Also deletes the expired entries of a sample, at a cost independent of the entry count. */
  private LocalWrite planInsertion(String prefix, List<String> names, long nowMillis) {
    LocalWrite.Builder write = LocalWrite.newBuilder();
    for (String name : names) {
      for (LocalMutation entry : local.listFrom(prefix, name, EXPIRY_SAMPLE_SIZE)) {
        long createdMillis = Messages.parse(Int64Value.parser(), entry.getValue()).getValue();
        if (createdMillis < nowMillis - RETENTION.toMillis()) {
          write.addMutationsBuilder().setKey(entry.getKey());
        }
      }
    }
    for (String name : names) {
      write
          .addMutationsBuilder()
          .setKey(prefix + name)
          .setValue(Int64Value.of(nowMillis).toByteString());
    }
    return write.build();
  }

  private static String formatName(String requestId, String attemptId) {
    return requestId + " " + attemptId;
  }
}
