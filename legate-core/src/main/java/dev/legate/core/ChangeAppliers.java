package dev.legate.core;

import dev.legate.core.alias.AliasRows;
import dev.legate.core.catalog.CatalogStateMachine;
import dev.legate.core.catalog.CredentialExpirer;
import dev.legate.core.catalog.DefaultHomeSites;
import dev.legate.core.catalog.ProvisionalCredentials;
import dev.legate.core.catalog.SubscriptionRules;
import dev.legate.core.imports.Mirrors;
import dev.legate.core.imports.ReviewImports;
import dev.legate.core.lease.Delegations;
import dev.legate.core.lease.LeaseRows;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.SiteChange;
import dev.legate.core.ref.Protection;
import dev.legate.core.ref.Refs;
import dev.legate.core.rescue.RescueMarkers;
import dev.legate.core.review.ReviewStateMachine;
import dev.legate.core.review.comment.Drafts;
import dev.legate.core.site.SiteChanges;
import dev.legate.core.stream.EarlyRecords;

/** Passes each kind of change to the code that applies it. */
public final class ChangeAppliers {
  private ChangeAppliers() {}

  public static void apply(ChangeContext context, Change change) {
    switch (change.getKindCase()) {
      case REF -> Refs.apply(context, change.getRef());
      case ALIAS -> AliasRows.apply(context, change.getAlias());
      case LEASE -> LeaseRows.apply(context, change.getLease());
      case LEASE_RECALLED -> context.checkFromPrimary("a recall");
      case DELEGATION -> Delegations.apply(context, change.getDelegation());
      case PIN -> LeaseRows.applyPin(context, change.getPin());
      case SITE -> applySiteChange(context, change.getSite());
      case NUMBERS -> ReviewNumbers.apply(context, change.getNumbers());
      case PROTECTION -> Protection.apply(context, change.getProtection());
      case REVIEW -> ReviewStateMachine.apply(context, change.getReview());
      case REVIEW_IMPORT -> ReviewImports.apply(context, change.getReviewImport());
      case MIRROR -> Mirrors.apply(context, change.getMirror());
      case CATALOG -> {
        context.checkFromPrimary("a catalog change");
        CatalogStateMachine.apply(context, change.getCatalog());
      }
      case PROVISIONAL_CREDENTIAL ->
          ProvisionalCredentials.apply(context, change.getProvisionalCredential());
      case LFS_OBJECT -> LfsObjects.apply(context, change.getLfsObject());
      case DRAFT -> Drafts.applyChange(context, change.getDraft());
      case LFS_LOCK -> LfsLocks.apply(context, change.getLfsLock());
      case SETTING -> SiteSettings.apply(context, change.getSetting());
      case RESCUE_MARKER -> RescueMarkers.apply(context, change.getRescueMarker());
      case EARLY_RECORD -> EarlyRecords.apply(context, change.getEarlyRecord());
      case KIND_NOT_SET ->
          throw new InvariantViolationException(
              "the record has a change of an unknown kind; upgrade this site");
    }
  }

  private static void applySiteChange(ChangeContext context, SiteChange change) {
    SiteChanges.apply(context, change);
    if (change.hasSubscriptionRule()) {
      SubscriptionRules.apply(context, change.getSite(), change.getSubscriptionRule());
    }
    if (change.hasCredentialExpiry()) {
      CredentialExpirer.apply(context, change.getCredentialExpiry());
    }
    if (context.view().projectId() == ProjectView.CATALOG_ID) {
      DefaultHomeSites.apply(context, change);
    } else if (change.hasHandedOver() || change.hasPromoted()) {
      ReviewStateMachine.indexMergeQueues(context);
    }
  }
}
