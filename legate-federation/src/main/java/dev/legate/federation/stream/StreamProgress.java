package dev.legate.federation.stream;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the streams to one peer that make no progress although the link is up. It judges by the
 * stored outboxes, so it also finds a stream that hangs or never starts. It reads no clock.
 */
public final class StreamProgress {
  /** The log positions of the oldest record that the peer lacks, and of the newest record. */
  record Outbox(long firstPosition, long lastPosition) {}

  /** The attempts that failed since a stream's last progress, with the latest reason. */
  private record Failures(long firstMillis, long lastMillis, String reason) {}

  private static final class StreamState {
    final Map<String, Long> offsetsByContentId = new HashMap<>();
    Outbox outbox;
    long progressMillis;
    long progressCount;

    /** The time since the last progress that no other stream's backlog explains. */
    long idleMillis;

    @Nullable Failures failures;

    /** A record has stayed in the outbox from one observation to the next. */
    boolean backlog;

    StreamState(Outbox outbox, long startMillis) {
      this.outbox = outbox;
      this.progressMillis = startMillis;
    }
  }

  private final Duration timeout;
  private final Map<Long, StreamState> streams = new HashMap<>();

  /** Advances only while the link is up. */
  private long nowMillis;

  public StreamProgress(Duration timeout) {
    this.timeout = timeout;
  }

  /** Takes all non-empty outboxes by project ID, and the link's uptime since the previous call. */
  synchronized void observeOutboxes(Map<Long, Outbox> outboxes, Duration connectedTime) {
    nowMillis += connectedTime.toMillis();
    boolean completedBacklog =
        streams.entrySet().stream()
            .anyMatch(entry -> entry.getValue().backlog && !outboxes.containsKey(entry.getKey()));
    streams.keySet().retainAll(outboxes.keySet());
    outboxes.forEach((projectId, outbox) -> {
      StreamState stream = streams.get(projectId);
      if (stream == null) {
        streams.put(projectId, new StreamState(outbox, nowMillis));
        return;
      }
      if (outbox.firstPosition() != stream.outbox.firstPosition()) {
        stream.offsetsByContentId.clear();
        recordProgress(stream);
      }
      stream.backlog = outbox.firstPosition() <= stream.outbox.lastPosition();
      stream.outbox = outbox;
    });
    // While any backlog drains, the other streams may be waiting for the window.
    if (!completedBacklog && streams.values().stream().noneMatch(this::isDraining)) {
      streams.values().forEach(stream -> stream.idleMillis += connectedTime.toMillis());
    }
  }

  /** Counts content of the record at {@code position} only if no earlier record is pending. */
  synchronized void recordStored(long projectId, long position, String contentId, long offset) {
    StreamState stream = streams.get(projectId);
    if (stream != null
        && position <= stream.outbox.firstPosition()
        && offset > stream.offsetsByContentId.getOrDefault(contentId, 0L)) {
      stream.offsetsByContentId.put(contentId, offset);
      recordProgress(stream);
    }
  }

  synchronized void recordFailure(long projectId, String reason) {
    StreamState stream = streams.get(projectId);
    if (stream != null) {
      long firstMillis = stream.failures == null ? nowMillis : stream.failures.firstMillis();
      stream.failures = new Failures(firstMillis, nowMillis, reason);
    }
  }

  /** Returns a number that changes whenever the project's stream makes progress. */
  synchronized long getProgressCount(long projectId) {
    StreamState stream = streams.get(projectId);
    return stream == null ? 0 : stream.progressCount;
  }

  /** Returns the reason of each stall, by project ID. */
  synchronized Map<Long, String> listStalls() {
    return Map.copyOf(
        Maps.transformValues(Maps.filterValues(streams, this::isStalled), this::describeStall));
  }

  private void recordProgress(StreamState stream) {
    stream.progressMillis = nowMillis;
    stream.progressCount++;
    stream.failures = null;
    stream.idleMillis = 0;
  }

  private boolean isDraining(StreamState stream) {
    return stream.backlog
        && stream.progressCount > 0
        && nowMillis - stream.progressMillis < timeout.toMillis();
  }

  private boolean isStalled(StreamState stream) {
    Failures failures = stream.failures;
    return stream.idleMillis > timeout.toMillis()
        || (failures != null
            && failures.lastMillis() - failures.firstMillis() >= timeout.toMillis());
  }

  private String describeStall(StreamState stream) {
    return "no progress for %d s%s"
        .formatted(
            (nowMillis - stream.progressMillis) / 1000,
            stream.failures == null ? "" : ": " + stream.failures.reason());
  }
}
