package dev.legate.server.merge;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.Comparators;
import com.google.common.collect.Multimaps;
import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.core.RefusedException;
import dev.legate.core.mergequeue.MergeQueueView;
import dev.legate.core.proto.AutoMerge;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.MergeQueueEntry;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUser;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Permission;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewStore;
import dev.legate.server.review.ReviewUsers;
import dev.legate.storage.WritableQuarantine;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/**
 * Keeps each merge queue at the primary a chain of commits on its target, which CI tests at the
 * same time. The site that requested an entry asks for its merge, or cancels it after a failure.
 */
public final class MergeQueue {
  /** Bounds the CI runs that one failure invalidates. */
  private static final int MAX_BUILT_ENTRY_COUNT = 8;

  private static final Duration MAX_CHECK_INTERVAL = Duration.ofMinutes(5);

  private final ReviewStore store;
  private final Federation federation;
  private final MergeChecker checker;
  private final ReviewUsers users;
  private final Duration timeout;
  private final InstantSource majorityClock;
  private final FailureIsolator isolator;

  public MergeQueue(
      ReviewStore store,
      Federation federation,
      MergeChecker checker,
      ReviewUsers users,
      Duration timeout,
      InstantSource majorityClock,
      MeterRegistry meters) {
    this.store = store;
    this.federation = federation;
    this.checker = checker;
    this.users = users;
    this.timeout = timeout;
    this.majorityClock = majorityClock;
    this.isolator = new FailureIsolator("merge_queue", meters);
  }

  /** Returns how often entries must be checked for their timeout, which no record announces. */
  Duration getCheckInterval() {
    return Comparators.min(timeout.dividedBy(4), MAX_CHECK_INTERVAL);
  }

  /** Removes, fails and rebuilds entries until all of the project's queues are current. */
  void reconcileEntries(Project project) {
    while (store.read(project.getId(), snapshot -> new Pass(project, snapshot).updateOneEntry())) {}
  }

  /** One look at the queues, which ends with the first change. */
  private final class Pass {
    private final Project project;
    private final ReviewSnapshot snapshot;
    private final MergeQueueView queue;

    Pass(Project project, ReviewSnapshot snapshot) {
      this.project = project;
      this.snapshot = snapshot;
      this.queue = new MergeQueueView(snapshot.reviews());
    }

    /** Returns false if every entry is current. */
    boolean updateOneEntry() {
      for (Collection<MergeQueueEntry> entries :
          Multimaps.index(queue.listEntries(), MergeQueueEntry::getTargetBranch).asMap().values()) {
        if (updateOneEntry(entries)) {
          return true;
        }
      }
      return false;
    }

    private boolean updateOneEntry(Collection<MergeQueueEntry> entries) {
      List<MergeQueueEntry> builtEntries = new ArrayList<>();
      for (MergeQueueEntry entry : entries) {
        AtomicBoolean changed = new AtomicBoolean();
        FailureIsolator.Result result =
            isolator.runTask(
                "review %d in project %d".formatted(entry.getNumber(), project.getId()),
                () -> changed.set(updateEntry(entry, builtEntries)));
        if (result == FailureIsolator.Result.POSTPONED) {
          throw new RefusedException(Code.OVERLOADED, "an entry of the merge queue is postponed");
        }
        if (result == FailureIsolator.Result.FAILED && entry.getFailure().isEmpty()) {
          return failEntry(entry, "the review could not be processed; see the server's log");
        }
        if (changed.get()) {
          return true;
        }
      }
      return false;
    }

    /** Returns false if {@code entry} is current, and adds it to {@code builtEntries} if built. */
    private boolean updateEntry(MergeQueueEntry entry, List<MergeQueueEntry> builtEntries)
        throws IOException {
      Optional<AutoMerge> request = queue.findRequest(entry);
      if (request.isEmpty()) {
        return removeEntry(entry);
      }
      if (!entry.getFailure().isEmpty() || builtEntries.size() == MAX_BUILT_ENTRY_COUNT) {
        return false;
      }
      if (!users.hasPermission(project, entry.getUser().getId(), Permission.WRITE)) {
        return failEntry(entry, entry.getUser().getLogin() + " needs write permission to merge");
      }
      Review review = snapshot.reviews().getReview(entry.getNumber());
      MergeCheck check = checker.checkMerge(snapshot, project, review);
      // Its site appends the review again once nothing else blocks it.
      if (!check.waitsOnlyForQueue() || !federation.isConnected(entry.getRequest().getSite())) {
        return removeEntry(entry);
      }
      ObjectId baseId =
          builtEntries.isEmpty()
              ? snapshot.findBranchTip(entry.getTargetBranch()).orElseThrow()
              : ObjectId.fromString(builtEntries.getLast().getCommitId());
      // The merge of a parent can change what the review brings to the same base.
      boolean current =
          entry.getBaseId().equals(baseId.name())
              && (!builtEntries.isEmpty()
                  || check.isMergedTree(
                      snapshot.reader(), ObjectId.fromString(entry.getCommitId())));
      Optional<String> failure;
      if (current) {
        failure = queue.findFailure(entry, check.tally(), majorityClock.millis(), timeout);
      } else {
        failure = tryBuildEntry(entry, request.get(), baseId);
        if (failure.isEmpty()) {
          return true;
        }
      }
      // A later entry may have failed because of an earlier one.
      if (failure.isPresent() && builtEntries.isEmpty()) {
        return failEntry(entry, failure.get());
      }
      if (current) {
        builtEntries.add(entry);
      }
      return false;
    }

    /** Returns why the review does not merge into {@code baseId}, or empty once it is stored. */
    private Optional<String> tryBuildEntry(
        MergeQueueEntry entry, AutoMerge request, ObjectId baseId) throws IOException {
      Review review = snapshot.reviews().getReview(entry.getNumber());
      try (WritableQuarantine quarantine = snapshot.objects().newQuarantine();
          MergeBuilder builder =
              new MergeBuilder(snapshot, quarantine.inserter(), review, baseId)) {
        ObjectId commitId =
            builder.buildCommits(
                request.getOptions(), users.createIdentity(request.getUser().getId()));
        try (ObjectReader reader = quarantine.newReader()) {
          users
              .createRuleCheck(project.getId(), AutoMergeWorker.toActor(request).build())
              .requireMergeAllowed(snapshot.project(), reader, review, commitId);
        }
        replaceEntry(
            entry,
            entry.toBuilder()
                .setBaseId(baseId.name())
                .setCommitId(commitId.name())
                .setBuiltAtMillis(majorityClock.millis()),
            quarantine.payload(List.of(commitId)));
        return Optional.empty();
      } catch (MergeConflictException e) {
        return Optional.of(e.toBlocker().message());
      } catch (RefusedException e) {
        if (!Set.of(Code.INVALID, Code.ALREADY_EXISTS, Code.FORBIDDEN).contains(e.getCode())) {
          throw e;
        }
        return Optional.of(e.getRefusal().getMessage());
      }
    }

    private boolean removeEntry(MergeQueueEntry entry) {
      replaceEntry(entry, MergeQueueEntry.newBuilder(), ObjectPayload.getDefaultInstance());
      return true;
    }

    private boolean failEntry(MergeQueueEntry entry, String reason) {
      replaceEntry(
          entry,
          entry.toBuilder()
              .clearBaseId()
              .clearCommitId()
              .setFailure("in the merge queue, " + reason),
          ObjectPayload.getDefaultInstance());
      return true;
    }

    private void replaceEntry(
        MergeQueueEntry expected, MergeQueueEntry.Builder next, ObjectPayload objects) {
      ReviewUser user = expected.getUser();
      Command.Builder command =
          Command.newBuilder().setProjectId(project.getId()).setObjects(objects);
      command.getActorBuilder().setUserId(user.getId()).setLogin(user.getLogin());
      command
          .getReviewBuilder()
          .setNumber(expected.getNumber())
          .getReplaceQueueEntryBuilder()
          .setExpected(expected)
          .setNext(next);
      CommandResult result = federation.execute(command.build());
      // After a conflict, the next pass reads the changed entry.
      if (result.getRefusal().getCode() != Code.CONFLICT) {
        requireAccepted(result);
      }
    }
  }
}
