package dev.legate.core.policy;

import com.google.common.collect.Iterables;
import dev.legate.core.ProjectView;
import dev.legate.core.lease.ScopeQueries;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.CreationHistory;
import dev.legate.core.proto.PrefixCreators;
import dev.legate.core.ref.Protection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Tracks which sites create branches under each prefix of one project. */
public final class CreationScopes {
  private static final int RECENT_CREATION_COUNT = 16;
  private static final int MINIMUM_CREATION_COUNT = 3;
  private static final int MAX_PREFIX_COUNT = 128;

  /** Keeps a scope in place while two sites take turns. */
  private static final int MINIMUM_LEAD = 2;

  /** All names, or up to two levels, of which the last may be only its first word. */
  private static final Pattern LEARNED_SCOPE =
      Pattern.compile("refs/heads(/[^/*]+)?(/[^/*]+|/[^-_/]+[-_]\\*)?");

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
    return !ScopeQueries.isSiteScope(view, scope)
        && view.findSite(site).filter(member -> !member.getRetired()).isPresent()
        && Protection.findPatternBlockingGrant(view, scope).isEmpty();
  }

  /** Counts the creation of {@code branch} at {@code site}. */
  void addCreation(ProjectView view, String branch, String login, String site) {
    List<String> ancestors = Scopes.listSelfAndAncestors(branch).stream().skip(1).toList();
    List<String> personalScopes = Scopes.listPersonalScopes(login);
    if (ancestors.stream()
        .anyMatch(
            scope -> personalScopes.contains(scope) || ScopeQueries.isSiteScope(view, scope))) {
      return;
    }
    for (String scope : Iterables.filter(ancestors, LEARNED_SCOPE.asMatchPredicate()::test)) {
      addCreator(scope, site);
      // A wider scope does not decide who can create this name, so it gains nothing by moving.
      if (view.leases().findRow(scope).isPresent()) {
        break;
      }
    }
  }

  void clearCreators(String scope) {
    creatorsByScope.remove(scope);
  }

  /** Returns each scope of which one site created clearly most of the latest branches. */
  SortedMap<String, String> findMajoritySites() {
    SortedMap<String, String> sitesByScope = new TreeMap<>();
    creatorsByScope.forEach((scope, creators) -> {
      for (String site : Set.copyOf(creators)) {
        int count = Collections.frequency(creators, site);
        if (count >= MINIMUM_CREATION_COUNT && 2 * count - creators.size() >= MINIMUM_LEAD) {
          sitesByScope.put(scope, site);
        }
      }
    });
    return sitesByScope;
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
    if (creators.size() > RECENT_CREATION_COUNT) {
      creators.removeFirst();
    }
    creatorsByScope.putLast(scope, creators);
    if (creatorsByScope.size() > MAX_PREFIX_COUNT) {
      creatorsByScope.pollFirstEntry();
    }
  }
}
