package dev.legate.core.catalog;

import dev.legate.core.ChangeContext;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.OrganizationRulesets;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Ruleset;
import dev.legate.core.ruleset.Rulesets;
import dev.legate.core.stream.Records;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Evaluates the commands for rulesets, and applies their changes. Callers check a definition. */
final class RulesetHandler {
  private static final int MAX_RULESET_COUNT = 75;

  private final CatalogTransaction transaction;
  private final CatalogView catalog;

  RulesetHandler(CatalogTransaction transaction) {
    this.transaction = transaction;
    this.catalog = transaction.catalog();
  }

  /** Creates {@code ruleset} if its ID is 0. */
  void putRuleset(Ruleset ruleset) {
    long organizationId = ruleset.getOrganizationId();
    catalog.requireAccount(organizationId, Account.Type.ORGANIZATION);
    String name = ruleset.getDefinition().getName();
    CatalogNames.checkText("name", name);
    List<Ruleset> others =
        catalog.getRulesets(organizationId).getRulesetsList().stream()
            .filter(other -> other.getId() != ruleset.getId())
            .toList();
    CatalogTransaction.requireAbsent(
        others.stream()
            .filter(other -> other.getDefinition().getName().equalsIgnoreCase(name))
            .findFirst(),
        "ruleset " + name);
    if (others.size() >= MAX_RULESET_COUNT) {
      throw new RefusedException(
          Code.INVALID, "an organization has at most %d rulesets".formatted(MAX_RULESET_COUNT));
    }
    Ruleset.Builder next = ruleset.toBuilder();
    if (ruleset.getId() == 0) {
      next.setId(transaction.allocateId()).setCreatedAtMillis(transaction.timeMillis());
    } else {
      Ruleset stored = catalog.requireRuleset(organizationId, ruleset.getId());
      if (stored.getDefinition().equals(ruleset.getDefinition())) {
        return;
      }
      requireExpectedVersion(stored, ruleset);
      next.setCreatedAtMillis(stored.getCreatedAtMillis());
    }
    next.setUpdatedAtMillis(transaction.timeMillis()).setCatalogVersion(catalog.getVersion() + 1);
    transaction.put(CatalogChange.newBuilder().setRuleset(next));
  }

  void deleteRuleset(Ruleset ruleset) {
    Ruleset stored = catalog.requireRuleset(ruleset.getOrganizationId(), ruleset.getId());
    transaction.remove(CatalogChange.newBuilder().setRuleset(stored));
  }

  static void applyChange(ChangeContext context, Ruleset changed, boolean removed) {
    OrganizationRulesets previous =
        new CatalogView(context.view()).getRulesets(changed.getOrganizationId());
    Map<Long, Ruleset> rulesetsById = new TreeMap<>();
    previous.getRulesetsList().forEach(ruleset -> rulesetsById.put(ruleset.getId(), ruleset));
    Ruleset replaced =
        removed ? rulesetsById.remove(changed.getId()) : rulesetsById.put(changed.getId(), changed);
    OrganizationRulesets.Builder next =
        previous.toBuilder().clearRulesets().addAllRulesets(rulesetsById.values());
    if (Rulesets.hasMergeConditions(changed.getDefinition())
        || (replaced != null && Rulesets.hasMergeConditions(replaced.getDefinition()))) {
      next.setProtectionVersion(Records.getVersion(context.record()));
    }
    context.tables().put(CatalogTables.RULESETS, Key.of(changed.getOrganizationId()), next.build());
  }

  private static void requireExpectedVersion(Ruleset stored, Ruleset requested) {
    if (stored.getCatalogVersion() != requested.getCatalogVersion()) {
      throw new RefusedException(
          Code.CONFLICT,
          "someone else has just changed the ruleset %s; nothing was saved"
              .formatted(stored.getDefinition().getName()));
    }
  }
}
