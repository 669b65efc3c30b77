package dev.legate.core.alias;

import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.kv.Key;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.BranchAlias.State;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.RefChange;
import java.util.Optional;

/** Emits and applies the changes of aliases. */
public final class AliasRows {
  private AliasRows() {}

  public static void apply(ChangeContext context, BranchAlias alias) {
    context.checkFromOwner(alias.getStoredRef());
    boolean present = alias.getState() != State.REMOVED;
    context
        .tables()
        .putOrDelete(AliasView.BY_STORED_REF, Key.of(alias.getStoredRef()), alias, present);
    context
        .tables()
        .putOrDelete(
            AliasView.BY_USER,
            Key.of(alias.getUserId()).add(alias.getName()).add(alias.getStoredRef()),
            alias,
            present);
    context
        .tables()
        .putOrDelete(
            AliasView.UNCLAIMED_BY_NAME,
            Key.of(alias.getName()).add(alias.getStoredRef()),
            alias,
            alias.getState() == State.UNCLAIMED);
    PendingClaims.update(context.tables(), alias, alias.getState() == State.PROVISIONAL);
  }

  /** Marks the update of a provisional branch, and ends the alias of a branch that it deletes. */
  public static void prepareRefChange(CommandContext context, RefChange.Builder change) {
    Optional<BranchAlias> live =
        AliasView.findByStoredRef(context.view(), change.getName())
            .filter(alias -> alias.getState() != State.DELETED);
    if (live.isEmpty()) {
      return;
    }
    BranchAlias alias = live.get();
    if (alias.getState() == State.PROVISIONAL) {
      change.setProvisionalName(alias.getName());
    }
    if (change.getNewId().isEmpty()) {
      // The creator's clones still track the name, and must not pull another branch. Unless this
      // site owns the name, such a branch may have yet to arrive.
      boolean isFree =
          context.view().refs().findOverlappingRef(alias.getName()).isEmpty()
              && context.view().leases().getOwner(alias.getName()).equals(context.site());
      setState(
          context,
          alias,
          isFree || change.getRenamedTo().equals(alias.getName()) ? State.REMOVED : State.DELETED);
    }
  }

  /** Removes the actor's alias {@code name}, if there is one. Its branch keeps the stored name. */
  public static void dismissAlias(CommandContext context, String name) {
    Optional<BranchAlias> found =
        openActorView(context)
            .findAnyOverlappingAlias(name)
            .filter(alias -> alias.getName().equals(name));
    if (found.isEmpty()) {
      return;
    }
    BranchAlias alias = found.get();
    if (AliasView.findByStoredRef(context.view(), alias.getStoredRef())
        .equals(Optional.of(alias))) {
      context.requireOwner(alias.getStoredRef());
      setState(context, alias, State.REMOVED);
    } else {
      context.emit(Change.newBuilder().setSetting(StoredRedirects.toRemoval(alias)));
    }
  }

  static AliasView openActorView(CommandContext context) {
    return new AliasView(context.view(), context.actor().getUserId(), context.writerSite());
  }

  static void setState(CommandContext context, BranchAlias alias, State state) {
    context.emit(Change.newBuilder().setAlias(alias.toBuilder().setState(state)));
  }
}
