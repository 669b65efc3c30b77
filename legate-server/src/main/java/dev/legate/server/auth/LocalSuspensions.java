package dev.legate.server.auth;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.SiteSettings;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteMethod;
import java.util.ArrayList;
import java.util.List;

/** Users whom this site has suspended by itself, which it can do during a cut. */
public final class LocalSuspensions {

  private static final String KEY_PREFIX = "suspension/";

  private static final SiteMethod<Int64Value, BoolValue> IS_SUSPENDED =
      new SiteMethod<>("catalog.isSuspended", Int64Value.parser(), BoolValue.parser());

  /** The sites that have suspended a user, and those that could not be asked. */
  public record SiteReport(List<String> suspendingSites, List<String> unreachableSites) {}

  private final Catalog catalog;
  private final Federation federation;

  public LocalSuspensions(Catalog catalog, Federation federation) {
    this.catalog = catalog;
    this.federation = federation;
    federation.register(
        IS_SUSPENDED,
        (_, _, userId) -> BoolValue.of(isSuspended(catalog.syncSettings(), userId.getValue())));
  }

  public SiteReport querySites(Principal caller, long userId) {
    caller.requireSiteAdmin();
    List<String> suspendingSites = new ArrayList<>();
    List<String> unreachableSites = new ArrayList<>();
    for (String site : federation.sites()) {
      try {
        if (federation.call(site, CATALOG_ID, IS_SUSPENDED, Int64Value.of(userId)).getValue()) {
          suspendingSites.add(site);
        }
      } catch (RefusedException | OutcomeUnknownException e) {
        unreachableSites.add(site);
      }
    }
    catalog.requireUnrevoked(caller.toActor());
    return new SiteReport(suspendingSites, unreachableSites);
  }

  public boolean isSuspended(long userId) {
    return isSuspended(catalog.settings(), userId);
  }

  static boolean isSuspended(SiteSettings settings, long userId) {
    return settings.find(KEY_PREFIX + userId).isPresent();
  }

  /** Returns the logins that format 3 had suspended, which kept no record of a suspension's end. */
  public static List<String> listLegacyLogins(ProjectView catalog) {
    SiteSettings settings = new SiteSettings(catalog);
    return catalog.local().list(KEY_PREFIX).entrySet().stream()
        .filter(entry -> settings.findRow(catalog.site(), entry.getKey()).isEmpty())
        .map(entry -> entry.getValue().toStringUtf8())
        .toList();
  }

  public List<String> listLogins(Principal caller) {
    caller.requireSiteAdmin();
    return catalog.syncSettings().list(KEY_PREFIX).stream().map(ByteString::toStringUtf8).toList();
  }

  public void setSuspended(Principal caller, Account user, boolean suspended, String requestId) {
    caller.requireSiteAdmin();
    if (user.getId() == caller.id()) {
      throw new RefusedException(Code.FORBIDDEN, "administrators cannot suspend themselves");
    }
    writeSuspension(user, suspended, caller.toActor(), requestId);
  }

  /** Stores a change that the caller has authorized. */
  public void writeSuspension(Account user, boolean suspended, Actor actor, String requestId) {
    LocalMutation.Builder mutation = LocalMutation.newBuilder().setKey(KEY_PREFIX + user.getId());
    if (suspended) {
      mutation.setValue(user.getLoginBytes());
    }
    catalog.writeSetting(actor, mutation.build(), requestId);
  }
}
