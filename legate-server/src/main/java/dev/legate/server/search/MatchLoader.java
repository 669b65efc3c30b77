package dev.legate.server.search;

import com.google.common.collect.Lists;
import dev.legate.cluster.ProjectHandle;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Attention;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Review;
import dev.legate.core.review.ReviewView;
import dev.legate.server.auth.Catalog;
import dev.legate.server.merge.MergeCheck.CountedVote;
import dev.legate.server.merge.MergeChecker;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.search.proto.ShardMatch;
import dev.legate.storage.admission.Admission;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.LongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the content of a match from a shard that this node holds. */
final class MatchLoader {
  private static final Logger logger = LoggerFactory.getLogger(MatchLoader.class);

  private final Catalog catalog;
  private final MergeChecker checker;
  private final Admission.Job job;

  MatchLoader(Catalog catalog, MergeChecker checker, Admission admission) {
    this.catalog = catalog;
    this.checker = checker;
    this.job = admission.newJob("votes of search results", Double.MAX_VALUE);
  }

  /** Adds the content of {@code match}, unless its review has been erased. */
  ShardMatch loadMatch(ShardMatch match, LongFunction<ProjectHandle> openProject) {
    try (ProjectHandle project = openProject.apply(match.getProjectId())) {
      ReviewView view = new ReviewView(project.view());
      int number = match.getNumber();
      return view.findReview(number)
          .map(review ->
              match.toBuilder()
                  .setReview(review.toByteString())
                  .setActivity(view.getActivity(number).toByteString())
                  .addAllAttention(
                      Lists.transform(view.listAttention(number), Attention::toByteString))
                  .addAllVoterIds(listVoterIds(project, review))
                  .build())
          .orElse(match);
    }
  }

  /** A review whose objects cannot be read must still be found, so a failure counts no vote. */
  private List<Long> listVoterIds(ProjectHandle handle, Review review) {
    if (review.getVotesCount() == 0) {
      return List.of();
    }
    try (var _ = job.startTask();
        ReviewSnapshot snapshot = new ReviewSnapshot(handle)) {
      Project project = catalog.view().requireProject(snapshot.project().projectId());
      return CountedVote.listEffective(checker.countVotes(snapshot, project, review)).stream()
          .map(vote -> vote.getUser().getId())
          .toList();
    } catch (IOException | UncheckedIOException | RefusedException e) {
      logger.debug("The votes of a match were not counted: number={}", review.getNumber(), e);
      return List.of();
    }
  }
}
