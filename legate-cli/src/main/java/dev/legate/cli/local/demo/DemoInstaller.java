package dev.legate.cli.local.demo;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.local.ClusterDescriptor;
import java.io.IOException;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Fills a new cluster with sample users, projects and reviews, through Git and the REST API. */
public final class DemoInstaller {
  private final RestClient adminApi;
  private final URI primaryUrl;
  private final URI replicaUrl;

  public DemoInstaller(ClusterDescriptor cluster) {
    List<ClusterDescriptor.Site> sites = List.copyOf(cluster.sites().values());
    primaryUrl = sites.getFirst().url();
    replicaUrl = sites.getLast().url();
    adminApi = new RestClient(primaryUrl, cluster.adminToken());
  }

  /** Returns the access token of each sample user, by login. */
  public Map<String, String> install() throws IOException {
    DemoData data = DemoData.load();
    Map<String, DemoAccount> accounts = new LinkedHashMap<>();
    for (DemoData.User user : data.users()) {
      accounts.put(user.login(), createAccount(user));
    }
    createOrganization(data);
    for (DemoData.Project project : data.projects()) {
      try (DemoRepository repository = new DemoRepository()) {
        new DemoProjectInstaller(data.organization(), project, accounts, repository).install();
      }
    }
    Map<String, String> tokens = new LinkedHashMap<>();
    accounts.forEach((login, account) -> tokens.put(login, account.token()));
    return tokens;
  }

  private DemoAccount createAccount(DemoData.User user) {
    adminApi.post(
        "/api/v3/admin/users",
        Map.of("login", user.login(), "name", user.name(), "email", user.email()));
    JsonNode authorization =
        adminApi.post(
            "/api/v3/admin/users/" + user.login() + "/authorizations",
            Map.of("scopes", List.of("repo", "user", "admin:org")));
    URI siteUrl = user.atReplica() ? replicaUrl : primaryUrl;
    return new DemoAccount(user, siteUrl, authorization.path("token").asText());
  }

  /** Creates the organization and its projects. The first user owns it, and all may push. */
  private void createOrganization(DemoData data) {
    String organization = data.organization();
    String organizationPath = "/api/v3/orgs/" + organization;
    String teamPath = organizationPath + "/teams/engineering";
    adminApi.post(
        "/api/v3/admin/organizations",
        Map.of("login", organization, "admin", data.users().getFirst().login()));
    adminApi.post(organizationPath + "/teams", Map.of("name", "Engineering"));
    for (DemoData.User user : data.users()) {
      adminApi.put(teamPath + "/memberships/" + user.login(), Map.of());
    }
    for (DemoData.Project project : data.projects()) {
      adminApi.post(
          organizationPath + "/repos",
          Map.of("name", project.name(), "description", project.description()));
      adminApi.put(
          teamPath + "/repos/" + organization + "/" + project.name(), Map.of("permission", "push"));
    }
  }
}
