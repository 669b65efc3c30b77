package dev.legate.server.transfer;

import com.google.common.base.CharMatcher;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.ReviewLimits;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;

/** Checks and converts the users, times and names in one request's {@link SourceReview}s. */
final class SourceValues {
  /** Orders what happened within one second, which is the resolution of both hosts. */
  enum Rank {
    REVISION(0),
    COMMENT(1),
    EVENT(2);

    private final int offset;

    Rank(int offset) {
      this.offset = offset;
    }
  }

  private static final Duration MAX_CLOCK_SKEW = Duration.ofDays(1);

  private final CatalogView catalog;
  private final Instant now;
  private final Map<SourceReview.User, ReviewUser> users = new HashMap<>();

  SourceValues(CatalogView catalog, Instant now) {
    this.catalog = catalog;
    this.now = now;
  }

  static RefusedException createRefusal(String message) {
    return new RefusedException(Code.INVALID, message);
  }

  /** Replaces control characters, which other hosts accept, and refuses a long {@code text}. */
  static String toLine(String field, String text, int maxLength) {
    String line = CharMatcher.javaIsoControl().replaceFrom(text, ' ').strip();
    ReviewLimits.checkLine(field, line, maxLength);
    return line;
  }

  /** Returns {@code id} in lower case. It may be empty. */
  static String toCommitId(String field, String id) {
    if (!id.isEmpty() && !ObjectId.isId(id)) {
      throw createRefusal("%s is not an object ID of 40 digits".formatted(field));
    }
    return id.isEmpty() ? "" : ObjectId.fromString(id).name();
  }

  static int checkRevision(SourceReview review, int revision) {
    if (revision < 1 || revision > review.revisions().size()) {
      throw createRefusal(
          "revision=%d is not between 1 and %d".formatted(revision, review.revisions().size()));
    }
    return revision;
  }

  static Verdict toVerdict(int score) {
    return score == 0 ? Verdict.NO_VERDICT : score > 0 ? Verdict.APPROVE : Verdict.REQUEST_CHANGES;
  }

  WriteStamp toStamp(Instant time, Rank rank) {
    if (time.isBefore(Instant.EPOCH) || time.isAfter(now.plus(MAX_CLOCK_SKEW))) {
      throw createRefusal("the time %s is before 1970 or in the future".formatted(time));
    }
    return WriteStamp.newBuilder()
        .setTimeMillis(time.toEpochMilli())
        .setLogicalTime(time.toEpochMilli() * 1000 + rank.offset)
        .build();
  }

  ReviewUser toUser(SourceReview.User user) {
    return users.computeIfAbsent(user, this::resolveUser);
  }

  private ReviewUser resolveUser(SourceReview.User user) {
    Optional<Account> account =
        user.login().isEmpty()
            ? Optional.of(user.email())
                .filter(email -> !email.isEmpty())
                .flatMap(catalog::findUserByEmail)
            : Optional.of(catalog.requireUser(user.login()));
    if (account.isPresent()) {
      return ReviewUser.newBuilder()
          .setId(account.get().getId())
          .setLogin(account.get().getLogin())
          .build();
    }
    String name = toLine("name of a user", user.name(), ReviewLimits.MAX_NAME_LENGTH);
    // The local account with that login may be somebody else's.
    return ReviewUser.newBuilder()
        .setLogin(
            name.isEmpty()
                ? "unknown user"
                : catalog.findAccount(name).isPresent() ? name + " (old host)" : name)
        .build();
  }
}
