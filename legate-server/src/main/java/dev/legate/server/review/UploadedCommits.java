package dev.legate.server.review;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.UploadedCommit;
import dev.legate.core.review.ReviewLimits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.FooterLine;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/** Reads the commits that a push submits for review. */
final class UploadedCommits {
  private static final String CHANGE_ID_KEY = "Change-Id";
  private static final Pattern CHANGE_ID = Pattern.compile("[\\w-]{1,128}");
  private static final Pattern CHANGE_ID_LINE = Pattern.compile("(?im)^Change-Id:.*\\R?");

  /** Git puts trailers above this line, and keeps what follows if no editor was used. */
  private static final Pattern SCISSORS_LINE = Pattern.compile("(?m)^. -{24} >8 -{24}$");

  private static final Pattern PARAGRAPH_BREAK = Pattern.compile("\\n[ \\t\\r]*\\n");

  private UploadedCommits() {}

  /** Describes the tip of a branch, whose message gives a new review its title. */
  static UploadedCommit readTip(ObjectReader reader, ObjectId tipId) throws IOException {
    try (RevWalk walk = new RevWalk(reader)) {
      return describeCommit(parseTip(walk, tipId)).build();
    }
  }

  /**
   * Returns the first-parent chain of commits that the target lacks, oldest first, if the tip has a
   * Change-Id, and otherwise only the tip.
   */
  static List<UploadedCommit> readStack(ObjectReader reader, ObjectId tipId, ObjectId targetId)
      throws IOException {
    try (RevWalk walk = new RevWalk(reader)) {
      walk.setRetainBody(false);
      RevCommit tip = parseTip(walk, tipId);
      walk.parseBody(tip);
      String changeId = findChangeId(tip);
      boolean childOfTarget = tip.getParentCount() > 0 && tip.getParent(0).equals(targetId);
      if (!childOfTarget && walk.isMergedInto(tip, walk.parseCommit(targetId))) {
        throw new RefusedException(
            Code.INVALID, "no new commits: the target already contains " + tip.name());
      }
      if (childOfTarget || changeId.isEmpty()) {
        walk.parseBody(tip);
        return List.of(describeCommit(tip).setChangeId(changeId).build());
      }
      return describeStack(walk, listNewFirstParents(walk, tip, walk.parseCommit(targetId)));
    }
  }

  private static List<RevCommit> listNewFirstParents(RevWalk walk, RevCommit tip, RevCommit target)
      throws IOException {
    Set<RevCommit> newCommits = Set.copyOf(NewCommits.listCommits(walk, tip, List.of(target)));
    List<RevCommit> chain = new ArrayList<>(List.of(tip));
    while (chain.getLast().getParentCount() > 0
        && newCommits.contains(chain.getLast().getParent(0))) {
      chain.add(chain.getLast().getParent(0));
    }
    ReviewLimits.checkCount(
        "commits in one stack of reviews", chain.size(), ReviewLimits.MAX_STACK_SIZE);
    return chain.reversed();
  }

  private static List<UploadedCommit> describeStack(RevWalk walk, List<RevCommit> chain)
      throws IOException {
    Map<String, UploadedCommit> byChangeId = new LinkedHashMap<>();
    for (RevCommit commit : chain) {
      walk.parseBody(commit);
      String changeId = findChangeId(commit);
      if (changeId.isEmpty()) {
        throw refuseCommit(
            commit,
            "has no Change-Id, but a later commit has one; install the hook from %s and reword it"
                .formatted(CommitMessageHook.HTTP_PATH));
      }
      UploadedCommit earlier =
          byChangeId.put(changeId, describeCommit(commit).setChangeId(changeId).build());
      commit.disposeBody();
      if (earlier != null) {
        throw refuseCommit(
            commit,
            "has the same Change-Id as %s; squash them or replace one ID"
                .formatted(earlier.getId()));
      }
    }
    return List.copyOf(byChangeId.values());
  }

  private static RevCommit parseTip(RevWalk walk, ObjectId id) throws IOException {
    if (walk.parseAny(id) instanceof RevCommit commit) {
      return commit;
    }
    throw new RefusedException(
        Code.INVALID, "only a commit can be reviewed, and %s is not one".formatted(id.name()));
  }

  private static String findChangeId(RevCommit commit) {
    List<String> footers = commit.getFooterLines(CHANGE_ID_KEY);
    if (footers.isEmpty()) {
      String message = removeTrailingComments(SCISSORS_LINE.split(commit.getFullMessage(), 2)[0]);
      footers = FooterLine.getValues(FooterLine.fromMessage(message), CHANGE_ID_KEY);
    }
    List<String> values = footers.stream().map(String::strip).distinct().toList();
    if (values.isEmpty()) {
      return "";
    }
    if (values.size() > 1) {
      throw refuseCommit(commit, "has %d Change-Id lines; keep one".formatted(values.size()));
    }
    if (!CHANGE_ID.matcher(values.getFirst()).matches()) {
      throw refuseCommit(
          commit, "has a Change-Id that is not one word of at most 128 letters and digits");
    }
    return values.getFirst();
  }

  /** Git puts trailers above final comment lines and a list of conflicts, which it can keep. */
  private static String removeTrailingComments(String message) {
    int end = message.length();
    for (int lineEnd = end; lineEnd > 0; ) {
      int lineStart = message.lastIndexOf('\n', lineEnd - 2) + 1;
      String line = message.substring(lineStart, lineEnd);
      if (line.startsWith("#") || line.equals("Conflicts:\n")) {
        end = lineStart;
      } else if (!line.isBlank() && !line.startsWith("\t")) {
        break;
      }
      lineEnd = lineStart;
    }
    return message.substring(0, end);
  }

  private static UploadedCommit.Builder describeCommit(RevCommit commit) {
    List<String> paragraphs =
        Splitter.on(PARAGRAPH_BREAK).limit(2).splitToList(commit.getFullMessage().strip());
    String subject = CharMatcher.javaIsoControl().collapseFrom(paragraphs.getFirst(), ' ').strip();
    String body =
        paragraphs.size() == 1
            ? ""
            : CHANGE_ID_LINE.matcher(paragraphs.getLast()).replaceAll("").strip();
    return UploadedCommit.newBuilder()
        .setId(commit.name())
        .setParentId(commit.getParentCount() == 0 ? "" : commit.getParent(0).name())
        .setSubject(
            subject.isEmpty()
                ? commit.name()
                : Ascii.truncate(subject, ReviewLimits.MAX_TITLE_LENGTH, "…"))
        .setBody(Ascii.truncate(body, ReviewLimits.MAX_BODY_LENGTH, "…"));
  }

  private static RefusedException refuseCommit(RevCommit commit, String problem) {
    return new RefusedException(Code.INVALID, "commit %s %s".formatted(commit.name(), problem));
  }
}
