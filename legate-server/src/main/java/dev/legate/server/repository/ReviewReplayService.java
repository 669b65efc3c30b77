package dev.legate.server.repository;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Push;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.Reviews;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.merge.MergeConflictException;
import dev.legate.server.merge.TreeMerger;
import dev.legate.server.review.CommitGraph;
import dev.legate.server.review.ReviewServices;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.RevisionChange;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.eclipse.jgit.lib.CommitBuilder;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.TreeFormatter;
import org.eclipse.jgit.revwalk.RevWalk;

/**
 * Reverts and cherry-picks merged reviews. Each applies the review's diff as one commit on a new
 * branch, and opens a review of that, so the target's protection applies as usual.
 */
public final class ReviewReplayService {
  private static final int BRANCH_SUFFIX_LENGTH = 6;

  private enum Kind {
    REVERT("revert"),
    CHERRY_PICK("cherry-pick");

    final String verb;

    Kind(String verb) {
      this.verb = verb;
    }
  }

  private final ReviewServices services;
  private final RefWriter refWriter;

  public ReviewReplayService(Federation federation, Catalog catalog, ReviewServices services) {
    this.services = services;
    refWriter = new RefWriter(federation, catalog);
  }

  /** {@code properties} override those of the new review. Its target is the merged review's. */
  public Review revertReview(
      ProjectAccess access, int number, ReviewEdit properties, String requestId) {
    return replayReview(access, number, Kind.REVERT, properties, requestId);
  }

  /** {@code properties} name the new review's target, and override its other defaults. */
  public Review cherryPickReview(
      ProjectAccess access, int number, ReviewEdit properties, String requestId) {
    return replayReview(access, number, Kind.CHERRY_PICK, properties, requestId);
  }

  private Review replayReview(
      ProjectAccess access, int number, Kind kind, ReviewEdit overrides, String requestId) {
    access.require(Permission.WRITE);
    if (kind == Kind.CHERRY_PICK && overrides.getTargetBranch().isEmpty()) {
      throw new RefusedException(Code.INVALID, "a cherry-pick needs a target branch");
    }
    Review original = services.store().getReview(access, number);
    // The new review is the caller's, so the author of unmerged code could approve it there.
    if (original.getState() != Review.State.MERGED) {
      throw new RefusedException(Code.INVALID, "review #%d is not merged".formatted(number));
    }
    ReviewEdit properties = describeReplay(original, kind).mergeFrom(overrides).build();
    ReviewLimits.checkNotBlank("title", properties.getTitle());
    ReviewLimits.checkLine("title", properties.getTitle(), ReviewLimits.MAX_TITLE_LENGTH);
    // A repeated request finds its branch again, and another request gets its own.
    String suffix = Hashing.sha256().hashString(requestId, UTF_8).toString();
    String branch =
        "%s-%d-%s".formatted(kind.verb, number, suffix.substring(0, BRANCH_SUFFIX_LENGTH));
    String branchRequestId = requestId + "/branch";
    var _ =
        services
            .store()
            .read(
                access.projectId(),
                snapshot -> {
                  if (snapshot.project().log().findResult(branchRequestId).isEmpty()) {
                    createBranch(
                        access, snapshot, original, kind, properties, branch, branchRequestId);
                  }
                  return branch;
                });
    try {
      return services.reviews().createReview(access, branch, properties, requestId);
    } catch (RefusedException e) {
      // A refusal would claim that the request had no effect.
      throw new OutcomeUnknownException(
          "the branch %s was created, but its review was refused: %s"
              .formatted(branch, e.getMessage()),
          e);
    }
  }

  private static ReviewEdit.Builder describeReplay(Review original, Kind kind) {
    String headId = Reviews.getHeadId(original);
    ReviewEdit.Builder edit = ReviewEdit.newBuilder().setTargetBranch(original.getTargetBranch());
    return switch (kind) {
      case REVERT ->
          edit.setTitle(
                  Ascii.truncate(
                      "Revert \"%s\"".formatted(original.getTitle()),
                      ReviewLimits.MAX_TITLE_LENGTH,
                      "..."))
              .setDescription("Reverts #%d (%s).".formatted(original.getNumber(), headId));
      case CHERRY_PICK ->
          edit.setTitle(original.getTitle())
              .setDescription(
                  "Cherry-picked from #%d (%s).".formatted(original.getNumber(), headId));
    };
  }

  private void createBranch(
      ProjectAccess access,
      ReviewSnapshot snapshot,
      Review original,
      Kind kind,
      ReviewEdit properties,
      String branch,
      String requestId)
      throws IOException {
    String target = properties.getTargetBranch();
    ObjectId tipId =
        snapshot
            .findBranchTip(access.getAliases(snapshot.project()).resolveBranch(target))
            .orElseThrow(() ->
                new RefusedException(
                    Code.INVALID, "the target branch %s does not exist".formatted(target)));
    RevisionChange change =
        services
            .ranges()
            .findChange(snapshot, original, original.getCurrentRevision())
            .orElseThrow(() ->
                new RefusedException(
                    Code.INVALID,
                    "the commits of review #%d are unavailable".formatted(original.getNumber())));
    try (WritableQuarantine quarantine = snapshot.objects().newQuarantine();
        ObjectReader reader = quarantine.inserter().newReader();
        RevWalk walk = new RevWalk(reader)) {
      ObjectInserter inserter = quarantine.inserter();
      TreeMerger merger = new TreeMerger(reader, inserter);
      ObjectId baseId = merger.resolveBase(change).base();
      if (baseId == null) {
        baseId = inserter.insert(new TreeFormatter());
      }
      ObjectId treeId =
          kind == Kind.REVERT
              ? revertChange(merger, original, baseId, change.head(), tipId)
              : merger.applyChange(baseId, change.head(), tipId);
      if (treeId.equals(walk.parseTree(tipId))) {
        throw new RefusedException(
            Code.INVALID,
            "the %s of review #%d would not change %s"
                .formatted(kind.verb, original.getNumber(), target));
      }
      PersonIdent caller = services.users().createIdentity(access.principal().id());
      CommitBuilder commit = new CommitBuilder();
      commit.setTreeId(treeId);
      commit.setParentId(tipId);
      commit.setAuthor(
          kind == Kind.REVERT
              ? caller
              : Objects.requireNonNullElse(
                  walk.parseCommit(change.head()).getAuthorIdent(), caller));
      commit.setCommitter(caller);
      commit.setMessage(
          (properties.getTitle() + "\n\n" + properties.getDescription()).strip() + "\n");
      ObjectId commitId = inserter.insert(commit);
      Push.Builder push = Push.newBuilder().setAllowsProvisional(true);
      push.addUpdatesBuilder().setName(RefNames.BRANCH_PREFIX + branch).setNewId(commitId.name());
      refWriter.executePush(
          access,
          requestId,
          push,
          quarantine.payload(List.of(commitId)),
          _ -> quarantine.newReader());
    } catch (MergeConflictException e) {
      throw new RefusedException(
          Code.CONFLICT,
          "cannot %s review #%d on %s, so use Git: %s"
              .formatted(kind.verb, original.getNumber(), target, e.getMessage()));
    }
  }

  /** Keeps the part of the review's diff that its target already had, as from another review. */
  private static ObjectId revertChange(
      TreeMerger merger, Review review, ObjectId baseId, ObjectId headId, ObjectId tipId)
      throws IOException, MergeConflictException {
    List<ObjectId> mergeIds =
        CommitGraph.listPresent(
            merger.reader(), List.of(review.getMergedOntoId(), review.getMergeCommitId()));
    // A push that merged the review can have brought other changes too.
    boolean mergedAlone =
        mergeIds.size() == 2
            && merger.isReplay(
                new RevisionChange(List.of(baseId), headId),
                new RevisionChange(List.of(mergeIds.getFirst()), mergeIds.getLast()));
    return mergedAlone
        ? merger.applyChange(mergeIds.getLast(), mergeIds.getFirst(), tipId)
        : merger.applyChange(headId, baseId, tipId);
  }
}
