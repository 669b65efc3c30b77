package dev.legate.server.catalog;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.base.Splitter;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.core.ref.Protection;
import dev.legate.core.ref.RefNames;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.git.RefFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** Selects a project's default branch, and protects a branch before it becomes the default. */
public final class DefaultBranches {
  private static final List<String> CONVENTIONAL_NAMES = List.of("main", "master", "trunk");

  private final Catalog catalog;
  private final SiteLog cluster;
  private final Federation federation;

  DefaultBranches(Catalog catalog, SiteLog cluster, Federation federation) {
    this.catalog = catalog;
    this.cluster = cluster;
    this.federation = federation;
  }

  /**
   * Replaces a default branch that does not exist, after a push that created {@code refNames}.
   *
   * @return the lines to add to the push's output
   */
  public List<String> replaceIfMissing(ProjectAccess access, Set<String> refNames) {
    try {
      Optional<String> branch = findReplacement(access, refNames);
      if (branch.isEmpty()) {
        return List.of();
      }
      checkName(branch.get());
      CatalogCommand.Builder update = CatalogCommand.newBuilder();
      update.getUpdateProjectBuilder().setId(access.projectId()).setDefaultBranch(branch.get());
      // This site may lack a default branch that the primary already has.
      CommandResult protection =
          federation.execute(
              access
                  .newCommand("")
                  .setProtectDefaultBranch(branch.get())
                  .setMissingDefaultBranch(access.project().getDefaultBranch())
                  .build());
      if (protection.getRefusal().getCode() == Code.ALREADY_EXISTS) {
        return List.of();
      }
      boolean addedRule = requireAccepted(protection).getSequence() != 0;
      commitUpdate(access.toCatalogActor(), update, /* requestId= */ "", addedRule);
      return List.of("%s is now the default branch, and is protected.".formatted(branch.get()));
    } catch (RefusedException | OutcomeUnknownException e) {
      return List.of("Select the default branch in the project's settings: " + e.getMessage());
    }
  }

  /** Commits {@code update} to the catalog, after protecting the default branch that it selects. */
  void executeUpdate(
      ProjectAccess access, Actor actor, CatalogCommand.Builder update, String requestId) {
    String branch = update.getUpdateProject().getDefaultBranch();
    boolean addedRule =
        update.getUpdateProject().hasDefaultBranch()
            && !branch.equals(access.project().getDefaultBranch())
            && !catalog.hasSucceeded(requestId)
            && protectBranch(access, actor, update, requestId);
    commitUpdate(actor, update, requestId, addedRule);
  }

  private void commitUpdate(
      Actor actor, CatalogCommand.Builder update, String requestId, boolean addedRule) {
    try {
      catalog.execute(actor, update, requestId);
    } catch (RefusedException e) {
      if (addedRule) {
        // The rule stays, because a concurrent request for the same branch may rely on it.
        throw new OutcomeUnknownException(
            "%s was protected, but did not become the default: %s"
                .formatted(update.getUpdateProject().getDefaultBranch(), e.getMessage()),
            e);
      }
      throw e;
    }
  }

  /** Returns whether it added a rule. It adds none for an update that the catalog would refuse. */
  private boolean protectBranch(
      ProjectAccess access, Actor actor, CatalogCommand.Builder update, String requestId) {
    String branch = update.getUpdateProject().getDefaultBranch();
    checkName(branch);
    catalog.requireAcceptable(actor, update);
    // Each attempt has its own step, because an administrator can have removed an earlier rule.
    String stepId = requestId.isEmpty() ? "" : requestId + "/" + UUID.randomUUID();
    Command command = access.newCommand(stepId).setProtectDefaultBranch(branch).build();
    return requireAccepted(federation.execute(command)).getSequence() != 0;
  }

  /** Refuses a name that the first record of a project could not protect. */
  void checkInitialName(String branch) {
    checkName(branch);
    if (branch.length() > Protection.MAX_PATTERN_LENGTH) {
      throw new RefusedException(
          Code.INVALID,
          "default_branch has more than %d characters".formatted(Protection.MAX_PATTERN_LENGTH));
    }
    if (listSiteNames().stream()
        .anyMatch(site -> !site.equals(federation.primary()) && branch.startsWith(site + "/"))) {
      throw new RefusedException(
          Code.INVALID, "default_branch is in the scope of a replica: " + branch);
    }
  }

  private void checkName(String branch) {
    if (listSiteNames().contains(branch)) {
      throw new RefusedException(Code.INVALID, "default_branch is the name of a site: " + branch);
    }
    if (branch.equals("HEAD")
        || branch.startsWith("refs/")
        || !RefFormat.isValidName(RefNames.BRANCH_PREFIX + branch)) {
      throw new RefusedException(
          Code.INVALID, "default_branch is not a valid branch name: " + branch);
    }
  }

  /** An established project gets only a conventional name, never someone's next topic branch. */
  private Optional<String> findReplacement(ProjectAccess access, Set<String> createdNames) {
    if (cluster.readStale(
        access.projectId(), view -> hasBranch(view, access.project().getDefaultBranch()))) {
      return Optional.empty();
    }
    List<String> createdBranches =
        createdNames.stream()
            .filter(this::isSharedBranch)
            .map(RefNames::shortenBranch)
            .sorted()
            .toList();
    if (createdBranches.isEmpty()) {
      return Optional.empty();
    }
    try (ProjectHandle project = cluster.read(access.projectId())) {
      ProjectView view = project.view();
      if (hasBranch(
          view, catalog.syncView().requireProject(access.projectId()).getDefaultBranch())) {
        return Optional.empty();
      }
      boolean firstPush =
          view.refs()
              .listNames(
                  RefNames.BRANCH_PREFIX,
                  name -> !createdNames.contains(name) && isSharedBranch(name),
                  1)
              .isEmpty();
      return Stream.concat(
              CONVENTIONAL_NAMES.stream(), firstPush ? createdBranches.stream() : Stream.empty())
          .filter(branch -> hasBranch(view, branch))
          .findFirst();
    }
  }

  /** Returns whether {@code refName} is a branch outside the scopes of sites and users. */
  private boolean isSharedBranch(String refName) {
    String branch = RefNames.shortenBranch(refName);
    String firstSegment = Splitter.on('/').splitToList(branch).getFirst();
    boolean reserved =
        firstSegment.equals("users")
            || listSiteNames().contains(firstSegment)
            || catalog.view().findUser(firstSegment).isPresent();
    return RefNames.isBranch(refName) && (!reserved || CONVENTIONAL_NAMES.contains(branch));
  }

  /** Includes sealed sites, which need their prefixes again when they rejoin. */
  private List<String> listSiteNames() {
    return cluster.catalog().state().getSitesList().stream().map(SiteState::getName).toList();
  }

  private static boolean hasBranch(ProjectView view, String branch) {
    return view.refs().find(RefNames.BRANCH_PREFIX + branch).isPresent();
  }
}
