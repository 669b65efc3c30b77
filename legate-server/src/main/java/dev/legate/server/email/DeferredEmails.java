package dev.legate.server.email;

import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.LocalEntries;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.LocalMutation;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The changes behind a project's {@link EmailCursor} whose messages the SMTP server deferred. Their
 * positions are site-local data, and their retry times exist only on this node.
 */
final class DeferredEmails {
  private static final String KEY_PREFIX = "email/deferred/";
  private static final long MIN_DELAY_SECONDS = 10;
  private static final long MAX_DELAY_SECONDS = 900;

  private final Map<Key, Retry> retries = new HashMap<>();

  private record Key(long projectId, EmailCursor change) {}

  private record Retry(long delaySeconds, Deadline nextAttempt) {}

  static List<EmailCursor> listChanges(ProjectView project) {
    return project.local().list(KEY_PREFIX).keySet().stream()
        .map(key -> Splitter.on('/').splitToList(key.substring(KEY_PREFIX.length())))
        .map(parts -> new EmailCursor(Long.parseLong(parts.get(0)), Integer.parseInt(parts.get(1))))
        .toList();
  }

  boolean isDue(long projectId, EmailCursor change) {
    Retry retry = retries.get(new Key(projectId, change));
    return retry == null || retry.nextAttempt().isExpired();
  }

  /** Doubles the delay of {@code change}, and returns the mutation that stores it. */
  LocalMutation scheduleRetry(long projectId, EmailCursor change) {
    retries.compute(
        new Key(projectId, change),
        (_, previous) -> {
          long seconds =
              previous == null
                  ? MIN_DELAY_SECONDS
                  : Math.min(2 * previous.delaySeconds(), MAX_DELAY_SECONDS);
          return new Retry(seconds, Deadline.after(Duration.ofSeconds(seconds)));
        });
    return LocalEntries.putValue(formatKey(change), ByteString.EMPTY).build();
  }

  /** Returns the mutation that deletes {@code change}. */
  LocalMutation cancelRetry(long projectId, EmailCursor change) {
    retries.remove(new Key(projectId, change));
    return LocalEntries.deleteKey(formatKey(change));
  }

  private static String formatKey(EmailCursor change) {
    return KEY_PREFIX + change.position() + "/" + change.changeIndex();
  }
}
