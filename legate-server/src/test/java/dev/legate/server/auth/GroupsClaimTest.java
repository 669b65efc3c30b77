package dev.legate.server.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

class GroupsClaimTest {
  private static final String DISTINGUISHED_NAME = "CN=Payments,OU=Groups";

  @Test
  void readsListSingleGroupAndOmittedClaim() {
    assertThat(readGroups(Map.of("groups", List.of("a", "b")))).contains(Set.of("a", "b"));
    assertThat(readGroups(Map.of("groups", "a"))).contains(Set.of("a"));
    assertThat(readGroups(Map.of("groups", DISTINGUISHED_NAME)))
        .contains(Set.of(DISTINGUISHED_NAME));
    assertThat(readGroups(Map.of("_claim_names", Map.of("address", "src1")))).contains(Set.of());
  }

  @Test
  void readsNothingFromIncompleteOrAmbiguousClaim() {
    assertThat(readGroups(Map.of("_claim_names", Map.of("groups", "src1")))).isEmpty();
    assertThat(readGroups(Map.of("hasgroups", true))).isEmpty();
    assertThat(List.of("a,b", "a b", "[\"a\"]", 7, List.of("a", 7), Map.of("a", true)))
        .allSatisfy(value -> assertThat(readGroups(Map.of("groups", value))).isEmpty());
  }

  private static Optional<Set<String>> readGroups(Map<String, ?> claims) {
    return new GroupsClaim(claims, "groups").readGroups(Set.of(DISTINGUISHED_NAME, "b"));
  }
}
