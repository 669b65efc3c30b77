package dev.legate.server.browse;

import com.google.common.collect.Range;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.util.RawParseUtils;
import org.jspecify.annotations.Nullable;

/** A parsed commit that holds no reference to a walk. */
public record CommitInfo(
    ObjectId id,
    ObjectId treeId,
    List<ObjectId> parentIds,
    Signature author,
    Signature committer,
    String message) {

  /** An author or committer line. */
  public record Signature(String name, String email, Instant time) {
    private static final Signature MISSING = new Signature("", "", Instant.EPOCH);

    /** The times that RFC 3339, and so every client, can represent. */
    private static final Range<Instant> VALID_TIMES =
        Range.closed(Instant.EPOCH, Instant.parse("9999-12-31T23:59:59Z"));

    /**
     * Parses the line of a commit or a tag whose name starts at {@code nameIndex}, which is
     * negative if the line is missing. As in Git, a time out of range becomes the epoch.
     */
    public static Signature parse(byte[] object, int nameIndex) {
      PersonIdent ident = nameIndex < 0 ? null : parseIdent(object, nameIndex);
      if (ident == null) {
        return MISSING;
      }
      Instant time = ident.getWhenAsInstant();
      return new Signature(
          ident.getName(),
          ident.getEmailAddress(),
          VALID_TIMES.contains(time) ? time : Instant.EPOCH);
    }

    private static @Nullable PersonIdent parseIdent(byte[] object, int nameIndex) {
      try {
        return RawParseUtils.parsePersonIdent(object, nameIndex);
      } catch (DateTimeException _) {
        int emailEndIndex =
            RawParseUtils.next(object, RawParseUtils.next(object, nameIndex, '<'), '>');
        return RawParseUtils.parsePersonIdent(Arrays.copyOf(object, emailEndIndex), nameIndex);
      }
    }
  }

  /** Copies {@code commit}, whose body must be parsed. */
  public static CommitInfo from(RevCommit commit) {
    byte[] raw = commit.getRawBuffer();
    return new CommitInfo(
        commit.copy(),
        commit.getTree().copy(),
        Arrays.stream(commit.getParents()).map(RevCommit::copy).toList(),
        Signature.parse(raw, RawParseUtils.author(raw, 0)),
        Signature.parse(raw, RawParseUtils.committer(raw, 0)),
        commit.getFullMessage());
  }

  /** Returns the first line of the message. */
  public String subject() {
    return message.lines().findFirst().orElse("");
  }

  /** Returns the message without its first line. */
  public String body() {
    return message.substring(subject().length()).strip();
  }

  public @Nullable ObjectId firstParentId() {
    return parentIds.isEmpty() ? null : parentIds.getFirst();
  }
}
