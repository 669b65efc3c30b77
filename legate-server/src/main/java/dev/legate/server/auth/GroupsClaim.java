package dev.legate.server.auth;

import com.google.common.base.CharMatcher;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The claim {@code name} among an ID token's {@code claims}, which lists the user's groups. */
record GroupsClaim(Map<String, ?> claims, String name) {
  private static final CharMatcher SEPARATORS = CharMatcher.anyOf(",;|[");

  /**
   * A missing scope omits the claim too, so only changes that a later sign-in undoes may follow.
   */
  boolean isOmitted() {
    return claims.get(name) == null;
  }

  /** Returns all groups of the user, or empty if the token does not state them unambiguously. */
  Optional<Set<String>> readGroups(Set<String> mirroredGroups) {
    // Entra ID sends one of these in place of a long list.
    if (claims.containsKey("hasgroups")
        || (claims.get("_claim_names") instanceof Map<?, ?> distributedClaims
            && distributedClaims.containsKey(name))) {
      return Optional.empty();
    }
    return switch (claims.get(name)) {
      // Most providers omit an empty list.
      case null -> Optional.of(Set.of());
      // AD FS sends a single group as a string. Other providers join several groups into one.
      case String group when isSingleGroup(group, mirroredGroups) -> Optional.of(Set.of(group));
      case List<?> groups when groups.stream().allMatch(String.class::isInstance) ->
          Optional.of(groups.stream().map(String.class::cast).collect(Collectors.toSet()));
      default -> Optional.empty();
    };
  }

  /** A space is ambiguous only if reading it as a separator would give a mirrored group. */
  private static boolean isSingleGroup(String text, Set<String> mirroredGroups) {
    String words = " " + CharMatcher.whitespace().collapseFrom(text, ' ') + " ";
    return mirroredGroups.contains(text)
        || (SEPARATORS.matchesNoneOf(text)
            && mirroredGroups.stream().noneMatch(group -> words.contains(" " + group + " ")));
  }
}
