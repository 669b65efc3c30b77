package dev.legate.server.transfer;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import dev.legate.core.RefusedException;
import dev.legate.core.imports.ImportView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ImportedReview;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewResult;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Vote;
import dev.legate.core.review.Reviews;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.merge.TreeMerger;
import dev.legate.server.purge.ExpiringPurges;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewStore;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.jspecify.annotations.Nullable;

/** Stores a batch of another host's reviews as one record. A bad review fails alone. */
record ReviewImportService(
    ReviewStore store, Catalog catalog, NumberSkips skips, ExpiringPurges purges, Clock clock) {
  /** The refusals that concern one review of a batch. */
  private static final Set<Code> REVIEW_REFUSALS =
      Set.of(Code.INVALID, Code.NOT_FOUND, Code.ALREADY_EXISTS, Code.CONFLICT);

  /**
   * {@code status} is "created", "updated", "unchanged", or "failed" with an {@code error}. A
   * {@code warning} names the review's users without an account, and their effect on its merge.
   */
  record Outcome(int number, String status, @Nullable String error, @Nullable String warning) {
    static Outcome ofFailure(int number, @Nullable String error) {
      return new Outcome(number, "failed", error, null);
    }
  }

  /**
   * Also closes the open reviews among {@code deletedNumbers}, which their source no longer has,
   * and removes the content of {@code privateNumbers}.
   */
  List<Outcome> importReviews(
      ProjectAccess access,
      List<SourceReview> sources,
      List<Integer> deletedNumbers,
      List<Integer> privateNumbers) {
    skips.reserveForImport(access, sources.stream().map(SourceReview::number).toList());
    return store.read(
        access.projectId(),
        snapshot -> {
          try (WritableQuarantine quarantine = snapshot.objects().newQuarantine();
              ObjectReader reader = quarantine.newReader()) {
            List<Outcome> outcomes = new ArrayList<>();
            List<ImportedReview> reviews =
                convertReviews(
                    snapshot, new TreeMerger(reader, quarantine.inserter()), sources, outcomes);
            WithdrawnReviews withdrawn =
                new WithdrawnReviews(
                    snapshot,
                    new SourceValues(catalog.view(), clock.instant())
                        .toStamp(clock.instant(), SourceValues.Rank.EVENT));
            deletedNumbers.forEach(
                number -> withdrawn.describeDeletion(number).ifPresent(reviews::add));
            for (int number : privateNumbers) {
              withdrawn.describeWithholding(number, quarantine.inserter()).ifPresent(reviews::add);
            }
            storeReviews(access, quarantine, reviews, outcomes);
            return outcomes;
          }
        });
  }

  /** Purges the former commits of those of {@code numbers} that are withheld. */
  void purgeWithheldCommits(ProjectAccess access, List<Integer> numbers) throws IOException {
    if (numbers.isEmpty()) {
      return;
    }
    Set<ObjectId> tipIds =
        store.read(
            access.projectId(),
            snapshot ->
                numbers.stream()
                    .flatMap(number -> WithdrawnReviews.streamWithheldTips(snapshot, number))
                    .collect(toImmutableSet()));
    purges.purgeHistory(access.projectId(), access.principal().toActor(), tipIds);
  }

  private List<ImportedReview> convertReviews(
      ReviewSnapshot snapshot,
      TreeMerger merger,
      List<SourceReview> sources,
      List<Outcome> outcomes) {
    SourceValues values = new SourceValues(catalog.syncView(), clock.instant());
    ReviewConverter converter =
        new ReviewConverter(values, new RevisionConverter(snapshot, merger, values));
    List<ImportedReview> reviews = new ArrayList<>();
    for (SourceReview source : sources) {
      try {
        reviews.add(snapshot.runTransientStep(_ -> converter.convertReview(source)));
      } catch (RefusedException e) {
        outcomes.add(toFailure(source.number(), e));
      }
    }
    return reviews;
  }

  /** Halves a refused batch until the bad review is alone. */
  private void storeReviews(
      ProjectAccess access,
      WritableQuarantine quarantine,
      List<ImportedReview> reviews,
      List<Outcome> outcomes)
      throws IOException {
    if (reviews.isEmpty()) {
      return;
    }
    // A repeat changes nothing, so the command needs no request ID.
    Command.Builder command = access.newCommand("");
    command.getImportReviewsBuilder().addAllReviews(reviews);
    List<ObjectId> headIds =
        reviews.stream()
            .flatMap(review -> review.getRevisionsList().stream())
            .map(revision -> ObjectId.fromString(revision.getHeadId()))
            .distinct()
            .toList();
    Map<Integer, String> warningsByNumber = new HashMap<>();
    reviews.forEach(review ->
        findWarning(review)
            .ifPresent(text -> warningsByNumber.put(review.getReview().getNumber(), text)));
    try {
      command.setObjects(quarantine.payload(headIds));
      for (ReviewResult result : store.execute(access, command).getReviewsList()) {
        String status = result.getOutcome().name().toLowerCase(Locale.ROOT);
        outcomes.add(
            new Outcome(
                result.getNumber(), status, null, warningsByNumber.get(result.getNumber())));
      }
    } catch (RefusedException e) {
      Outcome failure = toFailure(reviews.getFirst().getReview().getNumber(), e);
      if (reviews.size() == 1) {
        outcomes.add(failure);
      } else {
        int middle = reviews.size() / 2;
        storeReviews(access, quarantine, reviews.subList(0, middle), outcomes);
        storeReviews(access, quarantine, reviews.subList(middle, reviews.size()), outcomes);
      }
    }
  }

  private static Optional<String> findWarning(ImportedReview review) {
    List<String> warnings = new ArrayList<>();
    ReviewUser author = review.getReview().getAuthor();
    for (String name :
        ImportView.listUnknownContributors(review.getReview(), review.getRevisionsList())) {
      warnings.add(
          "its %s %s has no account, so it needs one more approval"
              .formatted(name.equals(author.getLogin()) ? "author" : "contributor", name));
    }
    review.getReview().getVotesList().stream()
        .map(Vote::getUser)
        .filter(user -> user.getId() == 0)
        .forEach(user ->
            warnings.add(
                "the veto of %s, who has no account, blocks it until an administrator dismisses it"
                    .formatted(user.getLogin())));
    return Optional.of(String.join("; ", warnings))
        .filter(text -> !text.isEmpty() && Reviews.isOpen(review.getReview()));
  }

  private static Outcome toFailure(int number, RefusedException refusal) {
    if (!REVIEW_REFUSALS.contains(refusal.getCode())) {
      throw refusal;
    }
    return Outcome.ofFailure(number, refusal.getMessage());
  }
}
