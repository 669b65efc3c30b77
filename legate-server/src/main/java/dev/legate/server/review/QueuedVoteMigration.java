package dev.legate.server.review;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.ConvertQueuedVote;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.LocalSuspensions;
import dev.legate.server.auth.Permission;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Publishes, after an upgrade, the votes that format 4 queued in their users' drafts. The site's
 * catalog has an index of them. Nothing adds to it, so the migration ends once it is empty.
 */
public final class QueuedVoteMigration implements AutoCloseable {
  private static final String KEY_PREFIX = "queued-vote/";
  private static final Set<Code> PERMANENT_CODES =
      Sets.immutableEnumSet(Code.INVALID, Code.NOT_FOUND, Code.FORBIDDEN);

  private final Federation federation;
  private final Catalog catalog;
  private final ReviewUsers users;
  private final LocalSuspensions suspensions;
  private final FailureIsolator isolator;
  private final PeriodicTask task;
  private volatile boolean complete;

  public QueuedVoteMigration(
      Federation federation,
      Catalog catalog,
      ReviewUsers users,
      LocalSuspensions suspensions,
      Scheduler scheduler,
      MeterRegistry meters) {
    this.federation = federation;
    this.catalog = catalog;
    this.users = users;
    this.suspensions = suspensions;
    this.isolator = new FailureIsolator("vote_migration", meters);
    this.task = scheduler.createTask("vote-migration", Duration.ofSeconds(1), this::convertAll);
  }

  public void start() {
    task.start();
  }

  @Override
  public void close() {
    task.close();
  }

  /** Converts this site's votes on a review before its merge, or refuses. */
  public void convertVotes(long projectId, int number) {
    try {
      if (!complete) {
        listKeys(projectId + "/" + number + "/").forEach(this::convertVote);
      }
    } catch (OutcomeUnknownException e) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "a queued vote on review #%d is not confirmed yet; try again".formatted(number));
    }
  }

  private void convertAll() {
    Set<String> keys = listKeys("");
    if (keys.isEmpty()) {
      complete = true;
      task.interrupt();
    }
    keys.forEach(key -> isolator.runTask(key, () -> convertVote(key)));
  }

  private Set<String> listKeys(String prefix) {
    return catalog.syncLocal().list(KEY_PREFIX + prefix).keySet();
  }

  /** Idempotent. {@code key} is "queued-vote/PROJECT_ID/NUMBER/USER_ID". */
  private void convertVote(String key) {
    List<String> parts = Splitter.on('/').splitToList(key);
    Optional<Project> project = catalog.view().findProject(Long.parseLong(parts.get(1)));
    if (project.isPresent()) {
      // The project may be unarchived or restored.
      if (project.get().getLifecycle() != Project.Lifecycle.ACTIVE) {
        return;
      }
      publishVote(project.get(), Integer.parseInt(parts.get(2)), Long.parseLong(parts.get(3)));
    }
    catalog.writeLocal(List.of(LocalMutation.newBuilder().setKey(key).build()));
  }

  private void publishVote(Project project, int number, long userId) {
    Command.Builder command = Command.newBuilder().setProjectId(project.getId());
    command
        .getActorBuilder()
        .setUserId(userId)
        .setLogin(catalog.view().requireAccount(userId).getLogin());
    ConvertQueuedVote.Builder conversion =
        command.getReviewBuilder().setNumber(number).getConvertQueuedVoteBuilder();
    if (suspensions.isSuspended(userId) || !users.hasPermission(project, userId, Permission.READ)) {
      conversion.setRefusal("you had lost access to the project");
    }
    CommandResult result = federation.execute(command.build());
    if (result.hasRefusal() && PERMANENT_CODES.contains(result.getRefusal().getCode())) {
      conversion.setRefusal(result.getRefusal().getMessage());
      result = federation.execute(command.build());
    }
    requireAccepted(result);
  }
}
