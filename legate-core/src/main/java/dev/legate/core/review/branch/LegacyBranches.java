package dev.legate.core.review.branch;

import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.ref.Branch;
import dev.legate.core.ref.Branches;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the branches of a revision from before format version 6, which stored only their names. */
record LegacyBranches(ReviewView view, Review review) {
  Branch getTarget(Revision revision) {
    String ref = RefNames.BRANCH_PREFIX + revision.getTargetBranch();
    long version = revision.getTargetVersion();
    if (version == 0) {
      return traceBranch(ref, getTargetVersion(revision));
    }
    // Saves reading the history of a target that has existed since the revision.
    RefState state = view.project().refs().getState(ref);
    boolean unchanged = !state.getObjectId().isEmpty() && state.getRecreationVersion() <= version;
    return traceBranch(ref, unchanged ? state.getVersion() : version);
  }

  long getTargetVersion(Revision revision) {
    return revision.getTargetVersion() > 0
        ? revision.getTargetVersion()
        : searchHistory(
            RefNames.BRANCH_PREFIX + revision.getTargetBranch(),
            revision.getTargetTipId(),
            revision.getCreated());
  }

  Branch getSource(Revision revision) {
    String ref =
        Stream.concat(
                Stream.of(Reviews.getSourceRef(review)),
                SourceHistory.streamFormerRefs(view, review))
            .filter(name ->
                view.project()
                    .refs()
                    .streamHistoryBackward(name)
                    .anyMatch(update -> update.getNewId().equals(revision.getHeadId())))
            .findFirst()
            .orElse(Reviews.getSourceRef(review));
    return traceBranch(ref, searchHistory(ref, revision.getHeadId(), revision.getCreated()));
  }

  private Branch traceBranch(String ref, long version) {
    return new Branches(view.project().tables()).traceBranch(ref, version, this::listNewRefs);
  }

  /** Format 4 recorded a rename only in the events of the reviews that it moved. */
  private List<String> listNewRefs(RefHistoryEntry deletion) {
    List<ReviewEvent> events =
        view.streamEvents(review.getNumber())
            .filter(event ->
                event.getKind() == ReviewEvent.Kind.BRANCH_RENAMED
                    || event.getKind() == ReviewEvent.Kind.RETARGETED)
            .toList();
    boolean renamed =
        events.stream()
            .filter(event -> event.getKind() == ReviewEvent.Kind.BRANCH_RENAMED)
            .map(ReviewEvent::getStamp)
            .anyMatch(stamp ->
                stamp.getSite().equals(deletion.getSite())
                    && stamp.getSequence() == deletion.getSequence());
    return renamed
        ? Stream.concat(
                events.stream().map(ReviewEvent::getDetail),
                Stream.of(review.getTargetBranch(), review.getSourceBranch()))
            .map(branch -> RefNames.BRANCH_PREFIX + branch)
            .toList()
        : List.of();
  }

  /** Returns the version of {@code ref} that best matches {@code tipId} at {@code stamp}, or 0. */
  private long searchHistory(String ref, String tipId, WriteStamp stamp) {
    Predicate<RefHistoryEntry> hasTip = update -> update.getNewId().equals(tipId);
    Predicate<RefHistoryEntry> isEarlier = update -> SourceHistory.precedesStamp(update, stamp);
    return Stream.of(hasTip.and(isEarlier), hasTip, isEarlier)
        .flatMap(filter ->
            view.project().refs().streamHistoryBackward(ref).filter(filter).findFirst().stream())
        .findFirst()
        .map(RefHistoryEntry::getVersion)
        .orElse(0L);
  }
}
