package dev.legate.server.web.review;

import dev.legate.core.proto.ReviewEvent;
import dev.legate.server.web.page.Formats;

/** An event as a sentence that follows the actor's name: the mark's text, then {@code subject}. */
public record EventView(ReviewEvent event, Mark mark, String subject) implements TimelineItem {
  @Override
  public String regionId() {
    return "";
  }

  @Override
  public long computeWeight() {
    return MARKUP_WEIGHT / 2L + subject.length();
  }

  public String getActorName() {
    return isCanceledByServer(event) || event.getActor().getLogin().isEmpty()
        ? "Legate"
        : event.getActor().getLogin();
  }

  /** The server cancels a request on behalf of its user, and only the server gives a reason. */
  private static boolean isCanceledByServer(ReviewEvent event) {
    return event.getKind() == ReviewEvent.Kind.AUTO_MERGE_CANCELED && !event.getDetail().isEmpty();
  }

  static EventView of(ReviewEvent event) {
    Mark mark =
        switch (event.getKind()) {
          case OPENED -> new Mark("review", "success", "opened this review");
          case REVISION_ADDED ->
              new Mark("commit", "info", "added revision " + event.getRevision());
          case RENAMED -> new Mark("edit", "neutral", "changed the title from");
          case DESCRIPTION_EDITED -> new Mark("edit", "neutral", "edited the description");
          case RETARGETED -> new Mark("branch", "neutral", "changed the target from");
          case MARKED_DRAFT -> new Mark("edit", "neutral", "marked this as a draft");
          case MARKED_READY -> new Mark("review", "success", "marked this as ready");
          case CLOSED -> new Mark("cross", "danger", "closed this review");
          case REOPENED -> new Mark("review", "success", "reopened this review");
          case MERGED -> new Mark("merge", "accent", "merged this as");
          case REVIEWER_ADDED -> new Mark("user", "neutral", "requested a review from");
          case REVIEWER_REMOVED -> new Mark("user", "neutral", "removed the reviewer");
          case VOTE_DISMISSED -> new Mark("cross", "neutral", "dismissed the vote of");
          case LABEL_ADDED -> new Mark("tag", "neutral", "added the label");
          case LABEL_REMOVED -> new Mark("tag", "neutral", "removed the label");
          case AUTO_MERGE_ENABLED ->
              new Mark(
                  "clock",
                  "info",
                  "asked to merge revision " + event.getRevision() + " when ready");
          case AUTO_MERGE_CANCELED ->
              isCanceledByServer(event)
                  ? new Mark(
                      "cross",
                      "danger",
                      "canceled the request of %s to merge when ready:"
                          .formatted(event.getActor().getLogin()))
                  : new Mark("cross", "neutral", "canceled merge when ready");
          case REVISION_PURGED -> new Mark("branch", "neutral", "purged revision");
          case BRANCH_RENAMED -> new Mark("branch", "neutral", "renamed the branch");
          case SOURCE_DELETED -> new Mark("branch", "neutral", "deleted the branch");
          case RESCUED -> new Mark("warning", "warning", "has rescued work:");
          case STATUS_MISSED ->
              new Mark(
                  "warning",
                  "danger",
                  "found that the merge missed a failure at %s of the required status"
                      .formatted(event.getStamp().getSite()));
          case UNRECOGNIZED -> new Mark("edit", "neutral", "updated this review");
        };
    boolean merged = event.getKind() == ReviewEvent.Kind.MERGED;
    return new EventView(
        event, mark, merged ? Formats.abbreviateId(event.getDetail()) : event.getDetail());
  }
}
