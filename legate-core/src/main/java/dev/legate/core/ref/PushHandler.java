package dev.legate.core.ref;

import com.google.common.collect.Maps;
import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.alias.PushNames;
import dev.legate.core.imports.ImportView;
import dev.legate.core.imports.Mirrors;
import dev.legate.core.lease.Handoff;
import dev.legate.core.lease.Placement;
import dev.legate.core.lease.ScopeQueries;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Push;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.review.ReviewStateMachine;
import dev.legate.core.review.ReviewView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Evaluates a push: all of its ref updates and their review changes become one record. */
public final class PushHandler {
  /**
   * A replica needs a call for each lease that it borrows, whereas the primary recalls in batches.
   */
  private static final int MAX_REPLICA_LOAN_COUNT = 16;

  private PushHandler() {}

  public static void handle(CommandContext context, Push push) {
    Set<String> names = new HashSet<>();
    checkEach(
        push.getUpdatesList(),
        update -> {
          if (!names.add(update.getName())) {
            throw new RefusedException(
                Code.INVALID, "the push names %s twice".formatted(update.getName()));
          }
          boolean isDeletionByAdmin =
              update.getNewId().isEmpty() && context.command().getActor().getAdmin();
          requireWritableName(
              context.view(), update.getName(), push.getImported() || isDeletionByAdmin);
          // An import keeps the names that another host has accepted.
          if (update.getOldId().isEmpty() && !update.getNewId().isEmpty() && !push.getImported()) {
            requireUnambiguousName(update.getName());
          }
        });
    PushNames storedNames = new PushNames(context, push);
    checkEach(push.getUpdatesList(), storedNames::resolveUpdate);
    Push resolved = storedNames.emitAliases();
    try {
      requireSingleOwner(context, resolved);
      handleUpdates(context, resolved);
    } catch (RefusedException e) {
      throw new RefusedException(storedNames.restoreSubjects(e.getRefusal()));
    }
  }

  /** Evaluates updates of stored refs that this site owns. */
  public static void handleUpdates(CommandContext context, Push push) {
    List<RefState> previousBranches =
        push.getUpdatesList().stream()
            .map(RefUpdate::getName)
            .filter(RefNames::isBranch)
            .map(context.view().refs()::getState)
            .toList();
    Map<String, String> oldNamesByNewName = new LinkedHashMap<>();
    push.getUpdatesList().stream()
        .filter(update -> !update.getRenamedTo().isEmpty())
        .forEach(update -> oldNamesByNewName.put(update.getRenamedTo(), update.getName()));
    List<RefUpdate> deferredUpdates = new ArrayList<>();
    // Deletions go first, so that one push can replace "a" with "a/b".
    List<Refusal> causes =
        collectRefusals(
            push.getUpdatesList().stream()
                .sorted(Comparator.comparing(update -> !update.getNewId().isEmpty()))
                .toList(),
            update -> {
              updateRef(context, update, oldNamesByNewName.getOrDefault(update.getName(), ""));
              // A revision records its target's tip, which this push may also update.
              if (!update.getNewId().isEmpty()) {
                deferredUpdates.add(update);
              } else {
                updateReviews(context, update);
              }
            });
    causes.addAll(collectRefusals(deferredUpdates, update -> updateReviews(context, update)));
    requireNoRefusal(causes);
    // Leases move last, because creating "a" needs the lease of a deleted "a/b".
    if (!context.command().hasClaimBranch()) {
      oldNamesByNewName.forEach(
          (newName, oldName) -> Handoff.keepHomeSite(context, oldName, newName));
    }
    for (RefState previous : previousBranches) {
      // A rename does not show where the branch is pushed.
      if (!oldNamesByNewName.containsKey(previous.getName())) {
        Handoff.moveLeaseIfDue(context, previous);
      }
      if (push.getAtomic() && context.view().leases().findLoan(previous.getName()).isPresent()) {
        Placement.advanceMove(context, previous.getName());
      }
    }
  }

  private static void updateRef(CommandContext context, RefUpdate update, String renamedFrom) {
    String name = update.getName();
    if (RefNames.isUpload(name)) {
      return;
    }
    if (update.hasSourceBranch() && context.command().hasForwarding()) {
      requireCurrentSource(context, update.getSourceBranch());
    }
    if (!Mirrors.ignoresProtection(context, update)) {
      Protection.requirePushAllowed(context, update);
    }
    RefChange.Builder change =
        RefChange.newBuilder()
            .setName(name)
            .setOldId(update.getOldId())
            .setNewId(update.getNewId());
    change.setRenamedFrom(renamedFrom).setRenamedTo(update.getRenamedTo());
    change.setImported(context.command().getPush().getImported());
    change.setClaim(context.command().hasClaimBranch());
    if (change.getClaim() && !renamedFrom.isEmpty()) {
      change.setProvisionalVersion(
          context.view().refs().findCreation(renamedFrom).orElseThrow().getVersion());
    }
    Refs.update(context, change);
  }

  /** A lagging site would otherwise tag a commit that the branch has left, perhaps for good. */
  private static void requireCurrentSource(CommandContext context, RefState source) {
    RefState current = context.view().refs().getState(source.getName());
    // A claim renames a branch, which deletes its stored name.
    if (current.getVersion() > source.getVersion()
        && !current.getObjectId().isEmpty()
        && !current.getObjectId().equals(source.getObjectId())) {
      throw new RefusedException(
          Code.CONFLICT,
          "%s is %s at %s, but this site still has %s; try again, or name a commit"
              .formatted(
                  source.getName(), current.getObjectId(), context.site(), source.getObjectId()));
    }
  }

  private static void updateReviews(CommandContext context, RefUpdate update) {
    if (RefNames.isUpload(update.getName())) {
      ReviewStateMachine.handleUpload(context, update);
    } else if (RefNames.isBranch(update.getName()) && !leavesReviewsToImport(context, update)) {
      ReviewStateMachine.handleBranchUpdate(context, update);
    }
  }

  /** The import brings such reviews up to date itself, with the old host's users and times. */
  private static boolean leavesReviewsToImport(CommandContext context, RefUpdate update) {
    return context.command().getPush().getImported()
        && new ReviewView(context.view())
            .listOpenBySource(RefNames.shortenBranch(update.getName())).stream()
                .allMatch(new ImportView(context.view())::followsSource);
  }

  private static void requireWritableName(ProjectView view, String name, boolean allowsRescueRef) {
    if (name.length() > RefNames.MAX_LENGTH) {
      throw new RefusedException(
          Code.INVALID,
          "the ref name has %d characters; the limit is %d"
              .formatted(name.length(), RefNames.MAX_LENGTH));
    }
    if (!name.startsWith("refs/") || name.indexOf('/', "refs/".length()) < 0) {
      throw new RefusedException(
          Code.INVALID, "%s is not of the form refs/CATEGORY/NAME".formatted(name));
    }
    if (RefNames.isReviewRef(name)) {
      throw new RefusedException(
          Code.FORBIDDEN,
          "review refs are read-only; push to the review's branch or to refs/for/TARGET");
    }
    if (name.startsWith(RefNames.RESCUE_PREFIX) && !allowsRescueRef) {
      throw new RefusedException(
          Code.FORBIDDEN, "rescue refs are read-only; an administrator can delete them");
    }
    if (ScopeQueries.isSiteScope(view, name)) {
      throw new RefusedException(
          Code.FORBIDDEN,
          "the branch name %1$s is reserved for the site; use %1$s/NAME"
              .formatted(RefNames.shortenBranch(name)));
    }
  }

  /** Git reads such a short name as another ref or as an option. */
  private static void requireUnambiguousName(String name) {
    for (String prefix : List.of(RefNames.BRANCH_PREFIX, RefNames.TAG_PREFIX, "refs/")) {
      if (name.equals(prefix + "HEAD")
          || name.startsWith(prefix + "refs/")
          || name.startsWith(prefix + "-")) {
        throw new RefusedException(
            Code.INVALID,
            "the name \"%s\" is ambiguous; a new name must not be HEAD, or start with refs/ or -"
                .formatted(name.substring(prefix.length())));
      }
    }
  }

  private static void requireSingleOwner(CommandContext context, Push push) {
    Map<String, String> ownersByName = new LinkedHashMap<>();
    checkEach(
        push.getUpdatesList(),
        update ->
            ownersByName.put(
                update.getName(),
                RefNames.isUpload(update.getName())
                    ? ReviewStateMachine.findUploadOwner(context, update)
                    : context.view().leases().getOwner(update.getName())));
    if (ownersByName.values().stream().allMatch(context.site()::equals)) {
      return;
    }
    boolean singleOwner = Set.copyOf(ownersByName.values()).size() == 1;
    if (push.getAtomic() && !singleOwner) {
      requireBorrowed(context, push, ownersByName);
      return;
    }
    List<Refusal> causes =
        ownersByName.entrySet().stream()
            .map(entry ->
                RefusedException.forOtherOwner(entry.getKey(), entry.getValue()).getRefusal())
            .toList();
    Refusal.Builder refusal =
        singleOwner
            ? causes.getFirst().toBuilder()
            : Refusal.newBuilder()
                .setCode(Code.MIXED_OWNERS)
                .setMessage("the refs have several owners: " + describeOwners(causes));
    throw new RefusedException(refusal.addAllCauses(causes).build());
  }

  /**
   * Never borrows a branch under its owner's name, which a cut would leave without a writer.
   * Otherwise prefers the user's site, so that a cut leaves that site's branches with it. An upload
   * asks for the leases of its reviews itself.
   */
  private static void requireBorrowed(
      CommandContext context, Push push, Map<String, String> ownersByName) {
    ProjectView view = context.view();
    Map<String, String> siteBranchesByOwner = new LinkedHashMap<>();
    ownersByName.forEach((name, owner) -> {
      if (name.startsWith(RefNames.BRANCH_PREFIX + owner + "/")) {
        siteBranchesByOwner.putIfAbsent(owner, name);
      }
    });
    siteBranchesByOwner.forEach((owner, name) -> {
      if (siteBranchesByOwner.size() > 1 || !canBorrow(view, owner, ownersByName)) {
        throw new RefusedException(
            Code.CONFLICT,
            ("%s always stays with %s, which cannot borrow the other refs of this atomic change;"
                    + " push without --atomic, or first rename the branch to an unprotected name outside the sites' prefixes")
                .formatted(name, owner));
      }
      context.requireOwner(name);
    });
    List<String> foreignNames = listForeignNames(context.site(), ownersByName);
    if (siteBranchesByOwner.isEmpty()
        && (context.command().hasForwarding() || !canBorrow(view, context.site(), ownersByName))) {
      context.requirePrimary(foreignNames.getFirst());
    }
    List<String> leasable = foreignNames.stream().filter(Scopes::isTreeScope).toList();
    if (!leasable.isEmpty()) {
      context.requestLeases(leasable, () -> handleUpdates(context, push));
    }
  }

  private static boolean canBorrow(
      ProjectView view, String site, Map<String, String> ownersByName) {
    List<String> names = listForeignNames(site, ownersByName);
    return site.equals(view.state().getPrimary())
        || (names.size() <= MAX_REPLICA_LOAN_COUNT
            && names.stream()
                .allMatch(name ->
                    RefNames.isBranch(name)
                        && Protection.findPatternBlockingGrant(view, name).isEmpty()));
  }

  private static List<String> listForeignNames(String site, Map<String, String> ownersByName) {
    return List.copyOf(Maps.filterValues(ownersByName, owner -> !owner.equals(site)).keySet());
  }

  /** Names one ref for each owner. */
  private static String describeOwners(List<Refusal> causes) {
    Map<String, String> messagesByOwner = new LinkedHashMap<>();
    causes.forEach(cause -> messagesByOwner.putIfAbsent(cause.getOwner(), cause.getMessage()));
    return String.join(" and ", messagesByOwner.values());
  }

  /** Runs {@code action} on every update, then refuses with one cause for each refused ref. */
  private static void checkEach(List<RefUpdate> updates, Consumer<RefUpdate> action) {
    requireNoRefusal(collectRefusals(updates, action));
  }

  private static List<Refusal> collectRefusals(
      List<RefUpdate> updates, Consumer<RefUpdate> action) {
    List<Refusal> causes = new ArrayList<>();
    for (RefUpdate update : updates) {
      try {
        action.accept(update);
      } catch (RefusedException e) {
        causes.add(e.getRefusal().toBuilder().setSubject(update.getName()).build());
      }
    }
    return causes;
  }

  private static void requireNoRefusal(List<Refusal> causes) {
    // Borrowing is pointless while another ref is refused for good.
    if (causes.stream().anyMatch(cause -> cause.getCode() != Code.LEASE_REQUIRED)) {
      causes.removeIf(cause -> cause.getCode() == Code.LEASE_REQUIRED);
    }
    if (!causes.isEmpty()) {
      throw new RefusedException(causes.getFirst().toBuilder().addAllCauses(causes).build());
    }
  }
}
