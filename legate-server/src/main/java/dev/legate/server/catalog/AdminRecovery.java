package dev.legate.server.catalog;

import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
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

  /** Refuses a login for which {@link #CREATE_TOKEN} would fail, before a recovery starts. */
  public static final RpcMethod<StringValue, Empty> CHECK_LOGIN =
      RpcMethod.unary(
          "Catalog/CheckAdminLogin", StringValue.getDefaultInstance(), Empty.getDefaultInstance());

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

  Empty checkLogin(String login) {
    // A promotion can still bring an administrator who is newer than the backup.
    if (federation.getRole().state() == SiteReport.State.SERVING) {
      var _ = requireActiveAdmin(login);
    }
    return Empty.getDefaultInstance();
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
