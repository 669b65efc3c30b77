package dev.legate.server.auth;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.UpdateAccount;
import dev.legate.server.auth.proto.Credential;
import java.net.URI;
import java.time.Clock;
import java.util.Optional;

/** Single sign-on: maps the provider's identities to users, and its groups to teams. */
public final class OidcService {

  private final OidcClient client;
  private final Catalog catalog;
  private final Authenticator authenticator;
  private final TeamMirror teams;
  private final Clock clock;

  public OidcService(
      OidcConfig config,
      Catalog catalog,
      Authenticator authenticator,
      TeamMirror teams,
      Clock clock) {
    this.client = new OidcClient(config);
    this.catalog = catalog;
    this.authenticator = authenticator;
    this.teams = teams;
    this.clock = clock;
  }

  /** Returns the provider's URL for a browser that will keep {@code flowSecret} in a cookie. */
  public URI beginSignIn(URI callback, String flowSecret) {
    return client.createAuthorizationUri(callback, flowSecret);
  }

  /** Handles the provider's redirect. Only a user's first sign-in needs the primary. */
  public Principal finishSignIn(URI callback, String flowSecret, String state, String code) {
    long precedingVersion = catalog.syncView().getVersion();
    OidcClient.Identity identity = client.redeemCode(callback, flowSecret, state, code);
    Optional<Account> linked =
        catalog.findInInstallation(view -> view.findUserByExternalId(identity.externalId()));
    if (linked.isEmpty()) {
      createOrLinkUser(identity);
    } else if (linked.get().getDirectoryEntry().getDeleted() && linked.get().getSuspended()) {
      moveLink(linked.get(), identity);
    }
    Principal principal =
        authenticator
            .authenticateCredential(
                Credential.newBuilder().setExternalId(identity.externalId()).build())
            .orElseThrow(() -> new RefusedException(Code.FORBIDDEN, "this account is suspended"));
    teams.reportGroups(
        principal, identity.groups(), identity.getSignInMillis(clock.millis()), precedingVersion);
    return principal;
  }

  /** A deleted account keeps its link, and so bars its user, until they are provisioned again. */
  private void moveLink(Account deleted, OidcClient.Identity identity) {
    catalog
        .findInInstallation(view -> findProvisionedUser(view, identity))
        .ifPresent(provisioned -> {
          execute(
              CatalogCommand.newBuilder()
                  .setUpdateAccount(
                      UpdateAccount.newBuilder().setId(deleted.getId()).setExternalId("")));
          linkUser(provisioned, identity);
        });
  }

  /** The directory has named this account's person itself, so no address need be verified. */
  private static Optional<Account> findProvisionedUser(
      CatalogView view, OidcClient.Identity identity) {
    return view.findUserByDirectoryName(identity.login())
        .filter(user -> user.getExternalId().isEmpty());
  }

  private void createOrLinkUser(OidcClient.Identity identity) {
    Optional<Account> provisioned = findProvisionedUser(catalog.view(), identity);
    if (provisioned.isPresent()) {
      linkUser(provisioned.get(), identity);
      return;
    }
    // Many providers use the email address as the user name.
    String login = Splitter.on('@').splitToList(identity.login()).getFirst();
    CatalogView view = catalog.view();
    Optional<Account> existing =
        view.findAccount(login)
            .or(() ->
                view.findUserByEmail(identity.verifiedEmail())
                    .filter(user ->
                        user.getType() == Account.Type.USER && user.getExternalId().isEmpty()));
    if (existing.isEmpty()) {
      // CODEOWNERS matches nobody by an address that two accounts have.
      String email = view.isEmailUsed(identity.verifiedEmail()) ? "" : identity.verifiedEmail();
      execute(
          CatalogCommand.newBuilder()
              .setCreateUser(
                  Account.newBuilder()
                      .setLogin(login)
                      .setDisplayName(identity.name())
                      .setEmail(email)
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
    linkUser(account, identity);
  }

  private void linkUser(Account account, OidcClient.Identity identity) {
    execute(
        CatalogCommand.newBuilder()
            .setUpdateAccount(
                UpdateAccount.newBuilder()
                    .setId(account.getId())
                    .setExternalId(identity.externalId())));
  }

  private void execute(CatalogCommand.Builder command) {
    catalog.execute(Actor.getDefaultInstance(), command, "");
  }
}
