package dev.legate.cli.transfer.gerrit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AccessRulesTest {
  @Test
  void denialHidesOnlyTheInheritedRuleOfItsGroupAndPattern() {
    assertThat(
            listReaders(
                "[access \"refs/*\"]\nread = deny group A\nread = deny group B",
                "[access \"refs/*\"]\nread = group A\nread = group C\n[access \"refs/heads/*\"]\nread = group B"))
        .containsExactly("name:B", "name:C");
  }

  @Test
  void denialForAnonymousUsersEndsTheInheritedAccessOfEveryone() {
    assertThat(
            listReaders(
                "[access \"refs/*\"]\nread = deny group Anonymous Users\nread = group A",
                "[access \"refs/*\"]\nread = group Anonymous Users"))
        .containsExactly("name:A");
  }

  @Test
  void exclusiveSectionHidesLessSpecificOnes() {
    assertThat(
            listReaders(
                "[access \"refs/*\"]\nread = group A",
                "[access \"^refs/heads/ma.*\"]\nexclusiveGroupPermissions = Read push\nread = group B"))
        .containsExactly("name:B");
  }

  @Test
  void onlyARuleInTheSameSectionOverridesABlock() {
    assertThat(
            listReaders(
                "[access \"refs/heads/main\"]\nread = group A\nread = group B",
                "[access \"refs/*\"]\nread = block group Anonymous Users\nread = group B"))
        .containsExactly("name:B");
  }

  private static Set<String> listReaders(String project, String parent) {
    return new AccessRules(
            List.of(new ProjectConfig(project, "", false), new ProjectConfig(parent, "", false)))
        .listAllowed("refs/heads/main", "read");
  }
}
