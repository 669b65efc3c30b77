package dev.legate.server.review;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.ProjectDryRun;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.PredictedFacts;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewResult;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.RevisionFacts;
import dev.legate.core.review.FactsPredictions;
import dev.legate.core.review.ReviewView;
import dev.legate.server.merge.TreeMerger;
import dev.legate.storage.pack.ReaderMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectReader;

/** Computes the facts of the revisions that a command will create, so that its record has them. */
public final class FactsPredictor {
  private FactsPredictor() {}

  /** Adds the facts to a review command. {@code reader} must see the command's objects. */
  @CanIgnoreReturnValue
  public static Command.Builder addFacts(
      ProjectView view, ObjectReader reader, Command.Builder command) throws IOException {
    List<PredictedFacts> facts = predictFacts(view, reader, command.build());
    command.getReviewBuilder().addAllPredictedFacts(facts);
    return command;
  }

  /** Omits the facts that it cannot compute, which {@link FactsPublisher} then stores. */
  static List<PredictedFacts> predictFacts(ProjectView view, ObjectReader reader, Command command)
      throws IOException {
    // Routing sets the time of most commands later.
    long timeMillis =
        command.getTimeMillis() > 0 ? command.getTimeMillis() : System.currentTimeMillis();
    ProjectDryRun run =
        ProjectDryRun.evaluateCommand(view, command.toBuilder().setTimeMillis(timeMillis).build())
            .orElse(null);
    List<PredictedFacts> predictions = new ArrayList<>();
    if (run == null) {
      return predictions;
    }
    ReviewView reviews = new ReviewView(run.view());
    RevisionAnalyzer analyzer = new RevisionAnalyzer(reviews, TreeMerger.withoutStorage(reader));
    for (ReviewResult result : run.result().getReviewsList()) {
      if (result.getOutcome() == ReviewResult.Outcome.CREATED
          || result.getOutcome() == ReviewResult.Outcome.REVISION_ADDED) {
        Review review = reviews.getReview(result.getNumber());
        PredictedFacts inputs = FactsPredictions.describeInputs(run.view(), review);
        ReaderMemory.getWorkingSet(reader)
            .runTransientStep(() -> tryComputeFacts(analyzer, reviews, review))
            .ifPresent(facts -> predictions.add(inputs.toBuilder().setFacts(facts).build()));
      }
    }
    return predictions;
  }

  private static Optional<RevisionFacts> tryComputeFacts(
      RevisionAnalyzer analyzer, ReviewView reviews, Review review) {
    // The revision will follow every push that this site has. The dry run's sequence number need
    // not: a push of the owner can have overtaken its backlog.
    Revision.Builder predicted = review.getCurrentRevision().toBuilder();
    predicted.getCreatedBuilder().setSequence(Long.MAX_VALUE).setLogicalTime(Long.MAX_VALUE);
    Revision revision = predicted.build();
    Revision previous = reviews.getPreviousRevision(review, revision);
    try {
      return previous.getNumber() == 0 || previous.hasFacts()
          ? Optional.of(analyzer.computeFacts(review, previous, revision))
              .filter(facts -> !facts.getBaseUnavailable())
          : Optional.empty();
    } catch (MissingObjectException _) {
      // The analysis has read an intermediate result, which this merger discards.
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
