package dev.legate.server.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.legate.core.proto.Attention;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewActivity;
import dev.legate.core.proto.Vote;
import dev.legate.server.search.proto.ShardMatch;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A review that a search found. {@code attention} lists the users whose turn it is, and {@code
 * votes} the votes that count.
 */
public record ReviewHit(
    Project project,
    Review review,
    ReviewActivity activity,
    List<Attention> attention,
    List<Vote> votes) {
  static ReviewHit decode(Project project, ShardMatch match) {
    try {
      List<Attention> attention = new ArrayList<>();
      for (ByteString entry : match.getAttentionList()) {
        attention.add(Attention.parseFrom(entry));
      }
      Review review = Review.parseFrom(match.getReview());
      return new ReviewHit(
          project,
          review,
          ReviewActivity.parseFrom(match.getActivity()),
          attention,
          review.getVotesList().stream()
              .filter(vote -> match.getVoterIdsList().contains(vote.getUser().getId()))
              .toList());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
