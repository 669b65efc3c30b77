package dev.legate.server.review;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.AdvanceHead;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.Revision;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.Reviews;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.diff.DiffService;
import dev.legate.server.web.markdown.Markdown;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.TreeWalk;

/** Commits the suggestions in inline comments as the next revision of their review. */
public final class SuggestionService {
  private final ReviewStore store;
  private final ReviewUsers users;
  private final CommentAnchors anchors;

  public SuggestionService(ReviewStore store, ReviewUsers users, CommentAnchors anchors) {
    this.store = store;
    this.users = users;
    this.anchors = anchors;
  }

  /**
   * Applies the suggestions of {@code commentIds} in one commit and resolves their threads. A
   * review of one commit gets that commit amended instead.
   *
   * @param expectedBodies the comments as the caller read them, by ID, for those that it has read
   * @param seenCommentCounts the size of each comment's thread as the caller read it, by comment
   *     ID; this site's count by default. A thread that has more comments stays open.
   * @param message the commit message; blank selects a default
   */
  @CanIgnoreReturnValue
  public Review applySuggestions(
      ProjectAccess access,
      int number,
      List<Long> commentIds,
      Map<Long, String> expectedBodies,
      Map<Long, Integer> seenCommentCounts,
      String message,
      String requestId) {
    access.require(Permission.WRITE);
    if (commentIds.isEmpty()) {
      throw new RefusedException(Code.INVALID, "comment_ids must name at least one suggestion");
    }
    ReviewLimits.checkCount("suggestions", commentIds.size(), ReviewLimits.MAX_BATCH_COMMENT_COUNT);
    if (!commentIds.containsAll(expectedBodies.keySet())) {
      throw new RefusedException(
          Code.INVALID, "expected_bodies has a key that is not in comment_ids");
    }
    ReviewLimits.checkCommitMessage(message);
    store.read(
        access.projectId(),
        snapshot -> {
          Optional<CommandResult> earlier = snapshot.project().log().findResult(requestId);
          if (earlier.isPresent()) {
            return earlier.get();
          }
          Review review = snapshot.reviews().getReview(number);
          List<Comment> comments =
              commentIds.stream()
                  .distinct()
                  .map(id -> snapshot.reviews().getThreadMember(number, id))
                  .toList();
          comments.forEach(comment -> requireSameSuggestion(comment, expectedBodies));
          try (WritableQuarantine quarantine = snapshot.objects().newQuarantine()) {
            ObjectId commitId =
                createCommit(snapshot, quarantine.inserter(), access, review, comments, message);
            AdvanceHead.Builder advance =
                AdvanceHead.newBuilder()
                    .setOldHeadId(Reviews.getHeadId(review))
                    .setNewHeadId(commitId.name())
                    .addAllAppliedCommentIds(comments.stream().map(Comment::getId).toList())
                    .addAllResolvedThreadIds(comments.stream().map(Comment::getThreadId).toList());
            for (Comment comment : comments) {
              advance.putSeenCommentCounts(
                  comment.getThreadId(),
                  seenCommentCounts.getOrDefault(
                      comment.getId(),
                      snapshot.reviews().countThreadComments(number, comment.getId())));
            }
            Command.Builder command =
                access
                    .newCommand(requestId)
                    .setReview(
                        ReviewCommand.newBuilder().setNumber(number).setAdvanceHead(advance));
            try (ObjectReader reader = quarantine.newReader()) {
              users
                  .createRuleCheck(access.projectId(), access.toActor())
                  .requireRevisionAllowed(snapshot.project(), reader, review, commitId);
              FactsPredictor.addFacts(snapshot.project(), reader, command);
            }
            return store.execute(access, command.setObjects(quarantine.payload(List.of(commitId))));
          }
        });
    return store.readResult(access.projectId(), snapshot -> snapshot.reviews().getReview(number));
  }

  private static void requireSameSuggestion(Comment comment, Map<Long, String> expectedBodies) {
    String expectedBody = expectedBodies.get(comment.getId());
    if (expectedBody != null
        && !Markdown.listSuggestions(expectedBody)
            .equals(Markdown.listSuggestions(comment.getBody()))) {
      throw new RefusedException(
          Code.CONFLICT,
          "the suggestion in comment %d was edited after you read it; read it again"
              .formatted(comment.getId()));
    }
  }

  private ObjectId createCommit(
      ReviewSnapshot snapshot,
      ObjectInserter inserter,
      ProjectAccess access,
      Review review,
      List<Comment> comments,
      String message)
      throws IOException {
    ObjectReader reader = snapshot.reader();
    RevCommit head;
    try (RevWalk walk = new RevWalk(reader)) {
      head = walk.parseCommit(ObjectId.fromString(Reviews.getHeadId(review)));
    }
    TreeEditor tree = new TreeEditor(reader, inserter, head.getTree());
    for (Map.Entry<String, List<LineReplacement>> file :
        planReplacements(snapshot, review, comments).entrySet()) {
      tree.putFile(
          TreeEditor.toRawPath(file.getKey()),
          editFile(
              reader,
              inserter,
              head,
              file.getKey(),
              file.getValue(),
              access.project().getMaxBlobBytes()));
    }
    // Replacing existing files cannot collide with a directory.
    ObjectId treeId = tree.writeTree(_ -> {});
    if (treeId.equals(head.getTree())) {
      throw new RefusedException(Code.INVALID, "the suggestions change nothing");
    }

    PersonIdent committer = users.createIdentity(access.principal().id());
    if (Reviews.isSingleCommit(review)) {
      return inserter.insert(
          Constants.OBJ_COMMIT,
          new RawCommit(head).formatCopy(treeId, List.of(head.getParents()), committer));
    }
    CommitBuilder commit = new CommitBuilder();
    commit.setTreeId(treeId);
    commit.setParentId(head);
    commit.setAuthor(committer);
    commit.setCommitter(committer);
    commit.setMessage(formatMessage(access, review, comments, message));
    return inserter.insert(commit);
  }

  private static TreeEditor.Entry editFile(
      ObjectReader reader,
      ObjectInserter inserter,
      ObjectId commitId,
      String path,
      List<LineReplacement> replacements,
      long maxBytes)
      throws IOException {
    TreeEditor.Entry file = getRegularFile(reader, commitId, path);
    byte[] content = readContent(reader, file);
    if (DiffService.isBinary(content)) {
      throw new RefusedException(Code.INVALID, path + " is a binary file");
    }
    byte[] edited = LineReplacement.applyAll(content, replacements);
    if (maxBytes > 0 && edited.length > maxBytes) {
      throw new RefusedException(
          Code.INVALID,
          "%s would exceed the project's limit of %d bytes".formatted(path, maxBytes));
    }
    return new TreeEditor.Entry(file.mode(), inserter.insert(Constants.OBJ_BLOB, edited));
  }

  private Map<String, List<LineReplacement>> planReplacements(
      ReviewSnapshot snapshot, Review review, List<Comment> comments) throws IOException {
    Map<String, List<LineReplacement>> byPath = new TreeMap<>();
    for (Comment comment : comments) {
      List<List<String>> suggestions = Markdown.listSuggestions(comment.getBody());
      CommentAnchor anchor = comment.getAnchor();
      if (suggestions.size() != 1
          || anchor.getSide() == CommentAnchor.Side.OLD
          || anchor.getLine() == 0) {
        throw new RefusedException(
            Code.INVALID,
            "comment %d must be on lines of the new file and have exactly one suggestion block"
                .formatted(comment.getId()));
      }
      ThreadLocation location =
          anchors.locateAnchor(snapshot, review, anchor, review.getCurrentRevision());
      if (location.outdated()) {
        throw new RefusedException(
            Code.CONFLICT,
            "the suggestion in comment %d is outdated: its lines changed after revision %d"
                .formatted(comment.getId(), anchor.getRevision()));
      }
      var replacement =
          new LineReplacement(location.startLine(), location.line(), suggestions.getFirst());
      requireUnapplied(snapshot, review, comment, location.path(), replacement);
      byPath.computeIfAbsent(location.path(), _ -> new ArrayList<>()).add(replacement);
    }
    return byPath;
  }

  /** A suggestion that keeps its lines, or deletes one of two equal ones, is never outdated. */
  private static void requireUnapplied(
      ReviewSnapshot snapshot,
      Review review,
      Comment comment,
      String path,
      LineReplacement replacement)
      throws IOException {
    ObjectReader reader = snapshot.reader();
    CommentAnchor anchor = comment.getAnchor();
    String originalHeadId =
        snapshot.reviews().getRevision(review, anchor.getRevision()).getHeadId();
    TreeEditor.Entry original =
        getRegularFile(reader, ObjectId.fromString(originalHeadId), anchor.getPath());
    TreeEditor.Entry current =
        getRegularFile(reader, ObjectId.fromString(Reviews.getHeadId(review)), path);
    if (current.id().equals(original.id())) {
      return;
    }
    for (Revision revision : snapshot.reviews().listRevisions(review.getNumber())) {
      if (revision.getAppliedCommentIdsList().contains(comment.getId())) {
        throw new RefusedException(
            Code.CONFLICT,
            "the suggestion in comment %d is already applied, in revision %d"
                .formatted(comment.getId(), revision.getNumber()));
      }
    }
    // The suggestion may have been applied by hand, or by an earlier release.
    if (replacement.isPresentIn(readContent(reader, current))
        && !new LineReplacement(anchor.getStartLine(), anchor.getLine(), replacement.lines())
            .isPresentIn(readContent(reader, original))) {
      throw new RefusedException(
          Code.CONFLICT,
          "the suggestion in comment %d is already applied".formatted(comment.getId()));
    }
    if (snapshot.reviews().isThreadResolved(review.getNumber(), comment.getThreadId())) {
      throw new RefusedException(
          Code.CONFLICT,
          "the suggestion in comment %d may already be applied, because its thread is resolved and %s has changed; reopen the thread to apply it"
              .formatted(comment.getId(), path));
    }
  }

  private static TreeEditor.Entry getRegularFile(
      ObjectReader reader, ObjectId commitId, String path) throws IOException {
    TreeEditor.Entry file;
    try (TreeWalk walk = TreeFiles.findEntry(reader, commitId, path)) {
      file = walk == null ? TreeEditor.Entry.ABSENT : TreeEditor.Entry.read(walk, 0);
    }
    if (!file.isRegularFile()) {
      throw new RefusedException(Code.INVALID, path + " is not a regular file");
    }
    return file;
  }

  private static byte[] readContent(ObjectReader reader, TreeEditor.Entry file) throws IOException {
    return reader.open(file.id()).getCachedBytes(DiffService.MAX_FILE_BYTES);
  }

  private String formatMessage(
      ProjectAccess access, Review review, List<Comment> comments, String message) {
    List<String> trailers =
        comments.stream()
            .map(comment -> comment.getAuthor().getId())
            .distinct()
            .filter(userId -> userId != access.principal().id())
            .map(users::createIdentity)
            .map(author -> Trailers.formatCoAuthor(author.getName(), author.getEmailAddress()))
            .toList();
    String subject =
        message.isBlank()
            ? "Apply suggestions from review #" + review.getNumber()
            : message.strip();
    return Trailers.appendMissing(subject, trailers);
  }
}
