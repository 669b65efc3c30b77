package dev.legate.server.auth;

import com.google.protobuf.ByteString;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Refusal.Code;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Users whom this site has suspended by itself, which it can do during a cut. */
public final class LocalSuspensions {
  private static final Logger logger = LoggerFactory.getLogger(LocalSuspensions.class);
  private static final String KEY_PREFIX = "suspension/";

  private final Catalog catalog;

  public LocalSuspensions(Catalog catalog) {
    this.catalog = catalog;
  }

  public boolean isSuspended(long userId) {
    return catalog.local().find(KEY_PREFIX + userId).isPresent();
  }

  public List<String> listLogins(Principal caller) {
    caller.requireSiteAdmin();
    return catalog.syncLocal().list(KEY_PREFIX).values().stream()
        .map(ByteString::toStringUtf8)
        .toList();
  }

  public void setSuspended(Principal caller, Account user, boolean suspended) {
    caller.requireSiteAdmin();
    if (user.getId() == caller.id()) {
      throw new RefusedException(Code.FORBIDDEN, "administrators cannot suspend themselves");
    }
    LocalMutation.Builder mutation = LocalMutation.newBuilder().setKey(KEY_PREFIX + user.getId());
    if (suspended) {
      mutation.setValue(user.getLoginBytes());
    }
    catalog.writeLocal(List.of(mutation.build()));
    logger.info(
        "Local suspension changed: user={}, suspended={}, actor={}",
        user.getLogin(),
        suspended,
        caller.login());
    catalog.syncAllNodes();
  }
}
