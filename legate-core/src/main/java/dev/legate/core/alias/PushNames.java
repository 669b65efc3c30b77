package dev.legate.core.alias;

import static dev.legate.core.ref.RefNames.shortenBranch;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.lease.Delegations;
import dev.legate.core.lease.SiteScopes;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.BranchAlias.State;
import dev.legate.core.proto.Push;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.ref.RefNames;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Maps the names in one push to stored refs: those of the actor's aliases, and those of the new
 * branches that become provisional.
 */
public final class PushNames {
  /**
   * From this size on, one read of all the actor's aliases can replace a read for each component of
   * each name. The record then depends on all of them, which a small push avoids.
   */
  private static final int MIN_BULK_UPDATE_COUNT = 100;

  private final CommandContext context;
  private final ProjectView view;
  private final Push push;
  private final AliasView aliases;
  private final boolean mayHaveAliases;
  private final Set<String> deletedNames;
  private final NavigableSet<String> usedNames = new TreeSet<>();
  private final BiMap<String, String> storedRefsByName = HashBiMap.create();
  private final Map<String, String> newStoredRefsByName = new LinkedHashMap<>();

  public PushNames(CommandContext context, Push push) {
    this.context = context;
    this.view = context.view();
    this.push = push;
    this.aliases = AliasRows.openActorView(context);
    this.mayHaveAliases = push.getUpdatesCount() < MIN_BULK_UPDATE_COUNT || aliases.hasAnyRow();
    this.deletedNames =
        push.getUpdatesList().stream()
            .filter(update -> update.getNewId().isEmpty())
            .map(RefUpdate::getName)
            .collect(Collectors.toSet());
    push.getUpdatesList().forEach(update -> usedNames.add(update.getName()));
  }

  /** Selects the stored ref of {@code update}, or refuses it. */
  public void resolveUpdate(RefUpdate update) {
    String name = update.getName();
    Optional<BranchAlias> alias =
        mayHaveAliases ? aliases.findOverlappingAlias(name) : Optional.empty();
    if (alias
        .filter(found -> isRenamedToOwnName(found) && found.getName().equals(name))
        .isPresent()) {
      return;
    }
    if (alias.isPresent() && alias.get().getName().equals(name)) {
      followAlias(alias.get());
    } else if (alias.isPresent() && !deletedNames.contains(alias.get().getName())) {
      throw new RefusedException(
          Code.ALREADY_EXISTS,
          "cannot create %s because %s exists".formatted(name, alias.get().getName()));
    } else if (isCreation(update)) {
      requireNotClaimed(name);
      if (needsOtherSite(name)) {
        Optional<String> formerRef =
            mayHaveAliases
                ? StoredNames.findFormerName(aliases, name, usedNames)
                : Optional.empty();
        formerRef
            .or(() -> StoredNames.selectName(view, name, usedNames))
            .ifPresent(storedRef -> {
              usedNames.add(storedRef);
              newStoredRefsByName.put(name, storedRef);
            });
      }
    }
  }

  /** Emits the new aliases, and returns the push with stored names. */
  public Push emitAliases() {
    // A provisional branch stays at this site, so it cannot join an atomic push at another.
    if (push.getAtomic()
        && !newStoredRefsByName.isEmpty()
        && !push.getUpdatesList().stream().allMatch(this::isLocal)) {
      newStoredRefsByName.clear();
    }
    if (!newStoredRefsByName.keySet().containsAll(push.getDelegatedNamesList())) {
      throw Delegations.refuseUnclaimed();
    }
    newStoredRefsByName.forEach(this::emitAlias);
    Push.Builder resolved = push.toBuilder();
    for (RefUpdate.Builder update : resolved.getUpdatesBuilderList()) {
      if (mayHaveAliases && isCreation(update.build())) {
        removeDeletedAliases(update.getName());
      }
      update
          .setName(getStoredRef(update.getName()))
          .setRenamedTo(getStoredRef(update.getRenamedTo()));
      if (update.hasReviewUpload()) {
        AliasResolver.resolveUpload(aliases, update.getReviewUploadBuilder());
      }
    }
    return resolved.build();
  }

  /** Returns {@code refusal} with the pushed names as its subjects. */
  public Refusal restoreSubjects(Refusal refusal) {
    Refusal.Builder restored = refusal.toBuilder().clearCauses();
    refusal.getCausesList().forEach(cause -> restored.addCauses(restoreSubjects(cause)));
    return restored
        .setSubject(
            storedRefsByName.inverse().getOrDefault(refusal.getSubject(), refusal.getSubject()))
        .build();
  }

  private boolean isRenamedToOwnName(BranchAlias alias) {
    return deletedNames.contains(alias.getStoredRef())
        && push.getUpdatesList().stream()
            .anyMatch(update ->
                update.getName().equals(alias.getStoredRef())
                    && update.getRenamedTo().equals(alias.getName()));
  }

  private void followAlias(BranchAlias alias) {
    if (alias.getState() == State.DELETED) {
      throw new RefusedException(
          Code.CONFLICT,
          "your branch %s %s, and another user's branch has that name; push to another name, or dismiss your alias to change theirs"
              .formatted(
                  shortenBranch(alias.getName()),
                  alias.getRescueRef().isEmpty()
                      ? "no longer exists"
                      : "is saved as " + alias.getRescueRef()));
    }
    if (!usedNames.add(alias.getStoredRef())) {
      throw new RefusedException(
          Code.INVALID, "two refs of this push resolve to " + alias.getStoredRef());
    }
    storedRefsByName.put(alias.getName(), alias.getStoredRef());
  }

  /** A colleague who tracked the provisional name would otherwise fork the branch unawares. */
  private void requireNotClaimed(String name) {
    StoredNames.findClaim(view, name)
        .filter(claim -> claim.getUserId() != context.actor().getUserId() && !push.getImported())
        .ifPresent(claim -> {
          throw new RefusedException(
              Code.CONFLICT,
              "%s was provisional, and is now named %s; fetch, and push to that name"
                  .formatted(shortenBranch(name), shortenBranch(claim.getRenamedTo())));
        });
  }

  /** A name under a site's own prefix is addressed to that site. */
  private boolean needsOtherSite(String name) {
    return push.getAllowsProvisional()
        && !context.command().hasForwarding()
        && !SiteScopes.isUnderSiteName(view, name)
        && (push.getDelegatedNamesList().contains(name)
            || !NameAvailability.listMissingScopes(view, name, context.site()).isEmpty())
        && NameAvailability.isAvailable(view, name, context.site());
  }

  private boolean isLocal(RefUpdate update) {
    return RefNames.isUpload(update.getName())
        || newStoredRefsByName.containsKey(update.getName())
        || view.leases().getOwner(getStoredRef(update.getName())).equals(context.site());
  }

  private void emitAlias(String name, String storedRef) {
    Optional<String> overlapping =
        aliases
            .findOverlappingAlias(name)
            .map(BranchAlias::getName)
            .filter(other -> !deletedNames.contains(other));
    if (overlapping.isPresent()) {
      throw new RefusedException(
          Code.ALREADY_EXISTS, "cannot create both %s and %s".formatted(overlapping.get(), name));
    }
    BranchAlias alias =
        BranchAlias.newBuilder()
            .setName(name)
            .setStoredRef(storedRef)
            .setUserId(context.actor().getUserId())
            .setLogin(context.actor().getLogin())
            .setSite(context.site())
            .setCreatedAtMillis(context.timeMillis())
            .setFirstVersion(view.refs().getState(storedRef).getVersion() + 1)
            .build();
    AliasRows.setState(context, alias, State.PROVISIONAL);
    context.result().addNewAliases(alias);
    storedRefsByName.put(name, storedRef);
  }

  /** Such an alias would hide the next branch that somebody else gives this name. */
  private void removeDeletedAliases(String name) {
    aliases.listRows(name).stream()
        .filter(alias -> alias.getState() == State.DELETED)
        .filter(alias -> view.leases().getOwner(alias.getStoredRef()).equals(context.site()))
        .forEach(alias -> AliasRows.setState(context, alias, State.REMOVED));
  }

  private String getStoredRef(String name) {
    return storedRefsByName.getOrDefault(name, name);
  }

  private static boolean isCreation(RefUpdate update) {
    return RefNames.isBranch(update.getName())
        && update.getOldId().isEmpty()
        && !update.getNewId().isEmpty();
  }
}
