package dev.legate.core.catalog;

import dev.legate.core.ProjectView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.Table;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.core.proto.SubscriptionRule;
import java.util.List;
import java.util.Optional;

/**
 * Reads which projects each site is to store. The sites that store a project now are in its own
 * state: see {@link ProjectView#listStoringSites}.
 */
public final class SubscriptionView {
  public static final String ALL_PROJECTS = "*";

  /** Keyed by (site, pattern). A site with any rule has one for {@link #ALL_PROJECTS}. */
  static final Table<SubscriptionRule> RULES = Table.ofMessages(0x5d, SubscriptionRule.parser());

  private final ProjectView catalog;

  public SubscriptionView(ProjectView catalog) {
    this.catalog = catalog;
  }

  /** Returns false for a site that has always stored and written every project. */
  public boolean hasRules(String site) {
    return findRule(site, ALL_PROJECTS).isPresent();
  }

  /** Returns the catalog version of the last change of the rules of {@code site}, or 0. */
  public long getVersion(String site) {
    return findRule(site, ALL_PROJECTS).map(SubscriptionRule::getVersion).orElse(0L);
  }

  /** Returns the rules in the order of their patterns, starting with {@link #ALL_PROJECTS}. */
  public List<SubscriptionRule> listRules(String site) {
    return hasRules(site)
        ? catalog.tables().list(RULES, Key.of(site))
        : List.of(SubscriptionRule.newBuilder().setPattern(ALL_PROJECTS).build());
  }

  /** Returns whether {@code site} is to store every project, whatever its name. */
  public boolean includesAllProjects(String site) {
    return listRules(site).stream()
        .noneMatch(rule -> rule.getMode() == SubscriptionMode.UNSUBSCRIBED);
  }

  /** A site with the primary role stores and writes every project, whatever its rules say. */
  public SubscriptionMode getMode(String site, Project project) {
    return hasRules(site) && !hasPrimaryRole(site)
        ? getMode(site, CatalogNames.normalize(CatalogNames.formatFullName(project)))
        : SubscriptionMode.READ_WRITE;
  }

  /** Returns the active sites that are to write {@code project}, without those still leaving it. */
  public List<String> listWriters(Project project) {
    return catalog.listWriters().stream()
        .filter(site -> getMode(site, project) == SubscriptionMode.READ_WRITE)
        .toList();
  }

  /** Returns the mode of the most specific rule that covers {@code pattern}. */
  SubscriptionMode getMode(String site, String pattern) {
    return findRule(site, pattern)
        .map(SubscriptionRule::getMode)
        .orElseGet(() -> getInheritedMode(site, pattern));
  }

  /** Returns the mode that {@code pattern} would have without a rule of its own. */
  SubscriptionMode getInheritedMode(String site, String pattern) {
    if (pattern.equals(ALL_PROJECTS)) {
      return SubscriptionMode.READ_WRITE;
    }
    int index = pattern.indexOf('/');
    return getMode(site, index < 0 ? ALL_PROJECTS : pattern.substring(0, index));
  }

  /** Includes the former primary of an unfinished switchover. */
  boolean hasPrimaryRole(String site) {
    return site.equals(catalog.state().getPrimary())
        || (catalog.state().getSwitchoverUnfinished()
            && site.equals(catalog.getTerm().getFormerSite()));
  }

  Optional<SubscriptionRule> findRule(String site, String pattern) {
    return catalog.tables().find(RULES, Key.of(site).add(pattern));
  }
}
