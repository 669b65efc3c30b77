package dev.legate.core.alias;

import dev.legate.core.CommandContext;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.RefChange;
import dev.legate.core.ref.RefNames;
import java.util.Optional;

/**
 * Protects the users of a branch that only a sealed site had, and that a rescue could not replay.
 * Their clones still track its name, which may belong to another branch in the surviving history.
 */
public final class RescueAliases {
  private RescueAliases() {}

  /** Gives the orphan's author an alias that hides such a branch. */
  public static void hideOtherBranch(
      CommandContext context, Orphan orphan, RefChange change, String rescueRef) {
    // Everybody who pushed the branch has a row of their own.
    String rowName = rescueRef + "/" + orphan.getActor().getUserId();
    if (RefNames.isBranch(change.getName())
        && AliasView.findByStoredRef(context.view(), rowName).isEmpty()) {
      findTrackedName(context, orphan, change, rescueRef)
          .map(name ->
              BranchAlias.newBuilder()
                  .setName(name)
                  .setStoredRef(rowName)
                  .setRescueRef(rescueRef)
                  .setUserId(orphan.getActor().getUserId())
                  .setLogin(orphan.getActor().getLogin())
                  .setSite(context.site())
                  .setCreatedAtMillis(orphan.getTimeMillis())
                  .build())
          .ifPresent(alias -> AliasRows.setState(context, alias, BranchAlias.State.DELETED));
    }
  }

  /** Returns nothing for a branch from before the fork, which is the same in both histories. */
  private static Optional<String> findTrackedName(
      CommandContext context, Orphan orphan, RefChange change, String rescueRef) {
    if (!change.getOldId().isEmpty()) {
      return context
          .view()
          .tables()
          .findFirst(AliasView.BY_STORED_REF, Key.ofPrefix(rescueRef + "/"), ScanOrder.ASCENDING)
          .map(_ -> change.getName())
          .filter(_ -> change.getProvisionalName().isEmpty());
    }
    return orphan.getAliasesList().stream()
        .filter(alias -> alias.getStoredRef().equals(change.getName()))
        .map(BranchAlias::getName)
        .findFirst()
        .or(() -> Optional.of(change.getName()));
  }
}
