package dev.legate.core.review;

import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewEvent.Kind;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One branch, from a version of its ref until its deletion or the present, through renames and
 * restorations. A name does not identify a branch, because names are reused.
 */
public final class BranchLifetime {
  /** The events at which a review is bound to the branch that then has its source's name. */
  private static final Set<Kind> SOURCE_EVENT_KINDS =
      Set.of(Kind.OPENED, Kind.REVISION_ADDED, Kind.REOPENED, Kind.BRANCH_RENAMED);

  private record RefVersion(String ref, long version) {}

  /**
   * Consecutive updates of one ref, of which only {@code last} can be a deletion.
   *
   * @param restored whether the branch was deleted and restored before this span
   */
  private record Span(String ref, long firstVersion, RefHistoryEntry last, boolean restored) {}

  private final ReviewView view;
  private final RefView refs;
  private final List<Span> spans = new ArrayList<>();

  /** Whether {@link RefState#getRecreationVersion} may omit a recreation of the review's target. */
  private final boolean hasUnmarkedRecreation;

  private BranchLifetime(ReviewView view, boolean hasUnmarkedRecreation) {
    this.hasUnmarkedRecreation = hasUnmarkedRecreation;
    this.view = view;
    this.refs = view.project().refs();
  }

  /** Returns the branch against which {@code revision} of {@code review} was made. */
  public static BranchLifetime ofTarget(ReviewView view, Review review, Revision revision) {
    String ref = RefNames.BRANCH_PREFIX + revision.getTargetBranch();
    BranchLifetime lifetime =
        new BranchLifetime(view, hasUnmarkedRecreation(view, review, revision));
    long version = revision.getTargetVersion();
    return lifetime.traceBranch(
        review, ref, version > 0 ? version : lifetime.inferVersion(review, ref, revision));
  }

  static BranchLifetime ofTarget(ReviewView view, Review review) {
    RefState target = view.project().refs().getState(Reviews.getTargetRef(review));
    return !target.getObjectId().isEmpty() && !isTargetRecreated(view, review)
        ? new BranchLifetime(view, /* hasUnmarkedRecreation= */ false)
            .traceBranch(review, target.getName(), target.getVersion())
        : ofTarget(view, review, review.getCurrentRevision());
  }

  /** Returns the target of {@code merged}, from the merge on. */
  static BranchLifetime ofMergeTarget(ReviewView view, Review merged) {
    String ref = Reviews.getTargetRef(merged);
    long version =
        searchHistory(view.project().refs(), ref, merged.getMergeCommitId(), merged.getClosed());
    return new BranchLifetime(view, /* hasUnmarkedRecreation= */ false)
        .traceBranch(merged, ref, version);
  }

  /** Returns whether the name of {@code review}'s target now belongs to another branch. */
  static boolean isTargetReplaced(ReviewView view, Review review) {
    return view.project().refs().find(Reviews.getTargetRef(review)).isPresent()
        && isTargetRecreated(view, review)
        && !ofTarget(view, review).findName().equals(Optional.of(review.getTargetBranch()));
  }

  /** Returns false if the name of {@code review}'s target cannot have passed to another branch. */
  static boolean isTargetRecreated(ReviewView view, Review review) {
    return view.project().refs().getState(Reviews.getTargetRef(review)).getRecreationVersion() > 0
        || hasUnmarkedRecreation(view, review, review.getCurrentRevision());
  }

  /** Format 4 did not mark a recreated ref, so its revisions need the target's later updates. */
  private static boolean hasUnmarkedRecreation(ReviewView view, Review review, Revision revision) {
    return revision.getTargetVersion() == 0
        && view.project()
            .refs()
            .streamHistoryBackward(Reviews.getTargetRef(review))
            .takeWhile(update ->
                !update.getNewId().equals(revision.getTargetTipId())
                    || !precedesStamp(update, revision.getCreated()))
            .anyMatch(BranchLifetime::isRecreation);
  }

  /** Returns the branch's current name, or empty if it is deleted. */
  Optional<String> findName() {
    return spans.isEmpty() || isDeletion(spans.getLast().last())
        ? Optional.empty()
        : Optional.of(RefNames.shortenBranch(spans.getLast().ref()));
  }

  /** Returns the latest review that merged the branch's last tip. */
  Optional<Review> findLastMerge() {
    return spans.isEmpty()
        ? Optional.empty()
        : streamMergedByHead(view, getTipId(spans.getLast().last()))
            .filter(this::isSourceOf)
            .max(Comparator.comparing(Review::getClosed, StampOrder.ASCENDING));
  }

  static Stream<Review> streamMergedByHead(ReviewView view, String headId) {
    return view.listByHead(headId).stream()
        .filter(review ->
            review.getState() == Review.State.MERGED && Reviews.getHeadId(review).equals(headId));
  }

  /** Returns the branch's last update under the name {@code ref}. */
  Optional<RefHistoryEntry> findLastUpdate(String ref) {
    return spans.reversed().stream()
        .filter(span -> span.ref().equals(ref))
        .map(Span::last)
        .findFirst();
  }

  public boolean isSameBranch(BranchLifetime other) {
    return !spans.isEmpty()
        && other.findLastUpdate(spans.getLast().ref()).equals(Optional.of(spans.getLast().last()));
  }

  /**
   * Returns whether this branch is {@code other}, or a chain of reviews merged it into that.
   *
   * @param tipId a tip of this branch that the chain must include, since a force push can drop it
   * @param containsCommit tests whether a review has merged a commit, or an edit of it
   */
  public boolean reachesBranch(
      BranchLifetime other, String tipId, BiPredicate<Review, String> containsCommit) {
    return reachesBranch(other, tipId, containsCommit, new HashSet<>());
  }

  private boolean reachesBranch(
      BranchLifetime other,
      String tipId,
      BiPredicate<Review, String> containsCommit,
      Set<Integer> visitedNumbers) {
    if (isSameBranch(other)) {
      return true;
    }
    for (String ref : spans.stream().map(Span::ref).distinct().toList()) {
      for (Review merged : view.listMergedBySource(RefNames.shortenBranch(ref))) {
        if (visitedNumbers.size() < ReviewLimits.MAX_STACK_SIZE
            && isSourceOf(merged)
            && containsCommit.test(merged, tipId)
            && visitedNumbers.add(merged.getNumber())
            && ofMergeTarget(view, merged)
                .reachesBranch(other, merged.getMergeCommitId(), containsCommit, visitedNumbers)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns whether {@code review} is of this branch, with a head that was its tip in this period.
   * An unrelated branch from the same commit looks like a restoration, so the review must be older,
   * or its head must be the tip that was deleted.
   */
  boolean isSourceOf(Review review) {
    String headId = Reviews.getHeadId(review);
    List<Span> sourceSpans =
        spans.stream().filter(span -> span.ref().equals(Reviews.getSourceRef(review))).toList();
    Span lastOriginal = spans.stream().filter(span -> !span.restored()).toList().getLast();
    boolean hasOriginalTip = getTipId(lastOriginal.last()).equals(headId);
    return sourceSpans.stream().anyMatch(span -> hasTip(span, headId))
        && sourceSpans.stream()
            .filter(span -> hasOriginalTip || !span.restored())
            .anyMatch(span -> hasEventInSpan(review, SOURCE_EVENT_KINDS, span));
  }

  private boolean hasTip(Span span, String commitId) {
    return refs.streamHistory(span.ref(), span.firstVersion())
        .takeWhile(update -> update.getVersion() <= span.last().getVersion())
        .anyMatch(update -> getTipId(update).equals(commitId));
  }

  private boolean hasEventInSpan(Review review, Set<Kind> kinds, Span span) {
    Optional<RefHistoryEntry> recreation =
        refs.streamHistoryBackward(span.ref())
            .dropWhile(update -> update.getVersion() > span.firstVersion())
            .filter(BranchLifetime::isRecreation)
            .findFirst();
    boolean isLatest = span.last().getVersion() == refs.getState(span.ref()).getVersion();
    return view.streamEvents(review.getNumber())
        .filter(event -> kinds.contains(event.getKind()))
        .map(ReviewEvent::getStamp)
        .anyMatch(stamp ->
            recreation.stream().allMatch(update -> precedesStamp(update, stamp))
                && (isLatest || !precedesStamp(span.last(), stamp)));
  }

  private BranchLifetime traceBranch(Review review, String ref, long version) {
    // A review that was rescued from a retired site can name an update that never arrived.
    long firstVersion = Math.min(version, refs.getState(ref).getVersion());
    if (firstVersion > 0) {
      addSpans(review, new RefVersion(ref, firstVersion));
    }
    return this;
  }

  private void addSpans(Review review, RefVersion first) {
    boolean restored = false;
    Optional<RefVersion> next = Optional.of(first);
    while (next.isPresent()) {
      RefVersion start = next.get();
      RefHistoryEntry last = getLastUpdateOfSpan(review, start);
      Span span = new Span(start.ref(), start.version(), last, restored);
      spans.add(span);
      if (!isDeletion(last)) {
        return;
      }
      next = findRenamedRef(review, last);
      if (next.isEmpty()) {
        restored = true;
        next =
            refs.listHistory(start.ref(), last.getVersion() + 1, 1).stream()
                .filter(creation -> creation.getRenamedFrom().isEmpty())
                .filter(creation -> isRestoration(review, span, creation))
                .map(creation -> new RefVersion(start.ref(), creation.getVersion()))
                .findFirst();
      }
    }
  }

  /** A branch is restored at its last tip, or at any commit if its review is then reopened. */
  private boolean isRestoration(Review review, Span deleted, RefHistoryEntry creation) {
    String ref = deleted.ref();
    String tipId = getTipId(deleted.last());
    if (creation.getNewId().equals(tipId)) {
      return true;
    }
    RefHistoryEntry last = getLastUpdateOfSpan(review, new RefVersion(ref, creation.getVersion()));
    Span created = new Span(ref, creation.getVersion(), last, /* restored= */ true);
    return view.listByHead(tipId).stream()
        .filter(parent -> Reviews.getSourceRef(parent).equals(ref))
        .filter(parent -> hasEventInSpan(parent, Set.of(Kind.REOPENED), created))
        .anyMatch(parent -> hasEventInSpan(parent, SOURCE_EVENT_KINDS, deleted));
  }

  private RefHistoryEntry getLastUpdateOfSpan(Review review, RefVersion start) {
    RefState state = refs.getState(start.ref());
    RefHistoryEntry latest = refs.listHistory(start.ref(), state.getVersion(), 1).getFirst();
    return isTargetSince(review, state, start.version())
        ? latest
        : refs.streamHistory(start.ref(), start.version())
            .filter(BranchLifetime::isDeletion)
            .findFirst()
            .orElse(latest);
  }

  /** A rename deletes one name and creates the other in one record. */
  private Optional<RefVersion> findRenamedRef(Review review, RefHistoryEntry deletion) {
    for (String ref : listRenameCandidates(review, deletion)) {
      Optional<RefVersion> creation =
          refs.streamHistoryBackward(ref)
              .filter(update -> update.getOldId().isEmpty())
              .filter(update -> isInRecord(update, deletion.getSite(), deletion.getSequence()))
              .map(update -> new RefVersion(ref, update.getVersion()))
              .findFirst();
      if (creation.isPresent()) {
        return creation;
      }
    }
    return Optional.empty();
  }

  /** Format 4 recorded a rename only in the events of the reviews that it moved. */
  private List<String> listRenameCandidates(Review review, RefHistoryEntry deletion) {
    if (!deletion.getRenamedTo().isEmpty()) {
      return List.of(deletion.getRenamedTo());
    }
    List<ReviewEvent> events =
        view.streamEvents(review.getNumber())
            .filter(event ->
                event.getKind() == Kind.BRANCH_RENAMED || event.getKind() == Kind.RETARGETED)
            .toList();
    boolean renamed =
        events.stream()
            .filter(event -> event.getKind() == Kind.BRANCH_RENAMED)
            .map(ReviewEvent::getStamp)
            .anyMatch(stamp -> isInRecord(deletion, stamp.getSite(), stamp.getSequence()));
    return renamed
        ? Stream.concat(
                events.stream().map(ReviewEvent::getDetail), Stream.of(review.getTargetBranch()))
            .map(branch -> RefNames.BRANCH_PREFIX + branch)
            .toList()
        : List.of();
  }

  /** Saves reading the history of a target that has existed since {@code version}. */
  private boolean isTargetSince(Review review, RefState state, long version) {
    return !hasUnmarkedRecreation
        && state.getName().equals(Reviews.getTargetRef(review))
        && !state.getObjectId().isEmpty()
        && state.getRecreationVersion() <= version;
  }

  /** Returns the target's version for a revision that did not record it. */
  private long inferVersion(Review review, String ref, Revision revision) {
    RefState state = refs.getState(ref);
    return isTargetSince(review, state, 1)
        ? state.getVersion()
        : searchHistory(refs, ref, revision.getTargetTipId(), revision.getCreated());
  }

  /** Returns the version of {@code ref} that best matches {@code tipId} at {@code stamp}, or 0. */
  private static long searchHistory(RefView refs, String ref, String tipId, WriteStamp stamp) {
    Predicate<RefHistoryEntry> hasTip = update -> update.getNewId().equals(tipId);
    Predicate<RefHistoryEntry> isEarlier = update -> precedesStamp(update, stamp);
    return Stream.of(hasTip.and(isEarlier), hasTip, isEarlier)
        .flatMap(filter -> refs.streamHistoryBackward(ref).filter(filter).findFirst().stream())
        .findFirst()
        .map(RefHistoryEntry::getVersion)
        .orElse(0L);
  }

  private static boolean precedesStamp(RefHistoryEntry update, WriteStamp stamp) {
    return update.getSite().equals(stamp.getSite())
        ? update.getSequence() <= stamp.getSequence()
        // A logical time is at least the time, in microseconds, of each record that its site had.
        : update.getTimeMillis() <= stamp.getLogicalTime() / 1000;
  }

  private static boolean isInRecord(RefHistoryEntry update, String site, long sequence) {
    return update.getSite().equals(site) && update.getSequence() == sequence;
  }

  private static boolean isDeletion(RefHistoryEntry update) {
    return update.getNewId().isEmpty();
  }

  private static boolean isRecreation(RefHistoryEntry update) {
    return update.getOldId().isEmpty() && update.getVersion() > 1;
  }

  private static String getTipId(RefHistoryEntry update) {
    return isDeletion(update) ? update.getOldId() : update.getNewId();
  }
}
