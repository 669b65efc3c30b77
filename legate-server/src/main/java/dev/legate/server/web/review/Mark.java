package dev.legate.server.web.review;

import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Verdict;

/** How a state is displayed: the name of an icon, a CSS tone class and a text. */
public record Mark(String icon, String tone, String text) {
  public static Mark of(Review review) {
    return switch (review.getState()) {
      case OPEN ->
          review.getDraft()
              ? new Mark("edit", "neutral", "Draft")
              : new Mark("review", "success", "Open");
      case MERGED -> new Mark("merge", "accent", "Merged");
      case CLOSED, UNRECOGNIZED -> new Mark("cross", "danger", "Closed");
    };
  }

  public static Mark of(Verdict verdict) {
    return switch (verdict) {
      case APPROVE -> new Mark("check", "success", "approved");
      case REQUEST_CHANGES -> new Mark("cross", "danger", "requested changes to");
      case NO_VERDICT, UNRECOGNIZED -> new Mark("comment", "neutral", "reviewed");
    };
  }

  public static Mark of(CommitStatus status) {
    return switch (status.getState()) {
      case SUCCESS -> new Mark("check", "success", "passed");
      case FAILURE -> new Mark("cross", "danger", "failed");
      case ERROR -> new Mark("warning", "danger", "error");
      case PENDING, UNRECOGNIZED -> new Mark("clock", "warning", "running");
    };
  }
}
