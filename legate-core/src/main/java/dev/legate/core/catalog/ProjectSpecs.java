package dev.legate.core.catalog;

import dev.legate.core.CommandContext;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.lease.Placement;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Project.Lifecycle;
import dev.legate.core.proto.ProjectOrBuilder;
import dev.legate.core.proto.ProjectSpec;
import dev.legate.core.ref.Protection;
import dev.legate.core.ruleset.RulesetProtection;
import dev.legate.core.site.Membership;

/**
 * Derives a project's specification from the catalog, and applies it in the project's shard, which
 * cannot read the catalog.
 */
public final class ProjectSpecs {
  /**
   * Site-local: the highest applied {@code ProjectSpec.version}. The key is the site's incarnation,
   * because a restore can take the catalog back to an earlier version.
   */
  private static final Table<Long> APPLIED_VERSIONS = Table.ofLongs(0xf5);

  private ProjectSpecs() {}

  /**
   * Adds the fields of {@code project} to {@code sharedSpec}, which all projects have in common.
   */
  public static ProjectSpec.Builder createSpec(
      ProjectSpec sharedSpec, Project project, CatalogView catalog) {
    return addSubscriptionModes(sharedSpec, project, catalog.subscriptions())
        .setVersion(project.getSpecVersion())
        .setDefaultBranch(project.getDefaultBranch())
        .setRulesetRules(RulesetProtection.deriveRules(catalog, project))
        .setClosed(project.getLifecycle() != Lifecycle.ACTIVE)
        .setExistingOnly(project.getLifecycle() == Lifecycle.DELETED);
  }

  /** Returns whether an update from {@code previous} needs a new {@code spec_version}. */
  static boolean changesSpec(Project previous, ProjectOrBuilder updated, CatalogView catalog) {
    // The owner selects the lease defaults, and the full name selects the subscribers.
    return previous.getLifecycle() != updated.getLifecycle()
        || !previous.getName().equals(updated.getName())
        || previous.getOwnerId() != updated.getOwnerId()
        || !RulesetProtection.deriveRules(catalog, previous)
            .equals(RulesetProtection.deriveRules(catalog, updated));
  }

  /** Returns {@code command} without its lifecycle if a later specification has been applied. */
  public static Command admitVersion(MutableTables tables, Command command) {
    ProjectSpec spec = command.getApplySpec();
    if (!spec.hasClosed()) {
      return command;
    }
    Key key = Key.of(command.getIncarnation());
    if (spec.getVersion() < tables.find(APPLIED_VERSIONS, key).orElse(0L)) {
      // An outdated list of sites cannot undo a later one.
      return command.toBuilder().setApplySpec(spec.toBuilder().clearClosed()).build();
    }
    boolean isLater = spec.getVersion() > tables.find(APPLIED_VERSIONS, key).orElse(0L);
    tables.put(APPLIED_VERSIONS, key, spec.getVersion());
    // A later specification can have another owner, whose rulesets have a lower version.
    Key rulesetKey = key.add("rulesets");
    long rulesetVersion = spec.getRulesetRules().getVersion();
    if (!isLater && rulesetVersion < tables.find(APPLIED_VERSIONS, rulesetKey).orElse(0L)) {
      return command.toBuilder().setApplySpec(spec.toBuilder().clearRulesetRules()).build();
    }
    tables.put(APPLIED_VERSIONS, rulesetKey, rulesetVersion);
    return command;
  }

  private static ProjectSpec.Builder addSubscriptionModes(
      ProjectSpec sharedSpec, Project project, SubscriptionView subscriptions) {
    ProjectSpec.Builder spec = sharedSpec.toBuilder();
    spec.getSitesBuilder().getMembersBuilderList().stream()
        .filter(member -> subscriptions.hasRules(member.getName()))
        .forEach(
            member -> member.setSubscriptionMode(subscriptions.getMode(member.getName(), project)));
    return spec;
  }

  /** Starts the first record of a missing project, unless {@code spec} is for an existing one. */
  public static void createIfMissing(CommandContext context, ProjectSpec spec) {
    if (context.view().state().getSitesCount() > 0 || spec.getExistingOnly()) {
      return;
    }
    Membership.createIfMissing(context, spec.getSites());
    if (!spec.getDefaultBranch().isEmpty()) {
      Protection.protectDefaultBranch(context, spec.getDefaultBranch());
    }
    RulesetProtection.replaceRules(context, spec.getRulesetRules().getRulesList());
    // No delegate can have claimed a scope before the first record.
    RulesetProtection.listScopesWithoutRow(context.view())
        .forEach(scope -> Placement.advanceMove(context, scope));
  }

  /** Emits the differences between the project and {@code spec}, so a repeat writes no record. */
  public static void applySpec(CommandContext context, ProjectSpec spec) {
    // Seals come first, because a reopening needs the confirmation of every active site.
    Membership.sealEndedIncarnations(context, spec.getSites().getMembersList());
    if (spec.hasClosed()) {
      Membership.setClosed(context, spec.getClosed());
      if (spec.hasRulesetRules() && !spec.getClosed()) {
        RulesetProtection.replaceRules(context, spec.getRulesetRules().getRulesList());
      }
    }
    // Sites join last, because one that joins a closed project has nothing to confirm.
    Membership.joinSites(context, spec.getSites(), spec.getVersion());
  }
}
