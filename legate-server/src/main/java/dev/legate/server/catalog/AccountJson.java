package dev.legate.server.catalog;

import static com.google.common.base.Strings.emptyToNull;
import static dev.legate.server.catalog.GitHubJson.formatNodeId;
import static dev.legate.server.catalog.GitHubJson.formatTime;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.AccessToken;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.SshKey;
import dev.legate.core.proto.Team;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import org.jspecify.annotations.Nullable;

/** Renders profiles, organizations, teams and credentials in GitHub's format. */
public final class AccountJson {
  private final GitHubJson json;

  public AccountJson(RequestContext request) {
    this.json = GitHubJson.from(request);
  }

  ObjectNode renderProfile(Account account) {
    return putProfileFields(json.renderUser(account), account)
        .put("name", emptyToNull(account.getDisplayName()))
        .put("email", emptyToNull(account.getEmail()))
        .put("home_site", emptyToNull(account.getHomeSite()))
        .put("email_disabled", account.getEmailDisabled())
        .put("suspended", account.getSuspended())
        .put("two_factor_authentication", false)
        .put("collaborators", 0)
        .put("disk_usage", 0)
        .put("owned_private_repos", 0)
        .put("private_gists", 0)
        .put("total_private_repos", 0)
        .putNull("bio")
        .putNull("blog")
        .putNull("company")
        .putNull("hireable")
        .putNull("location");
  }

  ObjectNode renderOrganization(Account organization) {
    String url = getUrl(organization);
    Permission memberPermission = Permission.fromRole(organization.getMemberRole());
    ObjectNode common =
        json.renderUser(organization)
            .retain("login", "id", "node_id", "avatar_url", "html_url", "type");
    return putProfileFields(common, organization)
        .put("name", organization.getDisplayName())
        .put("url", url)
        .put("repos_url", url + "/repos")
        .put("events_url", url + "/events")
        .put("hooks_url", url + "/hooks")
        .put("issues_url", url + "/issues")
        .put("members_url", url + "/members{/member}")
        .put("public_members_url", url + "/public_members{/member}")
        .put("default_repository_permission", memberPermission.toString())
        .put("has_organization_projects", false)
        .put("has_repository_projects", false)
        .putNull("description")
        .putNull("archived_at");
  }

  ObjectNode renderMembership(Account organization, Account user, Membership membership) {
    ObjectNode result =
        Json.object()
            .put("url", getUrl(organization) + "/memberships/" + user.getLogin())
            .put("organization_url", getUrl(organization))
            .put("state", "active")
            .put("role", membership.getAdmin() ? "admin" : "member");
    result.set("organization", renderOrganization(organization));
    return result.set("user", json.renderUser(user));
  }

  public ObjectNode renderTeam(Account organization, Team team) {
    String url = getUrl(organization) + "/teams/" + team.getSlug();
    return Json.object()
        .put("id", team.getId())
        .put("node_id", formatNodeId("Team", team.getId()))
        .put("type", "organization")
        .put("name", team.getName())
        .put("slug", team.getSlug())
        .put("description", emptyToNull(team.getDescription()))
        .put("external_group", emptyToNull(team.getExternalGroup()))
        .put("privacy", "closed")
        .put("permission", "pull")
        .put("url", url)
        .put("html_url", json.getBaseUrl() + "/" + organization.getLogin())
        .put("members_url", url + "/members{/member}")
        .put("repositories_url", url + "/repos")
        .put("created_at", formatTime(team.getCreatedAtMillis()))
        .put(
            "updated_at",
            formatTime(Math.max(team.getCreatedAtMillis(), team.getUpdatedAtMillis())))
        .putNull("parent");
  }

  ObjectNode renderFullTeam(CatalogView catalog, Team team) {
    Account organization = catalog.requireAccount(team.getOrganizationId());
    return renderTeam(organization, team)
        .put("members_count", catalog.streamMembers(organization.getId(), team.getId()).count())
        .put("repos_count", catalog.streamGrantsTo(team.getId(), 0).count())
        .set("organization", renderOrganization(organization));
  }

  /** {@code secret} is empty except in the response that creates the token. */
  ObjectNode renderToken(AccessToken token, String secret) {
    ObjectNode result =
        Json.object()
            .put("id", token.getId())
            .put("url", json.getApiUrl() + "/authorizations/" + token.getId())
            .put("token", secret)
            .put("note", emptyToNull(token.getNote()))
            .put("created_at", formatTime(token.getCreatedAtMillis()))
            .put("updated_at", formatTime(token.getCreatedAtMillis()))
            .put("expires_at", formatExpiry(token.getExpiresAtMillis()))
            .put("issuer_id", token.getIssuerId() == 0 ? null : token.getIssuerId())
            .putNull("fingerprint")
            .putNull("hashed_token")
            .putNull("note_url")
            .putNull("token_last_eight");
    token.getScopesList().forEach(result.putArray("scopes")::add);
    result
        .putObject("app")
        .put("client_id", "")
        .put("name", "Legate")
        .put("url", json.getBaseUrl());
    return result;
  }

  ObjectNode renderKey(SshKey key) {
    return Json.object()
        .put("id", key.getId())
        .put("url", json.getApiUrl() + "/user/keys/" + key.getId())
        .put("key", key.getPublicKey())
        .put("title", key.getTitle())
        .put("fingerprint", key.getFingerprint())
        .put("created_at", formatTime(key.getCreatedAtMillis()))
        .put("expires_at", formatExpiry(key.getExpiresAtMillis()))
        .put("issuer_id", key.getIssuerId() == 0 ? null : key.getIssuerId())
        .put("verified", true)
        .put("read_only", DeployKeyService.isReadOnly(key));
  }

  private String getUrl(Account organization) {
    return json.getApiUrl() + "/orgs/" + organization.getLogin();
  }

  private static ObjectNode putProfileFields(ObjectNode profile, Account account) {
    return profile
        .put("created_at", formatTime(account.getCreatedAtMillis()))
        .put(
            "updated_at",
            formatTime(Math.max(account.getCreatedAtMillis(), account.getUpdatedAtMillis())))
        .put("followers", 0)
        .put("following", 0)
        .put("public_gists", 0)
        .put("public_repos", 0);
  }

  private static @Nullable String formatExpiry(long expiresAtMillis) {
    return expiresAtMillis == 0 ? null : formatTime(expiresAtMillis);
  }
}
