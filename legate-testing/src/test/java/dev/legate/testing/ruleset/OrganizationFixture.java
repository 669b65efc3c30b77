package dev.legate.testing.ruleset;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.client.RestResponse;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.util.Map;

/** An organization whose members can write all of its projects. */
public final class OrganizationFixture {
  public final TestCluster cluster;
  public final TestUser owner;
  public final TestUser member;
  public final String login;

  public OrganizationFixture(TestCluster cluster) {
    this.cluster = cluster;
    owner = cluster.createUser("olga");
    member = cluster.createUser("asha");
    login = "org-" + owner.login();
    cluster
        .primary()
        .api(cluster.admin())
        .post("/api/v3/admin/organizations", Map.of("login", login, "admin", owner.login()));
    RestClient api = cluster.primary().api(owner);
    api.patch(getApiPath(""), Map.of("default_repository_permission", "write"));
    api.put(getApiPath("/memberships/" + member.login()), Map.of("role", "member"));
  }

  public String getApiPath(String suffix) {
    return "/api/v3/orgs/" + login + suffix;
  }

  /** Creates a project whose branch {@code main} has one commit, and no rule of its own. */
  public TestProject createProject(String name) {
    TestProject project = new TestProject(login, name);
    RestClient api = cluster.primary().api(owner);
    api.post(getApiPath("/repos"), Map.of("name", name));
    api.put(project.apiPath("/contents/README.md"), Map.of("message", "Start", "content", "SGk="));
    api.delete(project.apiPath("/branches/main/protection"));
    awaitDelivery();
    return project;
  }

  /** {@code json} may quote with apostrophes. */
  public RestResponse tryCreateRuleset(String json) throws IOException {
    return cluster
        .primary()
        .api(owner)
        .send(
            "POST", getApiPath("/rulesets"), new ObjectMapper().readTree(json.replace('\'', '"')));
  }

  /** Returns the ruleset's path, once every node has it. */
  public String createRuleset(String json) throws IOException {
    JsonNode ruleset = tryCreateRuleset(json).requireSuccess().json();
    awaitDelivery();
    return getApiPath("/rulesets/" + ruleset.path("id"));
  }

  /** Waits until every node has the catalog. Listing the rulesets updates a node's copy. */
  public void awaitDelivery() {
    cluster.awaitConvergence();
    cluster
        .nodes()
        .forEach(node ->
            await()
                .atMost(TestCluster.TIMEOUT)
                .until(() -> node.api(owner).isAvailable(getApiPath("/rulesets"))));
  }

  /** Waits until no site shows a pending ruleset in {@code project}. */
  public void awaitActivation(TestProject project) {
    for (TestSite site : cluster.sites()) {
      await()
          .atMost(TestCluster.TIMEOUT)
          .until(() ->
              !site.api(member)
                  .get(project.apiPath("/rulesets"))
                  .findValuesAsText("pending")
                  .contains("true"));
    }
  }
}
