package dev.legate.core.status;

import com.google.common.collect.Iterables;
import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.ReviewEvents;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.merge.MergeRules;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.Streams;
import dev.legate.core.stream.VersionVectors;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Flags a merge that another site made without a failing status from this site. The site of the
 * status decides when it applies the merge, because only it knows whether a later run succeeded.
 */
public final class MissedStatuses {

  /** Site-local: (number) of each merge from a recovery or a snapshot that is not yet checked. */
  private static final Table<Long> UNCHECKED_MERGES = Table.ofLongs(0xb2);

  private MissedStatuses() {}

  public static boolean isMerge(Change change) {
    return change.getReview().getUpdate().getEventsList().stream()
        .anyMatch(event -> event.getKind() == ReviewEvent.Kind.MERGED);
  }

  public static boolean isFlag(Change change) {
    return change.getReview().getEvent().getKind() == ReviewEvent.Kind.STATUS_MISSED;
  }

  /** A required status that fails now would have blocked a merge that knew of it. */
  public static void flagMerges(CommandContext context, List<Change> received) {
    for (Change change : Iterables.filter(received, MissedStatuses::isMerge)) {
      flagMerge(context, change.getReview().getUpdate().getReview());
    }
  }

  /** Remembers the merges of a record that a rejoining site applies, which cannot write yet. */
  public static void deferMerges(ChangeContext context, List<Change> received) {
    MutableTables tables = context.tables();
    if (!context.record().getOrigin().equals(context.view().site())) {
      for (Change change : Iterables.filter(received, MissedStatuses::isMerge)) {
        long number = change.getReview().getNumber();
        tables.put(UNCHECKED_MERGES, Key.of(number), number);
      }
      return;
    }
    // Before its restore, the site has checked the merges that its own records depend on.
    for (long number : tables.list(UNCHECKED_MERGES, Key.EMPTY)) {
      WriteStamp merge = new ReviewView(context.view()).getReview((int) number).getClosed();
      if (VersionVectors.dependsOn(context.record(), merge.getSite(), merge.getSequence())) {
        tables.delete(UNCHECKED_MERGES, Key.of(number));
      }
    }
  }

  /**
   * Remembers the merge of {@code review}, a row of a snapshot, if this site had not applied it.
   */
  public static void deferSnapshotMerge(MutableTables tables, String site, Review review) {
    // The version vector advances only with the snapshot's last chunk.
    VersionVector applied = new LogView(tables).state().getApplied();
    WriteStamp merge = review.getClosed();
    if (review.getState() == Review.State.MERGED
        && applied.getHeadsMap().keySet().stream().map(Streams::getSite).anyMatch(site::equals)
        && !VersionVectors.covers(applied, merge.getSite(), merge.getSequence())) {
      tables.put(UNCHECKED_MERGES, Key.of(review.getNumber()), (long) review.getNumber());
    }
  }

  /** Flags the remembered merges, at the end of a rejoin or of a snapshot. */
  public static void flagDeferredMerges(MutableTables tables, CommandContext context) {
    for (long number : tables.list(UNCHECKED_MERGES, Key.EMPTY)) {
      // An abandoned snapshot can leave a number whose review the next one lacks.
      new ReviewView(context.view())
          .findReview((int) number)
          .filter(review -> review.getState() == Review.State.MERGED)
          .ifPresent(review -> flagMerge(context, review));
      tables.delete(UNCHECKED_MERGES, Key.of(number));
    }
  }

  /** Flags the merges that lacked {@code rescued}, whose site is retired and cannot flag them. */
  public static void flagRescuedStatus(CommandContext context, CommitStatus rescued) {
    new ReviewView(context.view())
        .streamMergedByHead(rescued.getCommitId())
        .forEach(review -> flagStatuses(context, review, rescued::equals));
  }

  private static void flagMerge(CommandContext context, Review review) {
    flagStatuses(context, review, status -> status.getCreated().getSite().equals(context.site()));
  }

  private static void flagStatuses(
      CommandContext context, Review review, Predicate<CommitStatus> isMissed) {
    Set<String> contributorLogins =
        Set.copyOf(review.getCurrentRevision().getFacts().getContributorLoginsList());
    List<String> commitIds =
        MergeRules.getEffectiveRule(context.view(), review).getMergeQueue()
            ? List.of(Reviews.getHeadId(review), review.getMergeCommitId())
            : List.of(Reviews.getHeadId(review));
    ReviewView view = new ReviewView(context.view());
    commitIds.stream()
        .flatMap(commitId ->
            RequiredStatuses.listCounted(view, review, commitId, contributorLogins).stream())
        .filter(isMissed.and(CommitStatuses::isFailing))
        .map(CommitStatus::getContext)
        .distinct()
        .filter(name ->
            view.streamEvents(review.getNumber())
                .noneMatch(event ->
                    event.getKind() == ReviewEvent.Kind.STATUS_MISSED
                        && event.getDetail().equals(name)))
        .forEach(name -> ReviewEvents.emit(context, review, ReviewEvent.Kind.STATUS_MISSED, name));
  }
}
