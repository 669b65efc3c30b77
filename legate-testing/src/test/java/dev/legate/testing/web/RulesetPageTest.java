package dev.legate.testing.web;

import static com.microsoft.playwright.assertions.PlaywrightAssertions.assertThat;
import static dev.legate.testing.web.Chromium.fillField;
import static dev.legate.testing.web.Chromium.findButton;
import static dev.legate.testing.web.Chromium.followLink;
import static dev.legate.testing.web.Chromium.submitForm;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.microsoft.playwright.Page;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.ruleset.OrganizationFixture;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class RulesetPageTest {
  @RegisterExtension static final Chromium chromium = new Chromium();

  private final TestCluster cluster = TestCluster.shared();
  private final OrganizationFixture organization = new OrganizationFixture(cluster);
  private final String path = "/organizations/" + organization.login + "/settings/rules";

  @Test
  void createsEditsAndDeletesARuleset() {
    TestProject project = organization.createProject("ledger");
    Page page = chromium.openPage(cluster.replica(), organization.owner, path);
    followLink(page, "New ruleset");
    fillField(page, "Name", "Main <b>");
    page.locator("[name=bypass]").fill("owners\nuser:" + organization.member.login());
    page.locator("[name=pull_request]").check();
    fillField(page, "Required approvals", "2");
    page.locator("[name=required_status_checks]").check();
    page.locator("[name='required_status_checks.required_status_checks']")
        .fill("unit tests @admin");
    page.locator("[name=commit_message_pattern]").check();
    fillField(page, "Pattern", "(PAY");
    findButton(page, "Create ruleset").click();
    assertThat(page.locator("[role=alert]")).containsText("RE2 syntax");
    fillField(page, "Pattern", "^PAY-");
    submitForm(page, "Create ruleset");
    JsonNode created = readRuleset();
    assertThat(created.path("rules").toString())
        .contains(
            "\"required_approving_review_count\":2",
            "\"context\":\"unit tests\",\"reporters\":[\"admin\"]",
            "\"pattern\":\"^PAY-\"");

    followLink(page, "Main <b>");
    fillField(page, "Name", "Main");
    submitForm(page, "Save ruleset");
    for (String field : List.of("rules", "conditions", "bypass_actors")) {
      assertThat(readRuleset().path(field)).isEqualTo(created.path(field));
    }

    organization.awaitActivation(project);
    page.navigate("/" + project.fullName() + "/settings");
    followLink(page, "Organization rules");
    assertThat(page.locator("main .badge")).hasText("active");
    assertThat(page.locator("main"))
        .containsText("Require a review (required approving review count: 2)");

    page.navigate(path);
    followLink(page, "Main");
    submitForm(page, "Delete ruleset");
    assertThat(page.locator("main")).containsText("No rulesets yet.");
  }

  @Test
  void staleFormSavesNothing() throws IOException {
    String apiPath = organization.createRuleset("{'name': 'Keys', 'target': 'push'}");
    Page page = chromium.openPage(cluster.primary(), organization.owner, path);
    followLink(page, "Keys");
    cluster.primary().api(organization.owner).put(apiPath, Map.of("enforcement", "disabled"));

    page.locator("[name=private_key_restriction]").check();
    findButton(page, "Save ruleset").click();

    assertThat(page.locator("[role=alert]")).containsText("has just changed the ruleset");
    assertThat(readRuleset().path("rules")).isEmpty();
  }

  @Test
  void showsARulesetOfACutAsPending() throws IOException {
    TestProject project = organization.createProject("ledger");
    cluster.cutLinkAndAwaitDetection();
    organization.tryCreateRuleset("{'name': 'Keys', 'target': 'push'}").requireSuccess();

    Page page = chromium.openPage(cluster.primary(), organization.owner, path);
    assertThat(page.locator("main"))
        .containsText("Pending: this version has not reached bangalore.");
    page.navigate("/" + project.fullName() + "/rules");
    assertThat(page.locator("main .badge")).hasText("pending");
  }

  private JsonNode readRuleset() {
    return cluster
        .primary()
        .api(organization.owner)
        .get(organization.getApiPath("/rulesets"))
        .get(0);
  }
}
