package dev.legate.core.policy;

import dev.legate.core.ProjectView;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.CreationHistory;
import dev.legate.core.proto.PrefixCreators;
import dev.legate.core.ref.Protection;
import dev.legate.core.ref.RefNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** Remembers which sites create branches under each prefix of one project. */
public final class CreationScopes {
  private static final int REMEMBERED_CREATION_COUNT = 16;
  private static final int MINIMUM_CREATION_COUNT = 3;
  private static final int MAX_PREFIX_COUNT = 64;

  /** {@code refs/heads}, {@code refs/heads/team} and {@code refs/heads/team/payments}. */
  private static final int MAX_PREFIX_DEPTH = 3;

  private final SequencedMap<String, List<String>> creatorsByScope = new LinkedHashMap<>();

  CreationScopes(CreationHistory history) {
    for (PrefixCreators prefix : history.getPrefixesList()) {
      creatorsByScope.put(prefix.getScope(), new ArrayList<>(prefix.getSitesList()));
    }
  }

  /** Returns whether a policy, rather than an administrator, may give the scope to the site. */
  public static boolean isMovable(ProjectView view, String scope, String site) {
    return isGrantable(view, scope, site)
        && view.leases().findPin(scope).map(pin -> pin.getSite().equals(site)).orElse(true);
  }

  /** Like {@link #isMovable}, for a personal scope, which takes its automatic pin along. */
  public static boolean isPersonalScopeMovable(ProjectView view, String scope, String site) {
    return isGrantable(view, scope, site)
        && view.leases()
            .findPin(scope)
            .map(pin -> pin.getAutomatic() || pin.getSite().equals(site))
            .orElse(true);
  }

  private static boolean isGrantable(ProjectView view, String scope, String site) {
    return !Scopes.isSiteScope(view, scope)
        && view.findSite(site).filter(member -> !member.getRetired()).isPresent()
        && Protection.findPatternBlockingGrant(view, scope).isEmpty();
  }

  /**
   * Counts the creation of {@code branch} at {@code site}, and returns the scopes it counts for.
   */
  List<String> addCreation(ProjectView view, String branch, String login, String site) {
    List<String> ancestors = RefNames.listSelfAndAncestors(branch).stream().skip(1).toList();
    List<String> personalScopes = Scopes.listPersonalScopes(login);
    if (ancestors.stream()
        .anyMatch(scope -> personalScopes.contains(scope) || Scopes.isSiteScope(view, scope))) {
      return List.of();
    }
    List<String> scopes = new ArrayList<>();
    for (String scope :
        ancestors.subList(Math.max(0, ancestors.size() - MAX_PREFIX_DEPTH), ancestors.size())) {
      addCreator(scope, site);
      scopes.add(scope);
      // A wider scope does not decide who can create this name, so it gains nothing by moving.
      if (view.leases().findRow(scope).isPresent()) {
        break;
      }
    }
    return scopes;
  }

  /** Returns whether {@code site} created at least two thirds of the scope's latest branches. */
  boolean hasMajority(String scope, String site) {
    List<String> creators = creatorsByScope.getOrDefault(scope, List.of());
    int count = Collections.frequency(creators, site);
    return count >= MINIMUM_CREATION_COUNT && count * 3 >= creators.size() * 2;
  }

  boolean hasOtherCreators(String scope, String site) {
    return !creatorsByScope.getOrDefault(scope, List.of()).stream().allMatch(site::equals);
  }

  CreationHistory toHistory() {
    CreationHistory.Builder history = CreationHistory.newBuilder();
    creatorsByScope.forEach(
        (scope, sites) -> history.addPrefixesBuilder().setScope(scope).addAllSites(sites));
    return history.build();
  }

  private void addCreator(String scope, String site) {
    List<String> creators = creatorsByScope.getOrDefault(scope, new ArrayList<>());
    creators.add(site);
    if (creators.size() > REMEMBERED_CREATION_COUNT) {
      creators.removeFirst();
    }
    creatorsByScope.putLast(scope, creators);
    if (creatorsByScope.size() > MAX_PREFIX_COUNT) {
      creatorsByScope.pollFirstEntry();
    }
  }
}
