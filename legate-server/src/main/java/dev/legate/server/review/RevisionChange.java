package dev.legate.server.review;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;

/**
 * The change from the merge of {@code bases} to {@code head}. Several bases stand for Git's virtual
 * merge base, which is never stored because it follows from them.
 *
 * @param bases newest first; empty for unrelated histories
 */
public record RevisionChange(List<ObjectId> bases, ObjectId head) {
  private static final String SEPARATOR = "+";

  /** Parses the form in which revisions, votes and comments store a base. */
  static RevisionChange parse(String baseId, String headId) {
    return new RevisionChange(
        splitBaseId(baseId).stream().map(ObjectId::fromString).toList(),
        ObjectId.fromString(headId));
  }

  /** Returns the change from the first parent of {@code commit}. */
  public static RevisionChange ofCommit(RevCommit commit) {
    return new RevisionChange(
        commit.getParentCount() == 0 ? List.of() : List.of(commit.getParent(0).copy()),
        commit.copy());
  }

  public static List<String> splitBaseId(String baseId) {
    return Splitter.on(SEPARATOR).omitEmptyStrings().splitToList(baseId);
  }

  public String formatBaseId() {
    return bases.stream().map(ObjectId::name).collect(Collectors.joining(SEPARATOR));
  }
}
