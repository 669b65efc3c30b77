package dev.legate.server.email;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.base.Ascii;
import com.google.common.primitives.Longs;
import dev.legate.cluster.LogFollower;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.core.ProjectView;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.federation.Federation;
import dev.legate.server.auth.LocalSuspensions;
import dev.legate.server.catalog.CatalogModule;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Clock;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads the logs of the projects that this node leads, and sends their messages in order. */
public final class EmailWorker implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(500);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  /** Also keeps a site that enables email from announcing its whole history. */
  private static final Duration MAX_EVENT_AGE = Duration.ofDays(14);

  /** Without a message, progress is stored this rarely. A new leader reads the rest again. */
  private static final int RECORDS_PER_BATCH = 1000;

  private static final int MESSAGES_PER_BATCH = 50;

  private final SiteCluster cluster;
  private final Federation federation;
  private final LocalSuspensions suspensions;
  private final String baseUrl;
  private final Clock clock;
  private final MeterRegistry meters;
  private final SmtpSender sender;
  private final HomeSites homeSites;
  private final LogFollower follower;
  private final PeriodicTask task;

  private final Map<Long, Long> nextPositionsByProject = new HashMap<>();
  private final DeferredEmails deferredEmails = new DeferredEmails();
  private Deadline nextConnection = Deadline.after(Duration.ZERO);

  /** Must be created before {@code cluster} starts. */
  public EmailWorker(
      EmailConfig config,
      String baseUrl,
      SiteCluster cluster,
      Federation federation,
      CatalogModule catalog,
      Admission admission,
      Scheduler scheduler,
      MeterRegistry meters,
      Clock clock) {
    this.cluster = cluster;
    this.federation = federation;
    this.baseUrl = baseUrl;
    this.clock = clock;
    this.meters = meters;
    suspensions = catalog.suspensions();
    sender = new SmtpSender(config);
    homeSites = new HomeSites(catalog.catalog(), federation, scheduler);
    follower =
        new LogFollower(
            cluster,
            new FailureIsolator("email", meters),
            admission.newJob("email", Double.MAX_VALUE));
    task = scheduler.createTask("email", INTERVAL, this::sendDueMessages);
  }

  public void start() {
    task.start();
  }

  @Override
  public void close() {
    task.close();
  }

  private void sendDueMessages() {
    if (cluster.isReady() && nextConnection.isExpired()) {
      // A recovering site may lack revocations.
      federation.requireReadable();
      follower.readChangedProjects((catalog, project) -> new Batch(catalog, project).readRecords());
    }
  }

  private SmtpSender.Result attemptDelivery(AttentionEmail email) {
    if (!nextConnection.isExpired()) {
      return SmtpSender.Result.UNAVAILABLE;
    }
    SmtpSender.Result result = sender.sendEmail(email);
    meters.counter("legate.email.attempts", "result", Ascii.toLowerCase(result.name())).increment();
    if (result == SmtpSender.Result.UNAVAILABLE) {
      nextConnection = Deadline.after(RETRY_DELAY);
    }
    return result;
  }

  /** One pass over the next records of a project. */
  private final class Batch {
    private final ProjectView project;
    private final EmailComposer composer;
    private EmailCursor stored;
    private long nextPosition;
    private int messageCount;
    private boolean hasDeferral;

    Batch(CatalogView catalog, ProjectView project) {
      this.project = project;
      composer = new EmailComposer(catalog, project, suspensions::isSuspended, baseUrl);
      stored = EmailCursor.readCursor(project);
      nextPosition =
          Longs.max(
              stored.position(),
              project.log().state().getTrimmedPosition() + 1,
              nextPositionsByProject.getOrDefault(project.projectId(), 0L));
    }

    /** Returns whether the batch reached the end of the log, and no message is deferred. */
    boolean readRecords() {
      // Before its admission, a site would leave its messages to the primary, which has left them
      // to it. The record that ends the replay, or admits the site, causes the next batch.
      if (project.isReplayingHistory() || !project.listStoringSites().contains(project.site())) {
        return true;
      }
      List<EmailCursor> deferredChanges = DeferredEmails.listChanges(project);
      hasDeferral = !deferredChanges.isEmpty();
      deferredChanges.stream()
          .filter(change -> deferredEmails.isDue(project.projectId(), change))
          // The other half is for new messages.
          .limit(MESSAGES_PER_BATCH / 2)
          .forEach(this::retryMessage);
      long endPosition = nextPosition + RECORDS_PER_BATCH;
      project
          .log()
          .scan(nextPosition, logged -> sendMessages(logged) && nextPosition < endPosition);
      if (nextPosition >= stored.position() + RECORDS_PER_BATCH) {
        storeCursor(new EmailCursor(nextPosition, 0));
      }
      nextPositionsByProject.put(project.projectId(), nextPosition);
      return !hasDeferral && nextPosition > project.log().state().getPosition();
    }

    private void retryMessage(EmailCursor change) {
      project
          .log()
          .find(change.position())
          .map(LoggedRecord::record)
          .filter(this::isRecent)
          .flatMap(record -> composeEmail(record, change.changeIndex()))
          .ifPresentOrElse(
              email -> sendMessage(email, change, stored),
              () -> storeCursor(stored, deferredEmails.cancelRetry(project.projectId(), change)));
    }

    /** Returns whether the record has no further message. */
    private boolean sendMessages(LoggedRecord logged) {
      ProjectRecord record = logged.record();
      long position = logged.position();
      if (isRecent(record) && !project.precedesSubscription(record)) {
        homeSites.assignIfUnset(record);
        int firstIndex = position == stored.position() ? stored.changeIndex() : 0;
        for (int index = firstIndex; index < record.getChangesCount(); index++) {
          Optional<AttentionEmail> email = composeEmail(record, index);
          if (email.isPresent()
              && !sendMessage(
                  email.get(),
                  new EmailCursor(position, index),
                  new EmailCursor(position, index + 1))) {
            return false;
          }
        }
      }
      nextPosition = position + 1;
      return true;
    }

    private boolean isRecent(ProjectRecord record) {
      return record.getTimeMillis()
          > Math.min(clock.millis(), cluster.getMajorityTime().toEpochMilli())
              - MAX_EVENT_AGE.toMillis();
    }

    private Optional<AttentionEmail> composeEmail(ProjectRecord record, int changeIndex) {
      // A deferred position names another record after the project's history was replaced.
      return changeIndex < record.getChangesCount()
          ? composer.composeEmail(record, record.getChanges(changeIndex).getReview())
          : Optional.empty();
    }

    /** Returns whether the server answered, in which case {@code nextCursor} is stored. */
    private boolean sendMessage(AttentionEmail email, EmailCursor change, EmailCursor nextCursor) {
      if (++messageCount > MESSAGES_PER_BATCH || !isCursorCurrent()) {
        return false;
      }
      SmtpSender.Result result = attemptDelivery(email);
      switch (result) {
        case SENT, REJECTED ->
            storeCursor(nextCursor, deferredEmails.cancelRetry(project.projectId(), change));
        case DEFERRED -> {
          hasDeferral = true;
          storeCursor(nextCursor, deferredEmails.scheduleRetry(project.projectId(), change));
        }
        case UNAVAILABLE -> {}
      }
      return result != SmtpSender.Result.UNAVAILABLE;
    }

    /** Another leader may have sent the message since this batch began. */
    private boolean isCursorCurrent() {
      return cluster.read(project.projectId(), EmailCursor::readCursor).equals(stored)
          && cluster.isLeader(cluster.locate(project.projectId()).shardId());
    }

    private void storeCursor(EmailCursor cursor, LocalMutation... otherMutations) {
      requireAccepted(
          federation.execute(cursor.toCommand(project.projectId(), List.of(otherMutations))));
      stored = cursor;
    }
  }
}
