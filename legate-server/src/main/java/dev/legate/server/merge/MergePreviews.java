package dev.legate.server.merge;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.primitives.Ints;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalWrite;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.federation.Federation;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.PersonIdent;

/**
 * Computes {@code refs/pull/N/merge} when a fetch names it, so it is never stale. The commit
 * depends only on the review, its open parents and the target's tip, so every node of every site
 * computes the same one.
 */
public final class MergePreviews {
  private static final Pattern REF_NAME =
      Pattern.compile(RefNames.PULL_PREFIX + "([1-9]\\d*)/merge");

  private MergePreviews() {}

  /**
   * Returns the stored commit, or empty unless {@code refName} names an open review without
   * conflicts.
   */
  public static Optional<ObjectId> resolveRef(
      SiteCluster cluster, Federation federation, ProjectHandle project, String refName)
      throws IOException {
    Optional<Review> review =
        Optional.of(REF_NAME.matcher(refName))
            .filter(Matcher::matches)
            .map(name -> Ints.tryParse(name.group(1)))
            .flatMap(number -> new ReviewView(project.view()).findReview(number))
            .filter(Reviews::isOpen);
    try (ReviewSnapshot snapshot = new ReviewSnapshot(project)) {
      Optional<ObjectId> targetId =
          review.flatMap(open -> snapshot.findBranchTip(open.getTargetBranch()));
      return targetId.isEmpty()
          ? Optional.empty()
          : Optional.of(
              storeMerge(cluster, federation, snapshot, review.orElseThrow(), targetId.get()));
    } catch (MergeConflictException _) {
      return Optional.empty();
    } catch (RefusedException e) {
      if (e.getCode() != Code.PROJECT_CLOSED) {
        throw e;
      }
      // A read-only project cannot store the commit, and the fetch may name other refs too.
      return Optional.empty();
    }
  }

  private static ObjectId storeMerge(
      SiteCluster cluster,
      Federation federation,
      ReviewSnapshot snapshot,
      Review review,
      ObjectId targetId)
      throws IOException, MergeConflictException {
    List<Review> stack = StackBuilder.listMembers(snapshot.reviews(), review);
    long timeMillis =
        stack.stream()
            .mapToLong(member -> member.getCurrentRevision().getCreated().getTimeMillis())
            .reduce(
                snapshot
                    .project()
                    .refs()
                    .getState(Reviews.getTargetRef(review))
                    .getUpdatedAtMillis(),
                Math::max);
    PersonIdent committer =
        new PersonIdent(
            "Legate", "legate@noreply.invalid", Instant.ofEpochMilli(timeMillis), ZoneOffset.UTC);
    try (WritableQuarantine quarantine = snapshot.objects().newQuarantine()) {
      var builder = new StackBuilder(snapshot, quarantine.inserter(), committer, targetId);
      for (Review member : stack) {
        Optional<MergeConflictException> conflict = builder.tryAddReview(member);
        if (conflict.isPresent()) {
          throw conflict.get();
        }
      }
      ObjectId commitId = builder.getTipId();
      if (!snapshot.reader().has(commitId)) {
        storeCommit(
            cluster,
            federation,
            Command.newBuilder()
                .setProjectId(snapshot.project().projectId())
                .setObjects(quarantine.payload(List.of(commitId)))
                .setReview(
                    ReviewCommand.newBuilder()
                        .setNumber(review.getNumber())
                        .setStoreMergePreviewId(commitId.name()))
                .build());
      }
      return commitId;
    }
  }

  /** A read-only copy forwards {@code command}. If that fails, it stores the objects for itself. */
  private static void storeCommit(SiteCluster cluster, Federation federation, Command command) {
    long projectId = command.getProjectId();
    try {
      requireAccepted(federation.execute(command));
    } catch (RefusedException | OutcomeUnknownException e) {
      boolean isLinkFailure =
          !(e instanceof RefusedException refusal)
              || refusal.getCode() == Code.SITE_DISCONNECTED
              || refusal.getCode() == Code.UNAVAILABLE;
      if (!isLinkFailure || federation.writesProject(projectId)) {
        throw e;
      }
      cluster.replicateFiles(projectId, command.getObjects());
      requireAccepted(
          cluster.submit(
              command.toBuilder().setLocalWrite(LocalWrite.getDefaultInstance()).build()));
    }
  }
}
