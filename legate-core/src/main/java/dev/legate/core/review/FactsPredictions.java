package dev.legate.core.review;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.PredictedFacts;
import dev.legate.core.proto.ReviewOrBuilder;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.RevisionFacts;
import java.util.Optional;
import java.util.stream.Stream;

/** Matches the revisions that a command creates with the facts that its proposer has computed. */
public final class FactsPredictions {
  private FactsPredictions() {}

  /** Returns all inputs of the facts of {@code review}'s current revision, without the facts. */
  public static PredictedFacts describeInputs(ProjectView view, ReviewOrBuilder review) {
    Revision revision = review.getCurrentRevision();
    return PredictedFacts.newBuilder()
        .setNumber(revision.getNumber() == 1 ? 0 : review.getNumber())
        .setRevision(revision.getNumber())
        .setHeadId(revision.getHeadId())
        .setTargetTipId(revision.getTargetTipId())
        .setTarget(revision.getTarget())
        .setSourceVersion(
            Reviews.followsBranch(review)
                ? view.refs().getState(Reviews.getSourceRef(review)).getVersion()
                : 0)
        .build();
  }

  /** Returns empty if the state has changed since the prediction, or if there is none. */
  static Optional<RevisionFacts> findFacts(CommandContext context, ReviewOrBuilder review) {
    Command command = context.command();
    PredictedFacts inputs = describeInputs(context.view(), review);
    return Stream.concat(
            command.getReview().getPredictedFactsList().stream(),
            command.getPush().getUpdatesList().stream()
                .flatMap(update -> update.getReviewUpload().getPredictedFactsList().stream()))
        .filter(predicted ->
            predicted.getHeadId().equals(inputs.getHeadId())
                && predicted.toBuilder().clearFacts().build().equals(inputs))
        .map(PredictedFacts::getFacts)
        .findFirst();
  }
}
