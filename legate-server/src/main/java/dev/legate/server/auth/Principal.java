package dev.legate.server.auth;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Authorization;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SshKey;
import dev.legate.server.auth.proto.Credential;
import java.util.EnumSet;
import java.util.stream.LongStream;

/** An authenticated user, limited by the scopes of the credential that the request carried. */
public record Principal(Account user, ImmutableSet<TokenScope> scopes, Credential credential) {
  public long id() {
    return user.getId();
  }

  public String login() {
    return user.getLogin();
  }

  public boolean isDeployKey() {
    return user.getType() == Account.Type.DEPLOY_KEY;
  }

  public boolean isSiteAdmin() {
    return user.getSiteAdmin() && scopes.contains(TokenScope.SITE_ADMIN);
  }

  public void requireSiteAdmin() {
    requireSiteAdmin(TokenScope.SITE_ADMIN);
  }

  /** Requires an administrator of the installation, with a credential that has {@code scope}. */
  public void requireSiteAdmin(TokenScope scope) {
    if (!user.getSiteAdmin()) {
      throw new RefusedException(Code.FORBIDDEN, login() + " is not a site administrator");
    }
    requireScope(scope);
  }

  public void requireScope(TokenScope scope) {
    if (!scopes.contains(scope)) {
      throw new RefusedException(
          Code.FORBIDDEN,
          isDeployKey()
              ? "the deploy key is read-only"
              : "the access token lacks the scope " + scope);
    }
  }

  /** Returns this principal for a request that only reads or reports commit statuses. */
  public Principal forStatusRequest() {
    return scopes.contains(TokenScope.REPO_STATUS)
        ? new Principal(
            user,
            Sets.union(scopes, EnumSet.of(TokenScope.READ_REPO, TokenScope.REPO)).immutableCopy(),
            credential)
        : this;
  }

  /** Returns when this principal's use of {@code key} ends, or 0 for never. */
  public long getKeyExpiryMillis(SshKey key) {
    return LongStream.of(credential.getKeyExpiresAtMillis(), key.getExpiresAtMillis())
        .filter(millis -> millis != 0)
        .min()
        .orElse(0);
  }

  /** Returns the actor for commands that concern the installation and not one project. */
  public Actor toActor() {
    return Actor.newBuilder()
        .setUserId(id())
        .setLogin(login())
        .setAdmin(isSiteAdmin())
        .setAuthorization(
            Authorization.newBuilder()
                .setCredentialId(credential.getId())
                .setHolderId(isDeployKey() ? user.getProjectId() : id())
                .setSiteAdmin(isSiteAdmin()))
        .build();
  }

  /** Returns the actor for commands that need an owner of the organization. */
  public Actor toOwnerActor(long organizationId) {
    Actor.Builder actor = toActor().toBuilder();
    actor.getAuthorizationBuilder().setOrganizationId(organizationId).setOrganizationOwner(true);
    return actor.build();
  }

  @Override
  public String toString() {
    return login();
  }
}
