package dev.legate.server.browse;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.revwalk.RevCommit;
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
    // Old imported histories contain commits whose author line is missing.
    static Signature from(@Nullable PersonIdent ident) {
      return ident == null
          ? new Signature("", "", Instant.EPOCH)
          : new Signature(ident.getName(), ident.getEmailAddress(), ident.getWhenAsInstant());
    }
  }

  /** Copies {@code commit}, whose body must be parsed. */
  public static CommitInfo from(RevCommit commit) {
    return new CommitInfo(
        commit.copy(),
        commit.getTree().copy(),
        Arrays.stream(commit.getParents()).map(RevCommit::copy).toList(),
        Signature.from(commit.getAuthorIdent()),
        Signature.from(commit.getCommitterIdent()),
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
