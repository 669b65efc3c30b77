package dev.legate.server.merge;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.MergeMethod;
import dev.legate.core.proto.MergeOptions;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.merge.MergeBlocker.Kind;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewUsers;
import dev.legate.server.ruleset.RuleCheck;
import dev.legate.storage.WritableQuarantine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/**
 * Predicts the rulesets' answer to one user's merge, by building it with each method. It only
 * informs that user: a merge is checked with its own method and message.
 */
final class RulesetPreview {
  private static final int CACHE_SIZE = 5_000;

  /** Bounds the effect of an input that the key lacks: the other refs that exempt a commit. */
  private static final Duration CACHE_LIFETIME = Duration.ofMinutes(1);

  /** {@code actor} has the catalog's version, and so identifies the rulesets and signing keys. */
  private record Key(
      Actor actor, int number, long version, ObjectId targetId, List<MergeMethod> methods) {}

  /**
   * {@code refusal} is that of the default message, and {@code possible} holds if another message
   * avoids it.
   */
  private record Outcome(MergeMethod method, Optional<String> refusal, boolean possible) {}

  private final ReviewUsers users;
  private final Cache<Key, List<Outcome>> outcomesByKey =
      Caffeine.newBuilder().maximumSize(CACHE_SIZE).expireAfterWrite(CACHE_LIFETIME).build();

  RulesetPreview(ReviewUsers users) {
    this.users = users;
  }

  /** Adds blockers to {@code check} if no method can pass, and otherwise notices. */
  MergeCheck addRefusals(
      ReviewSnapshot snapshot, Project project, Review review, Actor actor, MergeCheck check)
      throws IOException {
    Optional<ObjectId> targetId = snapshot.findBranchTip(review.getTargetBranch());
    if (!Reviews.isOpen(review) || targetId.isEmpty()) {
      return check;
    }
    RuleCheck rules = users.createRuleCheck(project.getId(), actor);
    try {
      rules.requireTargetAllowed(snapshot.project(), review);
    } catch (RefusedException e) {
      return check.withRulesetRefusals(List.of(e.getRefusal().getMessage()), /* blocks= */ true);
    }
    // With these blockers the merge cannot be built, or would have other commits later.
    if (!rules.checksCommits(Reviews.getTargetRef(review))
        || Stream.of(Kind.CONFLICT, Kind.STALE, Kind.DEPENDENCY).anyMatch(check::hasBlocker)) {
      return check;
    }
    Key key =
        new Key(
            actor,
            review.getNumber(),
            review.getVersion(),
            targetId.get(),
            MergeMethods.listAllowed(project, check.rule()));
    List<Outcome> outcomes = outcomesByKey.getIfPresent(key);
    if (outcomes == null) {
      outcomes = new ArrayList<>();
      for (MergeMethod method : key.methods()) {
        outcomes.add(
            snapshot.runTransientStep(_ -> tryMethod(snapshot, review, rules, key, method)));
      }
      outcomesByKey.put(key, outcomes);
    }
    return check.withRulesetRefusals(
        describeRefusals(outcomes), outcomes.stream().noneMatch(Outcome::possible));
  }

  private static List<String> describeRefusals(List<Outcome> outcomes) {
    if (outcomes.stream().map(Outcome::refusal).distinct().count() == 1) {
      return outcomes.getFirst().refusal().stream().toList();
    }
    return outcomes.stream()
        .flatMap(outcome ->
            outcome.refusal().stream()
                .map(refusal ->
                    "with the method %s, %s"
                        .formatted(Ascii.toLowerCase(outcome.method().name()), refusal)))
        .toList();
  }

  private Outcome tryMethod(
      ReviewSnapshot snapshot, Review review, RuleCheck rules, Key key, MergeMethod method)
      throws IOException {
    try (WritableQuarantine scratch = snapshot.objects().newQuarantine();
        MergeBuilder builder =
            new MergeBuilder(snapshot, scratch.inserter(), review, key.targetId())) {
      ObjectId tipId =
          builder.buildCommits(
              MergeOptions.newBuilder().setMethod(method).build(),
              users.createIdentity(key.actor().getUserId()));
      try (ObjectReader reader = scratch.newReader()) {
        Optional<String> refusal =
            rules.findMergeRefusal(
                snapshot.project(), reader, review, tipId, /* checksTipMessage= */ true);
        if (refusal.isEmpty() || method == MergeMethod.REBASE) {
          return new Outcome(method, refusal, refusal.isEmpty());
        }
        Optional<String> otherRefusal =
            rules.findMergeRefusal(
                snapshot.project(), reader, review, tipId, /* checksTipMessage= */ false);
        return new Outcome(
            method,
            otherRefusal.or(() -> refusal.map(text -> text + "; edit the commit message")),
            otherRefusal.isEmpty());
      }
    } catch (MergeConflictException e) {
      return new Outcome(method, Optional.of(e.toBlocker().message()), /* possible= */ false);
    } catch (RefusedException e) {
      // A rebase of too many commits is invalid. A lack of memory says nothing about the merge.
      if (e.getCode() != Code.INVALID) {
        throw e;
      }
      return new Outcome(method, Optional.of(e.getRefusal().getMessage()), /* possible= */ false);
    }
  }
}
