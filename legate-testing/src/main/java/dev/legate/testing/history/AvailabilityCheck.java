package dev.legate.testing.history;

import dev.legate.testing.history.Action.Comment;
import dev.legate.testing.history.Action.CreateBranch;
import dev.legate.testing.history.Action.OpenReview;
import dev.legate.testing.history.Action.Push;
import dev.legate.testing.history.Action.PushRevision;
import dev.legate.testing.history.Action.RepeatUpload;
import dev.legate.testing.history.Action.ReportStatus;
import dev.legate.testing.history.Action.Vote;
import java.util.regex.Pattern;

/** A write that its site owns needs neither the link nor any one node of three. */
final class AvailabilityCheck extends Check {
  private static final Pattern NEEDS_LINK = Pattern.compile("disconnected|no review numbers");
  private static final Pattern NEEDS_NODE =
      Pattern.compile(
          "majority|available|overloaded|catching up|does not hold|timed out|try again shortly|cannot store|nearly full");

  private final LeaseMoves moves;

  AvailabilityCheck(History history) {
    super(history);
    moves = new LeaseMoves(history);
  }

  @Override
  void run() {
    history.operations().stream()
        .filter(operation -> !operation.wasAcknowledged() && isLocalWrite(operation))
        .filter(operation -> !history.mayBeRelayed(operation))
        .forEach(this::checkFailure);
  }

  private void checkFailure(Operation<?> write) {
    // A rejoining site has no copy to write to.
    if (NEEDS_LINK.matcher(write.error()).find()
        && !(write.error().contains("is rejoining") && overlapsRejoin(write))) {
      report(Promise.AUTONOMY, "A local write failed for lack of the link", write);
    } else if (write.outcome() != Outcome.REFUSED || NEEDS_NODE.matcher(write.error()).find()) {
      history.faults().stream()
          .filter(fault -> fault.servingNodes().contains(write.endpoint()) && fault.overlaps(write))
          .findFirst()
          .ifPresent(fault ->
              report(
                  Promise.AVAILABILITY,
                  "A local write to a healthy node failed during " + fault.kind(),
                  write,
                  fault));
    }
  }

  private boolean overlapsRejoin(Operation<?> write) {
    return history.listRejoins(write.site()).stream().anyMatch(fault -> fault.overlaps(write));
  }

  private boolean isLocalWrite(Operation<?> operation) {
    return switch (operation.action()) {
      case OpenReview _, RepeatUpload _, Comment _, ReportStatus _ -> true;
      // While connected, the answer to a veto waits for the target's owner.
      case Vote vote -> !vote.veto() || operation.wasRefused();
      // A merge may borrow the review, but never its source branch.
      case PushRevision push -> push.toSourceBranch();
      case Push push ->
          push.changes().stream()
              .allMatch(change -> isOwnedBySite(change.ref(), operation.site(), operation));
      case CreateBranch creation ->
          hasOwnScope(operation) && !mayKnowCompetitor(creation, operation);
      default -> false;
    };
  }

  private boolean isOwnedBySite(String ref, String site, Operation<?> write) {
    return LeaseMoves.covers("refs/heads/" + site, ref)
        && moves.streamUnrefusedMoves(write.project(), ref).allMatch(write::endedBefore);
  }

  private boolean hasOwnScope(Operation<?> write) {
    return moves
        .streamUnrefusedMoves(write.project(), "refs/heads/" + write.site())
        .noneMatch(move -> LeaseMoves.covers(move.action().scope(), "refs/heads/" + write.site()));
  }

  /** A name that exists is for its owner to refuse. */
  private boolean mayKnowCompetitor(CreateBranch creation, Operation<?> write) {
    return history.selectAll(CreateBranch.class).stream()
        .anyMatch(other ->
            !other.equals(write)
                && other.project().equals(write.project())
                && LeaseMoves.overlaps(other.action().ref(), creation.ref())
                && !other.wasRefused()
                && !write.endedBefore(other));
  }
}
