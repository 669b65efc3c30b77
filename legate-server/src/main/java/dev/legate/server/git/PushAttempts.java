package dev.legate.server.git;

import com.google.protobuf.ByteString;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.Attempts;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalWrite;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import dev.legate.federation.RepeatableIds;
import dev.legate.server.auth.ProjectAccess;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the refusal of a push hold for every copy of it that Git may have sent. Behind an HTTP
 * proxy only their content relates the copies, so they share an attempt ID that is derived from it.
 */
final class PushAttempts {
  /** Bounds the time from a push's commit to the arrival of the client's automatic repeat. */
  static final Duration REPEAT_WINDOW = Duration.ofMinutes(5);

  private static final Logger logger = LoggerFactory.getLogger(PushAttempts.class);

  /**
   * Followed by a user ID. Holds the content ID of a refused push until the user starts another.
   */
  private static final String LAST_REFUSED_PREFIX = "git/last-refused-push/";

  private final SiteCluster cluster;
  private final Federation federation;

  PushAttempts(SiteCluster cluster, Federation federation) {
    this.cluster = cluster;
    this.federation = federation;
  }

  /** Lets the user run a refused push again. A copy, in contrast, follows no new advertisement. */
  void noteAdvertisement(ProjectAccess access, ProjectView view) {
    if (view.local().find(formatKey(access)).isEmpty()) {
      return;
    }
    LocalWrite.Builder deletion = LocalWrite.newBuilder();
    deletion.addMutationsBuilder().setKey(formatKey(access));
    try {
      commitWrite(access, deletion);
    } catch (RefusedException | OutcomeUnknownException e) {
      // Any push with other content can still proceed.
      logger.debug("The last refused push stays refused: projectId={}", access.projectId(), e);
    }
  }

  /** Returns a command with the push's IDs, or refuses a copy that arrives after the refusal. */
  Command.Builder createCommand(IncomingPush push, ProjectView view) {
    if (!push.origin().clientRepeats()) {
      return push.access().newCommand(push.origin().requestId());
    }
    String contentId = computeContentId(push);
    String attemptId = new Attempts(view).getCurrentId(contentId);
    if (isLastRefused(push.access(), view, contentId)) {
      // The view may precede the advertisement.
      try (ProjectHandle current = cluster.read(view.projectId())) {
        if (isLastRefused(push.access(), current.view(), contentId)) {
          throw new RefusedException(
              Code.CONFLICT, "a copy of this push was refused just now; try again");
        }
      }
    }
    return push.access().newCommand(formatRequestId(push, contentId)).setAttemptId(attemptId);
  }

  /** Stops the other copies of {@code push}. Returns false if one of them may have an effect. */
  boolean tryRefuseCopies(IncomingPush push) {
    ProjectAccess access = push.access();
    String contentId = computeContentId(push);
    try {
      LocalWrite.Builder write;
      try (ProjectHandle project = cluster.read(access.projectId())) {
        Attempts attempts = new Attempts(project.view());
        write =
            attempts
                .planSupersession(
                    List.of(attempts.getCurrentId(contentId)), Instant.now().toEpochMilli())
                .toBuilder();
      }
      write
          .addMutationsBuilder()
          .setKey(formatKey(access))
          .setValue(ByteString.copyFromUtf8(contentId));
      commitWrite(access, write);
      try (ProjectHandle project = cluster.read(access.projectId())) {
        return !new Attempts(project.view()).hasUnanswered(contentId)
            && !hasAppliedCopy(push, project.view(), contentId);
      }
    } catch (RefusedException | OutcomeUnknownException e) {
      return false;
    }
  }

  private static boolean hasAppliedCopy(IncomingPush push, ProjectView view, String contentId) {
    long sinceMillis = Instant.now().minus(REPEAT_WINDOW).toEpochMilli();
    String ownPrefix = formatRequestId(push, contentId) + ".";
    return view.log()
        .hasRecord(
            contentId,
            record ->
                record.getTimeMillis() >= sinceMillis
                    && !record.getRequestId().startsWith(ownPrefix));
  }

  private static boolean isLastRefused(ProjectAccess access, ProjectView view, String contentId) {
    return view.local()
        .find(formatKey(access))
        .filter(value -> value.toStringUtf8().equals(contentId))
        .isPresent();
  }

  private void commitWrite(ProjectAccess access, LocalWrite.Builder write) {
    RefusedException.requireAccepted(
        federation.execute(
            Command.newBuilder().setProjectId(access.projectId()).setLocalWrite(write).build()));
  }

  private static String computeContentId(IncomingPush push) {
    StringBuilder content = new StringBuilder().append(push.access().principal().id());
    for (PushRequest.RefCommand command : push.request().commands()) {
      content
          .append('\0')
          .append(command.oldId().name())
          .append(command.newId().name())
          .append(command.name());
    }
    push.request().options().forEach(option -> content.append('\n').append(option));
    return RepeatableIds.deriveId(content.toString());
  }

  /** Differs between copies: the same push, run again after a revert, must not be deduplicated. */
  private static String formatRequestId(IncomingPush push, String contentId) {
    return contentId + "." + push.origin().requestId();
  }

  private static String formatKey(ProjectAccess access) {
    return LAST_REFUSED_PREFIX + access.principal().id();
  }
}
