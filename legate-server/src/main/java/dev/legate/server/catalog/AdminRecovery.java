package dev.legate.server.catalog;

import com.google.protobuf.StringValue;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteRole;
import dev.legate.federation.proto.SiteReport;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.LocalSuspensions;
import dev.legate.server.auth.TokenScope;
import dev.legate.server.auth.proto.AdminRecoveryRequest;
import dev.legate.server.catalog.UserService.CreatedToken;
import dev.legate.server.catalog.UserService.TokenRequest;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Issues a token to an administrator who has lost all credentials. The caller proves to operate the
 * primary with one of its nodes' private keys, which can already write the catalog.
 */
public final class AdminRecovery {
  /** Returns the secret of the new token. */
  public static final RpcMethod<AdminRecoveryRequest, StringValue> CREATE_TOKEN =
      RpcMethod.unary(
          "Catalog/RecoverAdmin",
          AdminRecoveryRequest.getDefaultInstance(),
          StringValue.getDefaultInstance());

  /** Starts or continues this site's promotion, and returns what it waits for until it is done. */
  public static final RpcMethod<AdminRecoveryRequest, StringValue> PROMOTE_SITE =
      RpcMethod.unary(
          "Catalog/PromoteSite",
          AdminRecoveryRequest.getDefaultInstance(),
          StringValue.getDefaultInstance());

  private static final Logger logger = LoggerFactory.getLogger(AdminRecovery.class);

  private final Catalog catalog;
  private final Federation federation;
  private final UserService users;
  private final LocalSuspensions suspensions;
  private final Clock clock;

  AdminRecovery(
      Catalog catalog,
      Federation federation,
      UserService users,
      LocalSuspensions suspensions,
      Clock clock) {
    this.catalog = catalog;
    this.federation = federation;
    this.users = users;
    this.suspensions = suspensions;
    this.clock = clock;
  }

  StringValue promoteSite(AdminRecoveryRequest request) {
    if (federation.getRole().state() != SiteReport.State.PROMOTING) {
      // A mistyped login must not start a promotion, which cannot be undone.
      var _ = requireActiveAdmin(request.getLogin());
      federation.promoteSite(
          Actor.getDefaultInstance(),
          Set.copyOf(request.getLostSitesList()),
          request.getKeepCredentials());
    }
    SiteRole role = federation.getRole();
    return StringValue.of(
        role.state() == SiteReport.State.PROMOTING
            ? "%d of %d projects. %s"
                .formatted(role.completedProjects(), role.totalProjects(), role.reason())
                .strip()
            : "");
  }

  StringValue createToken(NodeIdentity caller, AdminRecoveryRequest request) {
    if (!federation.isPrimary()) {
      throw new RefusedException(
          Code.FORBIDDEN, "run this on a node of the primary, " + federation.primary());
    }
    Account admin = requireActiveAdmin(request.getLogin());
    CreatedToken created =
        users.createRecoveryToken(
            admin.getId(),
            new TokenRequest(
                "Recovered on " + caller.node(),
                List.of(TokenScope.SITE_ADMIN.toString()),
                clock.instant().plus(Duration.ofDays(request.getLifetimeDays()))));
    if (suspensions.isSuspended(admin.getId())) {
      suspensions.writeSuspension(admin, false, Actor.getDefaultInstance(), /* requestId= */ "");
    }
    logger.warn(
        "Issued a recovery token: login={}, tokenId={}, node={}",
        admin.getLogin(),
        created.token().getId(),
        caller.node());
    return StringValue.of(created.secret());
  }

  private Account requireActiveAdmin(String login) {
    CatalogView view = catalog.syncView();
    List<Account> admins =
        view.listActiveSiteAdminIds().stream().map(view::requireAccount).toList();
    return view.findUser(login)
        .filter(admins::contains)
        .orElseThrow(() ->
            new RefusedException(
                Code.INVALID,
                "%s is not one of the active administrators: %s"
                    .formatted(login, admins.stream().map(Account::getLogin).toList())));
  }
}
