package dev.legate.core.catalog;

import static dev.legate.core.catalog.SubscriptionView.ALL_PROJECTS;
import static dev.legate.core.catalog.SubscriptionView.RULES;

import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.EditSubscription;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteChange;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.core.proto.SubscriptionRule;
import dev.legate.core.stream.Records;
import java.util.List;

/** Edits the catalog's rules about the projects that each site stores. */
public final class SubscriptionRules {
  private static final int MAX_RULE_COUNT = 10_000;

  private SubscriptionRules() {}

  /** Gives each pattern the requested mode. More specific rules stay in effect. */
  public static void edit(CommandContext context, EditSubscription request) {
    context.requirePrimary("the subscriptions");
    String site = request.getSite();
    if (context.view().projectId() != ProjectView.CATALOG_ID
        || context.view().findSite(site).isEmpty()) {
      throw new RefusedException(Code.NOT_FOUND, "site %s is unknown".formatted(site));
    }
    if (request.getPatternsCount() == 0 || request.getPatternsCount() > MAX_RULE_COUNT) {
      throw new RefusedException(
          Code.INVALID, "patterns must have 1 to %d elements".formatted(MAX_RULE_COUNT));
    }
    SubscriptionView rules = new SubscriptionView(context.view());
    if (rules.hasPrimaryRole(site) && request.getMode() != SubscriptionMode.READ_WRITE) {
      throw new RefusedException(
          Code.CONFLICT,
          "%s has the primary role, and so stores and writes every project".formatted(site));
    }
    // In this order, a pattern follows those that cover it.
    List<String> patterns =
        request.getPatternsList().stream().map(CatalogNames::normalizePattern).sorted().toList();
    for (String pattern : patterns) {
      // A subscription is stored even if a wider one covers it, because that one can end.
      boolean needsOwnRule =
          request.getMode() != SubscriptionMode.UNSUBSCRIBED
              && !pattern.equals(ALL_PROJECTS)
              && rules.findRule(site, pattern).isEmpty();
      if (needsOwnRule || rules.getMode(site, pattern) != request.getMode()) {
        emit(
            context,
            site,
            SubscriptionRule.newBuilder().setPattern(pattern).setMode(request.getMode()));
      }
    }
    rules.listRules(site).stream()
        .filter(rule -> isRedundant(rules, site, rule))
        .forEach(rule -> emit(context, site, rule.toBuilder().setRemoved(true)));
    if (rules.listRules(site).size() > MAX_RULE_COUNT) {
      throw new RefusedException(
          Code.INVALID,
          "a site has at most %d patterns; subscribe to whole owners".formatted(MAX_RULE_COUNT));
    }
  }

  /** Keeps each site's subscriptions to the projects of a user whose login changes. */
  static void renameOwner(CommandContext context, String formerLogin, String login) {
    String former = CatalogNames.normalize(formerLogin);
    for (SiteState site : context.view().state().getSitesList()) {
      for (SubscriptionRule rule :
          context.tables().list(RULES, Key.of(site.getName()).addPrefix(former))) {
        String suffix = rule.getPattern().substring(former.length());
        if (suffix.isEmpty() || suffix.startsWith("/")) {
          emit(context, site.getName(), rule.toBuilder().setRemoved(true));
          emit(
              context,
              site.getName(),
              rule.toBuilder().setPattern(CatalogNames.normalize(login) + suffix));
        }
      }
    }
  }

  public static void apply(ChangeContext context, String site, SubscriptionRule rule) {
    context
        .tables()
        .putOrDelete(RULES, Key.of(site).add(rule.getPattern()), rule, !rule.getRemoved());
    SubscriptionRule root =
        new SubscriptionView(context.view())
            .findRule(site, ALL_PROJECTS)
            .orElse(SubscriptionRule.newBuilder().setPattern(ALL_PROJECTS).build());
    context
        .tables()
        .put(
            RULES,
            Key.of(site).add(ALL_PROJECTS),
            root.toBuilder().setVersion(Records.getVersion(context.record())).build());
  }

  /** An exclusion is stored only while a wider subscription covers its pattern. */
  private static boolean isRedundant(SubscriptionView rules, String site, SubscriptionRule rule) {
    return rule.getMode() == SubscriptionMode.UNSUBSCRIBED
        && rules.getInheritedMode(site, rule.getPattern()) == SubscriptionMode.UNSUBSCRIBED;
  }

  private static void emit(CommandContext context, String site, SubscriptionRule.Builder rule) {
    context.emit(
        Change.newBuilder()
            .setSite(SiteChange.newBuilder().setSite(site).setSubscriptionRule(rule)));
  }
}
