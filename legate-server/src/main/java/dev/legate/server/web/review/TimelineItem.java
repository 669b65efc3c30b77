package dev.legate.server.web.review;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.StampOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** An entry of a review's conversation. */
public sealed interface TimelineItem permits TimelineItem.Message, EventView, ThreadView {
  /** The characters of HTML around the text of a comment or a thread. */
  int MARKUP_WEIGHT = 2000;

  /** Returns the ID of the region that this item's forms refresh, or "" if it has no forms. */
  String regionId();

  /** Estimates the characters of HTML that this item adds to a page, without loading its text. */
  long computeWeight();

  /** The header of a general comment, or of the summary of a batch with its vote. */
  record Message(Comment comment) implements TimelineItem {
    @Override
    public String regionId() {
      return "region-" + comment.getId();
    }

    @Override
    public long computeWeight() {
      return MARKUP_WEIGHT + (long) comment.getBodyLength();
    }
  }

  /** Returns the conversation in the order that all sites share, with draft threads at its end. */
  static List<TimelineItem> mergeItems(
      List<ReviewEvent> events, List<Comment> comments, List<ThreadView> threads) {
    ListMultimap<WriteStamp, TimelineItem> published =
        MultimapBuilder.treeKeys(StampOrder.ASCENDING).arrayListValues().build();
    List<TimelineItem> drafts = new ArrayList<>();
    events.forEach(event -> published.put(event.getStamp(), EventView.of(event)));
    comments.stream()
        .filter(comment -> comment.getKind() != Comment.Kind.INLINE)
        .forEach(comment -> published.put(comment.getCreated(), new Message(comment)));
    for (ThreadView thread : threads) {
      if (thread.comments().isEmpty()) {
        drafts.add(thread);
      } else {
        published.put(thread.comments().getFirst().getCreated(), thread);
      }
    }
    return Stream.concat(published.values().stream(), drafts.stream()).toList();
  }
}
