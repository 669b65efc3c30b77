package dev.legate.core.review;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import dev.legate.core.CommandContext;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEvent;
import java.util.List;

/**
 * Flags a merge that another site made without a failing status from this site. The site of the
 * status decides when it applies the merge, because only it knows whether a later run succeeded.
 */
public final class MissedStatuses {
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
      Review review = change.getReview().getUpdate().getReview();
      ImmutableSet<String> pusherLogins =
          ImmutableSet.of(
              review.getAuthor().getLogin(), review.getCurrentRevision().getUploader().getLogin());
      for (CommitStatus status :
          RequiredStatuses.listCounted(new ReviewView(context.view()), review, pusherLogins)) {
        if (status.getCreated().getSite().equals(context.site())
            && RequiredStatuses.isFailing(status)) {
          ReviewEvents.emit(context, review, ReviewEvent.Kind.STATUS_MISSED, status.getContext());
        }
      }
    }
  }
}
