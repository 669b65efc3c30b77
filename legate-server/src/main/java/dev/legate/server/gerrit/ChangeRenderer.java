package dev.legate.server.gerrit;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.Verdict;
import dev.legate.core.proto.Vote;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.diff.FileDiff;
import dev.legate.server.diff.TreeDiff;
import dev.legate.server.gerrit.proto.DescribeChange;
import dev.legate.server.http.Json;
import dev.legate.server.merge.MergeCheck.CountedVote;
import dev.legate.server.merge.MergeChecker;
import dev.legate.server.review.ReviewServices;
import dev.legate.server.review.ReviewSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/** Renders reviews as the attributes of Gerrit's JSON data format. */
record ChangeRenderer(
    Catalog catalog, ReviewServices services, MergeChecker checker, String baseUrl) {
  private static final int MAX_MESSAGE_LENGTH = 64 << 10;

  /** Keeps a response below the size limit of an RPC. */
  private static final int MAX_JSON_LENGTH = 8 << 20;

  /** Returns one result of {@code gerrit query}. */
  ObjectNode describeChange(ReviewSnapshot snapshot, ProjectAccess access, DescribeChange options)
      throws IOException {
    ReviewView reviews = snapshot.reviews();
    Review review = reviews.getReview(options.getNumber());
    ObjectNode change = renderChange(snapshot, access, review);
    if (options.getCurrentPatchSet()) {
      change.set(
          "currentPatchSet",
          describePatchSet(
              snapshot,
              access,
              review,
              review.getCurrentRevision(),
              options.toBuilder().setAllApprovals(true).build()));
    }
    if (options.getPatchSets()) {
      ArrayNode patchSets = change.putArray("patchSets");
      for (Revision revision : reviews.listRevisions(review.getNumber())) {
        patchSets.add(describePatchSet(snapshot, access, review, revision, options));
      }
    }
    if (options.getComments()) {
      ArrayNode messages = change.putArray("comments");
      reviews.listCommentHeaders(review.getNumber()).stream()
          .filter(header -> header.getKind() != Comment.Kind.INLINE)
          .forEach(header ->
              messages
                  .addObject()
                  .put("timestamp", toSeconds(header.getCreated()))
                  .put("message", formatMessage(reviews.loadBody(header)))
                  .set("reviewer", renderAccount(header.getAuthor())));
    }
    if (options.getAllReviewers()) {
      change
          .putArray("allReviewers")
          .addAll(Lists.transform(review.getReviewersList(), this::renderAccount));
    }
    if (options.getDependencies()) {
      addDependencies(change, reviews, access, review);
    }
    ReviewLimits.checkCount(
        "characters of change " + review.getNumber(), change.toString().length(), MAX_JSON_LENGTH);
    return change;
  }

  ObjectNode renderChange(ReviewSnapshot snapshot, ProjectAccess access, Review review)
      throws IOException {
    ObjectNode change =
        Json.object()
            .put("project", access.fullName())
            .put("branch", review.getTargetBranch())
            .put("id", formatChangeId(access, review))
            .put("number", review.getNumber())
            .put("subject", review.getTitle())
            .put("url", "%s/%s/pull/%d".formatted(baseUrl, access.fullName(), review.getNumber()))
            .put("createdOn", toSeconds(review.getCreated()))
            .put(
                "lastUpdated",
                snapshot.reviews().getActivity(review.getNumber()).getUpdatedAtMillis() / 1000)
            .put("open", Reviews.isOpen(review))
            .put(
                "status",
                switch (review.getState()) {
                  case OPEN -> "NEW";
                  case MERGED -> "MERGED";
                  case CLOSED, UNRECOGNIZED -> "ABANDONED";
                });
    change.set("owner", renderAccount(review.getAuthor()));
    if (!review.getTopic().isEmpty()) {
      change.put("topic", review.getTopic());
    }
    if (review.getDraft()) {
      change.put("wip", true);
    }
    review.getLabelsList().forEach(label -> change.withArrayProperty("hashtags").add(label));
    findCommit(snapshot, review.getCurrentRevision())
        .ifPresent(commit -> change.put("commitMessage", truncateText(commit.getFullMessage())));
    return change;
  }

  ObjectNode renderPatchSet(ReviewSnapshot snapshot, Review review, Revision revision)
      throws IOException {
    ObjectNode patchSet =
        Json.object()
            .put("number", revision.getNumber())
            .put("revision", revision.getHeadId())
            .put("ref", Reviews.formatRevisionRef(review.getNumber(), revision.getNumber()))
            .put("createdOn", toSeconds(revision.getCreated()))
            // The names are Gerrit's. A revision without facts is a rework, which no CI system
            // skips.
            .put("kind", revision.getFacts().getKind().name());
    patchSet.set("uploader", renderAccount(revision.getUploader()));
    Optional<RevCommit> commit = findCommit(snapshot, revision);
    if (commit.isPresent()) {
      ArrayNode parents = patchSet.putArray("parents");
      Arrays.stream(commit.get().getParents()).forEach(parent -> parents.add(parent.name()));
      Optional.ofNullable(commit.get().getAuthorIdent())
          .ifPresent(author ->
              patchSet
                  .putObject("author")
                  .put("name", truncateText(author.getName()))
                  .put("email", truncateText(author.getEmailAddress())));
    }
    return patchSet;
  }

  ObjectNode renderAccount(ReviewUser user) {
    ObjectNode account =
        Json.object().put("name", user.getLogin()).put("username", user.getLogin());
    catalog
        .view()
        .findAccount(user.getId())
        .ifPresent(found -> {
          if (!found.getDisplayName().isEmpty()) {
            account.put("name", found.getDisplayName());
          }
          if (!found.getEmail().isEmpty()) {
            account.put("email", found.getEmail());
          }
        });
    return account;
  }

  List<Vote> listCountedVotes(ReviewSnapshot snapshot, ProjectAccess access, Review review)
      throws IOException {
    return CountedVote.listEffective(checker.countVotes(snapshot, access.project(), review));
  }

  static ObjectNode renderApproval(String label, int value) {
    return Json.object()
        .put("type", label)
        .put("description", label)
        .put("value", Integer.toString(value));
  }

  /** Returns the text in Gerrit's layout, which triggers match with patterns. */
  static String formatMessage(Comment comment) {
    String vote =
        comment.getVerdict() == Verdict.NO_VERDICT
            ? ""
            : " " + Labels.CODE_REVIEW + Labels.formatValue(Labels.toValue(comment.getVerdict()));
    return "Patch Set %d:%s\n\n%s"
        .formatted(comment.getRevision(), vote, comment.getBody())
        .strip();
  }

  private ObjectNode describePatchSet(
      ReviewSnapshot snapshot,
      ProjectAccess access,
      Review review,
      Revision revision,
      DescribeChange options)
      throws IOException {
    ObjectNode patchSet = renderPatchSet(snapshot, review, revision);
    if (options.getAllApprovals()) {
      patchSet.putArray("approvals").addAll(listApprovals(snapshot, access, review, revision));
    }
    if (options.getFiles()) {
      addFiles(patchSet, snapshot, review, revision);
    }
    if (options.getComments()) {
      ArrayNode comments = patchSet.putArray("comments");
      snapshot.reviews().listCommentHeaders(review.getNumber(), Comment.Kind.INLINE).stream()
          .filter(header -> header.getAnchor().getRevision() == revision.getNumber())
          .forEach(header ->
              comments
                  .addObject()
                  .put("file", header.getAnchor().getPath())
                  .put("line", header.getAnchor().getLine())
                  .put("message", snapshot.reviews().loadBody(header).getBody())
                  .set("reviewer", renderAccount(header.getAuthor())));
    }
    return patchSet;
  }

  /** The current revision shows only the votes that count for a merge, wherever they were cast. */
  private List<ObjectNode> listApprovals(
      ReviewSnapshot snapshot, ProjectAccess access, Review review, Revision revision)
      throws IOException {
    List<Vote> votes =
        revision.getNumber() == review.getCurrentRevision().getNumber()
            ? listCountedVotes(snapshot, access, review)
            : review.getVotesList().stream()
                .filter(vote -> vote.getRevision() == revision.getNumber())
                .toList();
    List<ObjectNode> approvals = new ArrayList<>();
    for (Vote vote : votes) {
      ObjectNode approval = renderApproval(Labels.CODE_REVIEW, Labels.toValue(vote.getVerdict()));
      snapshot
          .reviews()
          .findComment(vote.getSummaryId())
          .ifPresent(summary -> approval.put("grantedOn", toSeconds(summary.getCreated())));
      approvals.add(approval.set("by", renderAccount(vote.getUser())));
    }
    for (CommitStatus status : Labels.listVotes(snapshot.reviews(), revision.getHeadId())) {
      if (Labels.toValue(status) != 0) {
        approvals.add(
            renderApproval(status.getContext(), Labels.toValue(status))
                .put("grantedOn", toSeconds(status.getCreated()))
                .set("by", renderAccount(status.getCreator())));
      }
    }
    return approvals;
  }

  private void addFiles(
      ObjectNode patchSet, ReviewSnapshot snapshot, Review review, Revision revision)
      throws IOException {
    TreeDiff diff =
        services
            .diffs()
            .diffCommits(snapshot.reader(), services.ranges().getRange(snapshot, review, revision));
    ReviewLimits.checkCount(
        "files of change " + review.getNumber(),
        diff.files().size() + diff.omittedFileCount(),
        diff.files().size());
    ArrayNode files = patchSet.putArray("files");
    for (FileDiff file : diff.files()) {
      ObjectNode entry =
          files
              .addObject()
              .put("file", file.path())
              .put(
                  "type",
                  switch (file.change().type()) {
                    case ADD -> "ADDED";
                    case MODIFY -> "MODIFIED";
                    case DELETE -> "DELETED";
                    case RENAME -> "RENAMED";
                    case COPY -> "COPIED";
                  })
              .put("insertions", file.additions())
              .put("deletions", -file.deletions());
      if (!file.change().oldPath().equals(file.path())) {
        entry.put("fileOld", file.change().oldPath());
      }
    }
  }

  private static void addDependencies(
      ObjectNode change, ReviewView reviews, ProjectAccess access, Review review) {
    Revision current = review.getCurrentRevision();
    reviews
        .findReview(current.getParentReview())
        .ifPresent(parent ->
            reviews.listRevisions(parent.getNumber()).reversed().stream()
                .filter(revision -> revision.getHeadId().equals(current.getParentId()))
                .limit(1)
                .forEach(revision ->
                    change
                        .withArrayProperty("dependsOn")
                        .add(renderDependency(access, parent, revision))));
    reviews
        .streamOpenByTarget(review.getTargetBranch())
        .filter(child -> child.getCurrentRevision().getParentId().equals(current.getHeadId()))
        .forEach(child ->
            change
                .withArrayProperty("neededBy")
                .add(renderDependency(access, child, child.getCurrentRevision())));
  }

  private static ObjectNode renderDependency(
      ProjectAccess access, Review review, Revision revision) {
    return Json.object()
        .put("id", formatChangeId(access, review))
        .put("number", review.getNumber())
        .put("revision", revision.getHeadId())
        .put("ref", Reviews.formatRevisionRef(review.getNumber(), revision.getNumber()))
        .put("isCurrentPatchSet", revision.getNumber() == review.getCurrentRevision().getNumber());
  }

  /** Clients query a change by its ID, so a review without a Change-Id gets one that works too. */
  private static String formatChangeId(ProjectAccess access, Review review) {
    return review.getChangeId().isEmpty()
        ? access.fullName() + "~" + review.getNumber()
        : review.getChangeId();
  }

  private static Optional<RevCommit> findCommit(ReviewSnapshot snapshot, Revision revision)
      throws IOException {
    ObjectId id = ObjectId.fromString(revision.getHeadId());
    if (!snapshot.reader().has(id)) {
      return Optional.empty();
    }
    try (RevWalk walk = new RevWalk(snapshot.reader())) {
      return Optional.of(walk.parseCommit(id));
    }
  }

  private static String truncateText(String text) {
    return Ascii.truncate(text, MAX_MESSAGE_LENGTH, "...");
  }

  private static long toSeconds(WriteStamp stamp) {
    return stamp.getTimeMillis() / 1000;
  }
}
