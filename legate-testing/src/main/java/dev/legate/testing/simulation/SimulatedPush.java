package dev.legate.testing.simulation;

import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.TruncatedGeneration;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One run of {@code git push}: an advertisement, and then any number of copies of the request. */
final class SimulatedPush {
  private static final int GENERATION_MODULUS = 4;

  private final SimulatedSite site;
  private final long generation;
  private final long advertisedVersion;
  private final Command template;
  private final Map<String, SimulatedRequest> copiesByRequestId = new LinkedHashMap<>();

  /** The equal pushes whose users had their answers when this one began. */
  private final List<SimulatedPush> predecessors;

  SimulatedPush(SimulatedSite site, Command.Builder push, List<SimulatedPush> earlierPushes) {
    long userId = push.getActor().getUserId();
    RefUpdate update = push.getPush().getUpdates(0);
    this.generation = site.view().requests().getGeneration(userId);
    push.getPushPartBuilder()
        .setContentId(
            "%s %d %s %s %s"
                .formatted(
                    site.name(), userId, update.getName(), update.getOldId(), update.getNewId()))
        .setGeneration(
            TruncatedGeneration.newBuilder()
                .setResidue(Math.floorMod(generation, GENERATION_MODULUS))
                .setModulus(GENERATION_MODULUS));
    this.advertisedVersion = site.view().refs().getState(update.getName()).getVersion();
    this.site = site;
    this.template = push.build();
    this.predecessors =
        earlierPushes.stream()
            .filter(earlier ->
                earlier
                    .template
                    .getPushPart()
                    .getContentId()
                    .equals(push.getPushPart().getContentId()))
            .filter(earlier ->
                earlier.listAnswers().stream()
                    .anyMatch(answer ->
                        answer.hasRefusal()
                            || (answer.getSequence() > 0 && !namesOpenReview(site, answer))))
            .toList();
  }

  /** Ends all copies once they are too old to be recognized, and returns whether it did. */
  boolean abandonIfOutdated(long oldestStartMillis) {
    boolean outdated =
        template.getTimeMillis() < oldestStartMillis
            || site.view().requests().getGeneration(template.getActor().getUserId())
                >= generation + GENERATION_MODULUS;
    if (outdated) {
      copiesByRequestId.values().forEach(SimulatedRequest::abandon);
    }
    return outdated;
  }

  SimulatedRequest createCopy(
      Installation installation, SimulatedNetwork network, HandoffPolicy.Mode handoffMode) {
    String requestId = template.getRequestId() + "." + copiesByRequestId.size();
    Command command = template.toBuilder().setRequestId(requestId).build();
    var copy = new SimulatedRequest(installation, network, site, command, handoffMode);
    copiesByRequestId.put(requestId, copy);
    return copy;
  }

  void checkOutcome(Ledger ledger) {
    String name = template.getRequestId();
    int effectCount = listEffects(ledger).size();
    Violation.check(effectCount <= 1, "P1: %d copies of %s took effect", effectCount, name);
    for (CommandResult answer : listAnswers()) {
      Violation.check(
          !answer.hasRefusal() || effectCount == 0, "P6: a copy of refused %s took effect", name);
      for (SimulatedPush earlier : predecessors) {
        Violation.check(
            !isMistakenFor(earlier, answer, ledger),
            "P1: %s was mistaken for a copy of %s",
            name,
            earlier.template.getRequestId());
      }
    }
  }

  private boolean isMistakenFor(SimulatedPush earlier, CommandResult answer, Ledger ledger) {
    if (!earlier.listEffects(ledger).contains(answer.toBuilder().clearUnconfirmedCopy().build())) {
      return earlier.copiesByRequestId.containsKey(answer.getRefusal().getMessage());
    }
    // Once the residue recurs, both pushes are the same bytes, and the answer must suit either.
    RefUpdate update = template.getPush().getUpdates(0);
    return generation < earlier.generation + GENERATION_MODULUS
        || (!answer.getUnconfirmedCopy()
            && site
                .view()
                .refs()
                .listHistory(update.getName(), advertisedVersion + 1, Integer.MAX_VALUE)
                .stream()
                .noneMatch(entry -> entry.getNewId().equals(update.getNewId())));
  }

  /** Running an upload again changes nothing in an open review, so its first answer stays true. */
  private static boolean namesOpenReview(SimulatedSite site, CommandResult answer) {
    return answer.getReviewsList().stream()
        .anyMatch(
            result -> Reviews.isOpen(new ReviewView(site.view()).getReview(result.getNumber())));
  }

  private List<CommandResult> listAnswers() {
    return copiesByRequestId.values().stream().flatMap(copy -> copy.findAnswer().stream()).toList();
  }

  private List<CommandResult> listEffects(Ledger ledger) {
    return ledger.getRecords().stream()
        .filter(record -> copiesByRequestId.containsKey(record.getRequestId()))
        .map(ProjectRecord::getResult)
        .toList();
  }
}
