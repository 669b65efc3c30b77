package dev.legate.server.auth;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Team;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.server.auth.proto.Credential;
import java.net.URI;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Single sign-on: maps the provider's identities to users, and its groups to teams. */
public final class OidcService {
  private static final Logger logger = LoggerFactory.getLogger(OidcService.class);

  private final OidcClient client;
  private final Catalog catalog;
  private final Authenticator authenticator;

  public OidcService(OidcConfig config, Catalog catalog, Authenticator authenticator) {
    this.client = new OidcClient(config);
    this.catalog = catalog;
    this.authenticator = authenticator;
  }

  /** Returns the provider's URL for a browser that will keep {@code flowSecret} in a cookie. */
  public URI beginSignIn(URI callback, String flowSecret) {
    return client.createAuthorizationUri(callback, flowSecret);
  }

  /** Handles the provider's redirect. Only a user's first sign-in needs the primary. */
  public Principal finishSignIn(URI callback, String flowSecret, String state, String code) {
    OidcClient.Identity identity = client.redeemCode(callback, flowSecret, state, code);
    if (catalog
        .findInInstallation(view -> view.findUserByExternalId(identity.externalId()))
        .isEmpty()) {
      createOrLinkUser(identity);
    }
    Principal principal =
        authenticator
            .authenticateCredential(
                Credential.newBuilder().setExternalId(identity.externalId()).build())
            .orElseThrow(() -> new RefusedException(Code.FORBIDDEN, "this account is suspended"));
    try {
      syncTeams(principal.id(), identity.groups());
    } catch (RefusedException | OutcomeUnknownException e) {
      // The user's tokens keep the old permissions too, so refusing the session would protect
      // nothing.
      logger.warn(
          "Teams stay unchanged until the next sign-in: user={}, cause={}",
          principal.login(),
          e.getMessage());
    }
    return principal;
  }

  private void createOrLinkUser(OidcClient.Identity identity) {
    // Many providers use the email address as the user name.
    String login = Splitter.on('@').splitToList(identity.login()).getFirst();
    Optional<Account> existing = catalog.view().findAccount(login);
    if (existing.isEmpty()) {
      execute(
          CatalogCommand.newBuilder()
              .setCreateUser(
                  Account.newBuilder()
                      .setLogin(login)
                      .setDisplayName(identity.name())
                      .setEmail(identity.verifiedEmail())
                      .setExternalId(identity.externalId())));
      return;
    }
    // Users can often choose their name at the provider, so the name alone proves nothing.
    Account account = existing.get();
    if (!account.getExternalId().isEmpty()
        || account.getEmail().isEmpty()
        || !Ascii.equalsIgnoreCase(account.getEmail(), identity.verifiedEmail())) {
      throw new RefusedException(
          Code.FORBIDDEN,
          "the account %s already exists; if it is yours, ask an administrator to set its external_id to %s"
              .formatted(login, identity.externalId()));
    }
    execute(
        CatalogCommand.newBuilder()
            .setUpdateAccount(
                UpdateAccount.newBuilder()
                    .setId(account.getId())
                    .setExternalId(identity.externalId())));
  }

  private void syncTeams(long userId, GroupsClaim claim) {
    CatalogView view = catalog.syncView();
    List<Team> mirroredTeams =
        view.streamTeams().filter(team -> !team.getExternalGroup().isEmpty()).toList();
    if (mirroredTeams.isEmpty()) {
      return;
    }
    Set<String> groups =
        claim
            .readGroups(Set.copyOf(Lists.transform(mirroredTeams, Team::getExternalGroup)))
            .orElseThrow(() ->
                new RefusedException(
                    Code.INVALID,
                    "the ID token's claim %s is not a complete list of groups"
                        .formatted(claim.name())));
    // Additions come first: a user who changes teams must not leave the organization in between.
    for (Team team :
        mirroredTeams.stream()
            .sorted(Comparator.comparing(team -> !groups.contains(team.getExternalGroup())))
            .toList()) {
      boolean inGroup = groups.contains(team.getExternalGroup());
      if (inGroup != view.isTeamMember(team, userId)) {
        Membership.Builder membership =
            Membership.newBuilder()
                .setUserId(userId)
                .setOrganizationId(team.getOrganizationId())
                .setTeamId(team.getId());
        execute(
            inGroup
                ? CatalogCommand.newBuilder().setPutMembership(membership)
                : describeDeparture(view, membership).setKeepGrants(claim.isOmitted()));
      }
    }
  }

  /** A member who leaves the last team leaves the organization too, and so loses its base role. */
  private static CatalogCommand.Builder describeDeparture(
      CatalogView view, Membership.Builder team) {
    boolean staysInOrganization =
        view.listMemberships(team.getUserId(), team.getOrganizationId()).stream()
            .anyMatch(held ->
                held.getAdmin() || (held.getTeamId() != 0 && held.getTeamId() != team.getTeamId()));
    return CatalogCommand.newBuilder()
        .setDeleteMembership(staysInOrganization ? team : team.clearTeamId());
  }

  private void execute(CatalogCommand.Builder command) {
    catalog.execute(Actor.getDefaultInstance(), command, "");
  }
}
