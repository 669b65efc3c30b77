package dev.legate.testing.scim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.TestCluster;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestUser;
import dev.legate.testing.ruleset.OrganizationFixture;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ScimGroupTest {
  private final TestCluster cluster = TestCluster.shared();
  private final OrganizationFixture organization = new OrganizationFixture(cluster);
  private final RestClient ownerApi = cluster.primary().api(organization.owner);
  private final String basePath = ScimClient.ROOT_PATH + "/organizations/" + organization.login;
  private final ScimClient scim = ScimClient.create(cluster, cluster.primary(), basePath);
  private final TestUser first = cluster.createUser("first");
  private final TestUser second = cluster.createUser("second");
  private final String firstId = getId(first);
  private final String secondId = getId(second);

  @Test
  void teamFollowsEachDocumentedFormOfAChange() {
    String id =
        scim.create(
            "/Groups", "{'displayName': 'Payments Team', 'externalId': 'p-1', 'members': []}");
    String path = "/Groups/" + id;
    String both =
        "[{'value': '%s', 'display': 'x'}, {'$ref': null, 'value': '%s'}]"
            .formatted(firstId, secondId);

    scim.patch(path, "{'op': 'Add', 'path': 'members', 'value': %s}".formatted(both));
    assertThat(listMembers("payments-team")).containsExactly(first.login(), second.login());
    assertThat(
            scim.findIds(
                "/Groups", "id eq \"%s\" and members[value eq \"%s\"]".formatted(id, firstId)))
        .containsExactly(id);
    assertThat(scim.findIds("/Groups", "id eq \"%s\" and members eq \"%s\"".formatted(id, firstId)))
        .containsExactly(id);
    assertThat(scim.findIds("/Groups", "id eq \"%s\" and members eq \"0\"".formatted(id)))
        .isEmpty();
    assertThat(scim.get(path + "?excludedAttributes=members").has("members")).isFalse();

    scim.patch(
        path,
        "{'op': 'Remove', 'path': 'members', 'value': [{'$ref': null, 'value': '%s'}]}"
            .formatted(firstId));
    assertThat(listMembers("payments-team")).containsExactly(second.login());

    scim.patch(
        path, "{'op': 'add', 'path': 'members', 'value': {'value': '%s'}}".formatted(firstId));
    scim.patch(
        path, "{'op': 'replace', 'value': {'id': '%s', 'displayName': 'Ledger'}}".formatted(id));
    assertThat(listMembers("ledger")).containsExactly(first.login(), second.login());
    assertThat(scim.findIds("/Groups", "displayName eq \"ledger\"")).containsExactly(id);

    String removal = "{'op': 'remove', 'path': 'members[value eq `%s`]'}".formatted(secondId);
    scim.patch(path, removal + ", " + removal);
    assertThat(listMembers("ledger")).containsExactly(first.login());

    scim.send(
            "PUT",
            path,
            "{'displayName': 'Ledger', 'members': [{'value': '%s'}]}".formatted(secondId))
        .requireSuccess();
    assertThat(listMembers("ledger")).containsExactly(second.login());

    assertThat(
            scim.tryPatch(
                    path,
                    removal
                        + ", {'op': 'add', 'path': 'members', 'value': [{'value': '%s'}]}"
                            .formatted(id))
                .body())
        .contains("invalidValue", "groups cannot be nested");
    assertThat(listMembers("ledger")).containsExactly(second.login());

    scim.patch(path, "{'op': 'replace', 'path': 'members', 'value': []}");
    assertThat(listMembers("ledger")).isEmpty();
  }

  @Test
  void leavingTheLastGroupEndsTheMembershipAndDirectGrants() {
    TestProject project = organization.createProject("ledger");
    String body = "{'displayName': '%s', 'members': [{'value': '%s'}]}";
    String firstGroup = "/Groups/" + scim.create("/Groups", body.formatted("支付", firstId));
    String secondGroup = "/Groups/" + scim.create("/Groups", body.formatted("账本", firstId));
    ownerApi.put(project.apiPath("/collaborators/" + first.login()), Map.of("permission", "admin"));
    RestClient api = cluster.primary().api(first);

    scim.patch(firstGroup, "{'op': 'remove', 'path': 'members'}");
    assertThat(api.get(project.apiPath("")).at("/permissions/admin").asBoolean()).isTrue();

    assertThat(scim.send("DELETE", secondGroup, "").status()).isEqualTo(204);
    organization.awaitDelivery();
    assertThat(api.send("GET", project.apiPath(""), null).status()).isEqualTo(404);
    assertThat(ownerApi.get(organization.getApiPath("/teams"))).hasSize(1);
  }

  @Test
  void groupTakesOverATeamOnceAndKeepsItsMembers() {
    ownerApi.post(organization.getApiPath("/teams"), Map.of("name", "payments"));
    ownerApi.put(organization.getApiPath("/teams/payments/memberships/" + first.login()), Map.of());
    ScimClient root = new ScimClient(scim.api(), ScimClient.ROOT_PATH);
    String body =
        "{'displayName': '%s/Payments', 'members': [{'value': '%s'}]}"
            .formatted(organization.login, secondId);

    root.create("/Groups", body);

    assertThat(listMembers("payments")).containsExactly(first.login(), second.login());
    assertThat(root.send("POST", "/Groups", body).status()).isEqualTo(409);
  }

  @Test
  void groupDoesNotTakeOverATeamOfAnotherNameWithTheSameSlug() {
    ownerApi.post(organization.getApiPath("/teams"), Map.of("name", "C++ Developers"));
    String body =
        "{'displayName': 'C# Developers', 'members': [{'value': '%s'}]}".formatted(secondId);

    assertThat(scim.send("POST", "/Groups", body).status()).isEqualTo(409);

    assertThat(listMembers("c-developers")).doesNotContain(second.login());
  }

  @Test
  void removesAMemberWhomTheDirectoryHasDeleted() {
    ScimClient root = new ScimClient(scim.api(), ScimClient.ROOT_PATH);
    String body = "{'displayName': 'Payments', 'members': [{'value': '%s'}]}".formatted(firstId);
    String path = "/Groups/" + scim.create("/Groups", body);
    root.send("DELETE", "/Users/" + firstId, "").requireSuccess();

    scim.patch(path, "{'op': 'remove', 'path': 'members[value eq `%s`]'}".formatted(firstId));

    assertThat(listMembers("payments")).isEmpty();
  }

  @Test
  void replicaRemovesAMemberThatItHasNotReceivedYet() {
    ScimClient atReplica = ScimClient.create(cluster, cluster.replica(), basePath);
    String path = "/Groups/" + atReplica.create("/Groups", "{'displayName': 'Payments'}");
    cluster.setRoundTripTime(Duration.ofSeconds(1));

    scim.patch(
        path, "{'op': 'add', 'path': 'members', 'value': [{'value': '%s'}]}".formatted(firstId));
    atReplica.patch(path, "{'op': 'remove', 'path': 'members[value eq `%s`]'}".formatted(firstId));

    assertThat(listMembers("payments")).isEmpty();
  }

  private List<String> listMembers(String slug) {
    return ownerApi
        .get(organization.getApiPath("/teams/" + slug + "/members"))
        .findValuesAsText("login");
  }

  private String getId(TestUser user) {
    return ownerApi.get("/api/v3/users/" + user.login()).path("id").asText();
  }
}
