package dev.legate.testing.simulation;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Sets;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.ProjectView;
import dev.legate.core.lease.Scopes;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommitMerge;
import dev.legate.core.proto.HandoffPolicy;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.site.Identities;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * An exhaustive search over the real state machine: every sequence of up to a given count of
 * operations, in every interleaving with the delivery of records. A cut is a delivery that is not
 * taken; a crash loses nothing but a reply, so it appears as a retry and as redelivery.
 *
 * <p>Each state is checked for safety and for the idempotence of every retry and redelivery, and
 * each state with nothing left to deliver for convergence.
 */
public final class ModelSearch {
  private static final List<String> REF_NAMES = List.of("refs/heads/a", "refs/heads/a/b-c");
  private static final List<String> SCOPES = Scopes.listSelfAndAncestors(REF_NAMES.getLast());

  /** States this close to the start are expanded in parallel. */
  private static final int PARALLEL_DEPTH = 3;

  /** {@code action} returns whether it changed the state. Deliveries have no {@code cost}. */
  private record Step(String name, int cost, BiPredicate<Installation, List<Command>> action) {}

  private record State(
      Installation installation, List<Command> requests, List<String> trace, int budget) {}

  private final List<Step> steps = new ArrayList<>();
  private final Set<HashCode> visitedStates = ConcurrentHashMap.newKeySet();

  private ModelSearch() {}

  private ModelSearch(List<String> sites) {
    String primary = sites.getFirst();
    for (String site : sites) {
      addSiteSteps(site);
      addDelegationSteps(site);
      addRestoreSteps(site);
    }
    addRunbookStep();
    for (String replica : sites.subList(1, sites.size())) {
      addLinkSteps(primary, replica);
      addLinkSteps(replica, primary);
      addCommand(
          primary,
          "reserves numbers for " + replica,
          _ -> Commands.createReserve(replica, ReviewNumbers.MINIMUM_RESERVE + 1));
      for (String scope : SCOPES) {
        addCommand(
            primary,
            "grants " + scope + " to " + replica,
            _ -> Commands.createGrant(scope, replica));
        addCommand(replica, "releases " + scope, _ -> Command.newBuilder().setReleaseScope(scope));
      }
      String name = REF_NAMES.getLast();
      addCommand(
          primary, "lends " + name + " to " + replica, _ -> Commands.createLoan(name, replica));
    }
    SCOPES.forEach(
        scope -> addCommand(primary, "recalls " + scope, _ -> Commands.createRecall(scope)));
    addCommand(
        primary,
        "reconciles",
        installation -> Commands.createPlacement(installation.primary().view()));
    SCOPES.stream()
        .filter(RefNames::isBranch)
        .forEach(name ->
            addCommand(
                primary,
                "protects " + name,
                _ -> Commands.createProtect(RefNames.shortenBranch(name))));
  }

  /**
   * Returns the count of distinct states.
   *
   * @throws Violation with the steps that lead to a broken promise
   */
  public static int search(int siteCount, int operationCount) {
    return new ModelSearch(Installation.SITE_NAMES.subList(0, siteCount))
        .searchFrom(Installation.create(siteCount), operationCount);
  }

  /** Like {@link #search}, but starts with a review of a replica's branch, which sites merge. */
  public static int searchWithReview(int siteCount, int operationCount) {
    List<String> sites = Installation.SITE_NAMES.subList(0, siteCount);
    String branch = REF_NAMES.getFirst();
    Installation installation = Installation.create(siteCount);
    installation.execute(installation.primary(), Commands.createGrant(branch, sites.get(1)));
    installation.runUntilIdle();
    Command.Builder push =
        Commands.createPush(
            Commands.requestReview(createUpdate(installation, sites.get(1), branch), ""));
    int number =
        installation
            .execute(installation.getSite(sites.get(1)), push)
            .result()
            .getReviews(0)
            .getNumber();
    installation.runUntilIdle();
    installation.sites().forEach(SimulatedSite::createBackup);
    ModelSearch search = new ModelSearch(sites);
    search.addMergeSteps(sites, number);
    return search.searchFrom(installation, operationCount);
  }

  /**
   * Searches promotions, rejoins and restores, beside a few writes that any site can make. A site
   * that is named as lost keeps running.
   */
  public static int searchFailovers(int siteCount, int operationCount) {
    List<String> sites = Installation.SITE_NAMES.subList(0, siteCount);
    ModelSearch search = new ModelSearch();
    for (String site : sites) {
      search.addRestoreSteps(site);
      search.addFailoverSteps(site, sites);
    }
    return search.searchFrom(Installation.create(siteCount), operationCount);
  }

  private void addFailoverSteps(String site, List<String> sites) {
    addCommand(
        site,
        "pushes a branch with a review",
        installation ->
            Commands.createPush(
                Commands.requestReview(
                    createUpdate(installation, site, "refs/heads/" + sites.getLast() + "/a"), "")));
    addCommand(
        site,
        "pushes main",
        installation -> Commands.createPush(createUpdate(installation, site, "refs/heads/main")));
    addStep(
        site + " revokes a token",
        1,
        installation ->
            installation.getSite(site).isPrimary()
                && installation.revokeToken(installation.getSite(site), 0, 0));
    Set<String> others = new LinkedHashSet<>(sites);
    others.remove(site);
    for (Set<String> lostSites : Sets.powerSet(others)) {
      addStep(
          site + " is promoted without " + lostSites,
          1,
          installation ->
              !installation.getSite(site).isPrimary()
                  && SimulatedOperator.withHealthyLinks(installation)
                      .promoteSite(installation.getSite(site), lostSites));
    }
    for (String other : others) {
      addStep(
          site + " makes " + other + " rejoin",
          1,
          installation ->
              SimulatedOperator.withHealthyLinks(installation)
                  .rejoinSite(installation.getSite(site), installation.getSite(other)));
      addStep(
          site + " delivers to " + other,
          0,
          installation ->
              installation.deliverNextRecord(
                  installation.getSite(site), installation.getSite(other)));
    }
  }

  private void addRestoreSteps(String site) {
    addStep(
        site + " is restored",
        1,
        installation -> {
          installation.restoreBackup(installation.getSite(site));
          return true;
        });
    // The catalog's records arrive with the step that follows them, which keeps the search small.
    addStep(
        site + " advances its rejoin or promotion",
        0,
        installation -> {
          SimulatedSite self = installation.getSite(site);
          if (self.isDetached() || !Identities.hasOperation(self.identity())) {
            return false;
          }
          long changeCount = installation.countChanges();
          for (SimulatedSite peer : installation.listPeers(self)) {
            while (installation.deliverNextRecord(peer, self, CATALOG_ID)
                || installation.deliverNextRecord(self, peer, CATALOG_ID)) {}
          }
          SimulatedOperator.withHealthyLinks(installation).advanceOperation(self);
          return installation.countChanges() > changeCount;
        });
  }

  private void addRunbookStep() {
    addStep(
        "the operator follows the runbook",
        0,
        installation ->
            installation.sites().stream().anyMatch(SimulatedSite::isDetached)
                && installation.sites().stream()
                    .noneMatch(
                        site -> !site.isDetached() && Identities.hasOperation(site.identity()))
                && SimulatedOperator.withHealthyLinks(installation).followRunbook());
  }

  private void addStep(String name, int cost, Predicate<Installation> action) {
    steps.add(new Step(name, cost, (installation, _) -> action.test(installation)));
  }

  /**
   * Searches the pushes of two users at each site, their claims, and what can interfere with these.
   */
  public static int searchWithProvisionalBranches(int siteCount, int operationCount) {
    List<String> sites = Installation.SITE_NAMES.subList(0, siteCount);
    ModelSearch search = new ModelSearch();
    for (String site : sites) {
      search.addProvisionalSteps(site);
    }
    String primary = sites.getFirst();
    for (String replica : sites.subList(1, siteCount)) {
      search.addLinkSteps(primary, replica);
      search.addLinkSteps(replica, primary);
      search.addCommand(
          primary,
          "grants all names to " + replica,
          _ -> Commands.createGrant(Scopes.ALL_BRANCHES, replica));
    }
    search.addCommand(primary, "protects a", _ -> Commands.createProtect("a"));
    return search.searchFrom(Installation.create(siteCount), operationCount);
  }

  private void addProvisionalSteps(String siteName) {
    int firstUserId = 2 + 2 * Installation.SITE_NAMES.indexOf(siteName);
    for (String name : REF_NAMES) {
      addUserPush(siteName, firstUserId, name, /* deletes= */ false);
      addUserPush(siteName, firstUserId, name, /* deletes= */ true);
    }
    addUserPush(siteName, firstUserId + 1, REF_NAMES.getFirst(), /* deletes= */ false);
    steps.add(
        new Step(
            siteName + " advances its claims",
            0,
            (installation, _) ->
                SimulatedClaims.advanceClaims(installation, installation.getSite(siteName))));
  }

  private void addUserPush(String siteName, int userId, String name, boolean deletes) {
    addCommand(
        siteName,
        "%s %s for user %d".formatted(deletes ? "deletes" : "pushes", name, userId),
        installation -> {
          SimulatedSite site = installation.getSite(siteName);
          String newId = deletes ? "" : Commands.formatObjectId(deriveNonce(site));
          Command.Builder push =
              SimulatedClaims.createPush(installation, site, userId, name, newId);
          SimulatedClaims.checkCreationIsLocal(site, push);
          return push;
        });
  }

  private int searchFrom(Installation installation, int operationCount) {
    expand(new State(installation, List.of(), List.of(), operationCount));
    return visitedStates.size();
  }

  private void addMergeSteps(List<String> sites, int number) {
    String primary = sites.getFirst();
    String scope = Scopes.ofReview(number);
    addCommand(primary, "recalls the review", _ -> Commands.createRecall(scope));
    for (String replica : sites.subList(1, sites.size())) {
      addCommand(replica, "releases the review", _ -> Command.newBuilder().setReleaseScope(scope));
      addCommand(
          primary, "lends the review to " + replica, _ -> Commands.createLoan(scope, replica));
    }
    addCommand(
        primary,
        "merges the review",
        installation -> {
          ProjectView view = installation.primary().view();
          String commitId = Commands.formatObjectId(deriveNonce(installation.primary()));
          CommitMerge.Builder merge =
              Commands.createMerge(view, new ReviewView(view).getReview(number), commitId)
                  .setDeleteSourceBranch(true);
          return Command.newBuilder()
              .setReview(ReviewCommand.newBuilder().setNumber(number).setMerge(merge));
        });
  }

  private void addDelegationSteps(String site) {
    steps.add(
        new Step(
            "a delegation begins to move to " + site,
            1,
            (installation, _) -> installation.delegation().beginTransfer(installation, site)));
    steps.add(
        new Step(
            site + " advances the transfer",
            0,
            (installation, _) ->
                installation
                    .delegation()
                    .advanceTransfer(installation, installation.getSite(site))));
    steps.add(
        new Step(
            site + " claims",
            1,
            (installation, _) ->
                installation.delegation().tryClaim(installation, installation.getSite(site))));
  }

  private void addSiteSteps(String site) {
    for (String name : REF_NAMES) {
      addCommand(
          site,
          "pushes " + name,
          installation -> Commands.createPush(createUpdate(installation, site, name)));
      addCommand(
          site,
          "deletes " + name,
          installation -> Commands.createPush(createUpdate(installation, site, name).clearNewId()));
    }
    addCommand(
        site,
        "replaces one name with the other atomically",
        installation ->
            Commands.createAtomicPush(
                createUpdate(installation, site, REF_NAMES.getFirst()).clearNewId(),
                createUpdate(installation, site, REF_NAMES.getLast())));
    addCommand(
        site,
        "opens a review",
        installation -> {
          RefUpdate.Builder update = createUpdate(installation, site, "refs/for/main");
          return Commands.createPush(Commands.requestReview(update, "I" + update.getNewId()));
        });
  }

  private void addLinkSteps(String sender, String receiver) {
    steps.add(
        new Step(
            sender + " delivers to " + receiver,
            0,
            (installation, _) ->
                installation.deliverNextRecord(
                    installation.getSite(sender), installation.getSite(receiver))));
    for (String name : REF_NAMES) {
      steps.add(
          new Step(
              sender + " sends " + name + " early to " + receiver,
              1,
              (installation, _) -> {
                SimulatedSite source = installation.getSite(sender);
                SimulatedSite destination = installation.getSite(receiver);
                return installation.applyEarly(
                    source,
                    destination,
                    Installation.selectEarlyRecords(source, destination, name),
                    0);
              }));
      addCommand(
          receiver,
          "hands " + name + " to a forward from " + sender,
          installation ->
              Commands.createPush(createUpdate(installation, sender, name))
                  .setForwarding(Commands.createForwarding(sender, HandoffPolicy.Mode.ALWAYS)));
    }
  }

  private void addCommand(
      String siteName, String description, Function<Installation, Command.Builder> factory) {
    steps.add(
        new Step(
            siteName + " " + description,
            1,
            (installation, requests) -> {
              SimulatedSite site = installation.getSite(siteName);
              if (!site.isServing()) {
                return false;
              }
              Command command =
                  factory
                      .apply(installation)
                      .setRequestId(Long.toHexString(deriveNonce(site)))
                      .build();
              requests.add(command);
              return !installation.execute(site, command.toBuilder()).records().isEmpty();
            }));
  }

  private static RefUpdate.Builder createUpdate(
      Installation installation, String siteName, String name) {
    SimulatedSite site = installation.getSite(siteName);
    return Commands.createUpdate(site.view(), name, Commands.formatObjectId(deriveNonce(site)));
  }

  /** Depends only on the site's own stream, so that independent steps commute. */
  private static long deriveNonce(SimulatedSite site) {
    return Hashing.murmur3_128()
        .newHasher()
        .putString(site.view().getOwnStream(), UTF_8)
        .putBytes(
            VersionVectors.getHead(site.getApplied(), site.view().getOwnStream())
                .getHash()
                .toByteArray())
        .hash()
        .asLong();
  }

  private void expand(State state) {
    List<State> successors = new ArrayList<>();
    boolean quiescent = true;
    for (Step step : steps) {
      if (step.cost() > state.budget()) {
        continue;
      }
      State next =
          new State(
              state.installation().copy(),
              new ArrayList<>(state.requests()),
              new ArrayList<>(state.trace()),
              state.budget() - step.cost());
      next.trace().add(step.name());
      if (runTraced(next, () -> step.action().test(next.installation(), next.requests()))) {
        quiescent &= step.cost() > 0;
        if (visitedStates.add(computeFingerprint(next))) {
          successors.add(next);
        }
      }
    }
    checkPromises(state, quiescent);
    (state.trace().size() < PARALLEL_DEPTH ? successors.parallelStream() : successors.stream())
        .forEach(this::expand);
  }

  private static void checkPromises(State state, boolean quiescent) {
    runTraced(
        state,
        () -> {
          Installation installation = state.installation().copy();
          Promises.checkSafety(installation, REF_NAMES);
          SimulatedClaims.checkAliases(installation);
          checkIdempotence(installation.copy(), state.requests());
          if (quiescent) {
            Promises.checkRecovery(installation, REF_NAMES);
          }
          return true;
        });
  }

  private static void checkIdempotence(Installation installation, List<Command> requests) {
    for (SimulatedSite site : installation.sites()) {
      for (LoggedRecord logged :
          Installation.listMissingRecords(
              site, VersionVector.getDefaultInstance(), Integer.MAX_VALUE)) {
        Violation.check(
            !installation.deliverRecord(installation.listPeers(site).getFirst(), site, logged),
            "P1: %s applied a record twice",
            site.name());
      }
      // The ledger reports a second effect. A retried forward may arrive at any site.
      requests.stream()
          .filter(request -> request.hasForwarding() && site.isServing())
          .forEach(request -> installation.execute(site, request.toBuilder()));
    }
  }

  private static HashCode computeFingerprint(State state) {
    Hasher hasher = Hashing.murmur3_128().newHasher().putInt(state.budget());
    state.installation().ledger().listReviewNumbers().forEach(hasher::putInt);
    state.installation().sites().forEach(site -> site.addFingerprint(hasher));
    state.installation().delegation().addFingerprint(hasher);
    return hasher.hash();
  }

  @CanIgnoreReturnValue
  private static boolean runTraced(State state, Supplier<Boolean> action) {
    try {
      return action.get();
    } catch (Violation e) {
      throw new Violation(e.getMessage() + " after: " + String.join("; ", state.trace()), e);
    }
  }
}
