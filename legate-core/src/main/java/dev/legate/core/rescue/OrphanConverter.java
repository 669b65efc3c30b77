package dev.legate.core.rescue;

import static java.util.stream.Collectors.toSet;

import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.SiteSettings;
import dev.legate.core.alias.AliasView;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.imports.ImportView;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.DraftChange;
import dev.legate.core.proto.ImportedReview;
import dev.legate.core.proto.LostRevocation;
import dev.legate.core.proto.NewProject;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.OrphanSetting;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ProtectionChange;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.ProvisionalChange;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.Revision;
import dev.legate.core.proto.SiteChange;
import dev.legate.core.proto.SiteSetting;
import dev.legate.core.ref.Protection;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.comment.Drafts;
import dev.legate.core.review.rescue.OrphanReviews;
import dev.legate.core.stream.Records;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides for each kind of change what the primary gets of it, and adds what only the site's copy
 * knows. Its switch has no default, so a new kind of change does not compile without a decision.
 */
final class OrphanConverter {
  private final ProjectView copy;
  private final CatalogView catalog;
  private final Predicate<String> hasObject;

  /** The last record that changes each draft. Only that one carries the draft. */
  private final Map<List<?>, Long> lastLogicalTimesByDraft = new HashMap<>();

  private final OrphanRequests requests = new OrphanRequests();

  /** The two parts of one record. */
  private record Parts(Orphan.Builder restrictions, Orphan.Builder work) {}

  OrphanConverter(ProjectView copy, Predicate<String> hasObject) {
    this.copy = copy;
    this.catalog = new CatalogView(copy);
    this.hasObject = hasObject;
  }

  /** Returns the revocations, settings and added protection. It must see every record first. */
  Optional<Orphan> convertRestrictions(String id, ProjectRecord record) {
    requests.addRecord(record);
    record.getChangesList().stream()
        .filter(Change::hasDraft)
        .forEach(change ->
            lastLogicalTimesByDraft.merge(
                identifyDraft(record, change.getDraft()), record.getLogicalTime(), Math::max));
    return addHeader(id, record, convertRecord(record).restrictions());
  }

  Optional<Orphan> convertWork(String id, ProjectRecord record) {
    Orphan.Builder work = convertRecord(record).work();
    requests.describeRequest(record, work);
    return addHeader(id, record, work);
  }

  private static Optional<Orphan> addHeader(String id, ProjectRecord record, Orphan.Builder part) {
    return part.build().equals(Orphan.getDefaultInstance())
        ? Optional.empty()
        : Optional.of(
            part.setId(id)
                .setSite(record.getOrigin())
                .setSequence(record.getSequence())
                .setActor(record.getActor())
                .setTimeMillis(record.getTimeMillis())
                .setLogicalTime(record.getLogicalTime())
                .setCatalogVersion(RescueMarkers.getAuthorizingVersion(record))
                .build());
  }

  private Parts convertRecord(ProjectRecord record) {
    Parts parts = new Parts(Orphan.newBuilder(), Orphan.newBuilder());
    record.getChangesList().forEach(change -> convertChange(record, change, parts));
    return parts;
  }

  private void convertChange(ProjectRecord record, Change change, Parts parts) {
    Orphan.Builder work = parts.work();
    switch (change.getKindCase()) {
      case REF -> convertRef(change.getRef(), work);
      case REVIEW -> convertReview(change.getReview(), work);
      case REVIEW_IMPORT -> convertImport(change.getReviewImport().getState().getNumber(), work);
      case MIRROR ->
          work.addUnappliedEdits("change of the mirror's state to " + change.getMirror());
      case LFS_OBJECT -> work.addLfsObjects(change.getLfsObject());
      case DRAFT -> convertDraft(record, change.getDraft(), work);
      case SETTING -> convertSetting(record, change.getSetting(), parts.restrictions());
      case PROTECTION -> convertProtection(record, change.getProtection(), parts);
      case CATALOG -> convertCatalog(record, change.getCatalog(), parts);
      case PROVISIONAL_CREDENTIAL -> convertCredential(change.getProvisionalCredential(), parts);
      case LFS_LOCK ->
          work.addUnappliedEdits(
              (change.getLfsLock().getReleased() ? "release of the LFS lock on " : "LFS lock on ")
                  + change.getLfsLock().getPath());
      case SITE -> convertSite(change.getSite(), work);
      // An alias goes with the creation of its branch, and ends with the deletion.
      case ALIAS -> {}
      // The primary's history has its own owners and numbers.
      case LEASE, LEASE_RECALLED, PIN, DELEGATION, NUMBERS -> {}
      // Orphans visits the embedded record, and the other changes of a rescue stand for themselves.
      case EARLY_RECORD, RESCUE_MARKER -> {}
      case KIND_NOT_SET ->
          throw new RefusedException(
              Code.UNAVAILABLE,
              "record %d of %s has a change of an unknown kind; upgrade this site"
                  .formatted(record.getSequence(), record.getOrigin()));
    }
  }

  private void convertRef(RefChange change, Orphan.Builder work) {
    if (change.getNewId().isEmpty() || hasObject.test(change.getNewId())) {
      work.addRefChanges(change);
      AliasView.findByStoredRef(copy, change.getName())
          .filter(alias -> alias.getFirstVersion() == change.getVersion())
          .filter(alias -> alias.getState() != BranchAlias.State.DELETED)
          .ifPresent(work::addAliases);
    } else if (copy.refs().getObjectId(change.getName()).equals(change.getNewId())) {
      work.addUnappliedEdits(
          "update of %s to the missing commit %s".formatted(change.getName(), change.getNewId()));
    }
  }

  private void convertReview(ReviewChange change, Orphan.Builder work) {
    String headId = Reviews.getHeadId(change.getUpdate().getReview());
    if (change.hasUpdate() && !hasObject.test(headId)) {
      // A purge replaced the revision's commit with a placeholder, which its row names.
      Revision stored =
          new ReviewView(copy)
              .getRevision(
                  change.getUpdate().getReview(),
                  change.getUpdate().getReview().getCurrentRevision().getNumber());
      if (!hasObject.test(stored.getHeadId())) {
        work.addUnappliedEdits(
            "update of review #%d with the missing commit %s"
                .formatted(change.getNumber(), headId));
        return;
      }
      ReviewChange.Builder replaced = change.toBuilder();
      replaced.getUpdateBuilder().getReviewBuilder().setCurrentRevision(stored);
      work.addReviewChanges(OrphanReviews.describeChange(copy, replaced.build()));
      return;
    }
    work.addReviewChanges(OrphanReviews.describeChange(copy, change));
  }

  private void convertImport(int number, Orphan.Builder work) {
    ImportedReview review = new ImportView(copy).exportReview(number);
    if (review.getRevisionsList().stream().map(Revision::getHeadId).allMatch(hasObject)) {
      work.addImportedReviews(review);
    } else {
      work.addUnappliedEdits("import of review #%d with a missing commit".formatted(number));
    }
  }

  private void convertDraft(ProjectRecord record, DraftChange change, Orphan.Builder work) {
    if (lastLogicalTimesByDraft.getOrDefault(identifyDraft(record, change), 0L)
        == record.getLogicalTime()) {
      work.addDrafts(
          OrphanReviews.describeDraft(
              copy, Drafts.getSite(record, change), change.getNumber(), change.getUserId()));
    }
  }

  private static List<?> identifyDraft(ProjectRecord record, DraftChange change) {
    return List.of(Drafts.getSite(record, change), change.getNumber(), change.getUserId());
  }

  /** Skips a value that the same history replaced, such as a purge that it withdrew. */
  private void convertSetting(ProjectRecord record, SiteSetting setting, Orphan.Builder part) {
    String site = SiteSettings.getSite(record, setting);
    if (new SiteSettings(copy)
        .findRow(site, setting.getKey())
        .filter(last -> last.getValue().equals(setting.getValue()))
        .isPresent()) {
      part.addSettings(
          describeSetting(
              setting.toBuilder()
                  .setSite(site)
                  .setLogicalTime(
                      setting.getLogicalTime() == 0
                          ? record.getLogicalTime()
                          : setting.getLogicalTime())
                  .build()));
    }
  }

  /** A change lists all rules, and the one that it adds or replaces is the last. */
  private void convertProtection(ProjectRecord record, ProtectionChange change, Parts parts) {
    List<ProtectionRule> lastRules = Protection.listOwnRules(copy);
    Optional<List<ProtectionRule>> previous = findPreviousRules(record);
    change.getRulesList().reversed().stream()
        .limit(1)
        .filter(Protection::isOwnRule)
        .filter(rule -> previous.stream().noneMatch(rules -> rules.contains(rule)))
        .flatMap(
            rule -> lastRules.stream().filter(last -> last.getPattern().equals(rule.getPattern())))
        .forEach(parts.restrictions()::addAddedRules);
    Set<String> patterns =
        change.getRulesList().stream()
            .filter(Protection::isOwnRule)
            .map(ProtectionRule::getPattern)
            .collect(toSet());
    previous.stream()
        .flatMap(List::stream)
        .filter(Protection::isOwnRule)
        .map(ProtectionRule::getPattern)
        .filter(pattern -> !patterns.contains(pattern))
        .forEach(pattern -> parts.work().addUnappliedEdits("removal of the rule for " + pattern));
    if (previous.isEmpty() && record.getSequence() > 1) {
      parts.work().addUnappliedEdits("any removal of a protection rule in this change");
    }
  }

  /** Returns the rules before {@code record}, unless the log no longer has their change. */
  private Optional<List<ProtectionRule>> findPreviousRules(ProjectRecord record) {
    List<ProtectionChange> earlier = new ArrayList<>();
    copy.log()
        .scanBackward(
            Long.MAX_VALUE,
            logged -> {
              Records.flatten(logged.record())
                  .filter(other -> other.getLogicalTime() < record.getLogicalTime())
                  .flatMap(other -> other.getChangesList().stream())
                  .filter(Change::hasProtection)
                  .forEach(change -> earlier.add(change.getProtection()));
              return earlier.isEmpty();
            });
    return earlier.isEmpty() ? Optional.empty() : Optional.of(earlier.getLast().getRulesList());
  }

  private void convertCatalog(ProjectRecord record, CatalogChange change, Parts parts) {
    List<LostRevocation> revocations =
        new LostRevocations(catalog).listForChange(change, Records.getVersion(record));
    parts.restrictions().addAllRevocations(revocations);
    Project project = change.getProject();
    if (change.hasProject() && ProjectRescue.isCreation(record, project)) {
      parts.work().addNewProjects(describeProject(catalog.requireProject(project.getId())));
    } else if (revocations.isEmpty()) {
      CatalogEdits.describeEdit(catalog, change).ifPresent(parts.work()::addUnappliedEdits);
    }
  }

  /** The primary's removal of a row comes with the catalog change that makes it final. */
  private void convertCredential(ProvisionalChange change, Parts parts) {
    if (change.getRemoved()) {
      return;
    }
    if (change.hasWithdrawn()) {
      parts
          .restrictions()
          .addRevocations(new LostRevocations(catalog).describeWithdrawal(change.getWithdrawn()));
    } else {
      CatalogEdits.describeCredential(catalog, change.getIssued())
          .ifPresent(parts.work()::addUnappliedEdits);
    }
  }

  OrphanSetting describeSetting(SiteSetting setting) {
    return OrphanSetting.newBuilder()
        .setSetting(setting)
        .setEntityCreatedAtMillis(
            CatalogEntities.getCreationMillis(catalog, SiteSettings.getEntityId(setting)))
        .build();
  }

  NewProject describeProject(Project project) {
    return NewProject.newBuilder()
        .setProject(project)
        .setOwnerCreatedAtMillis(CatalogEntities.getCreationMillis(catalog, project.getOwnerId()))
        .build();
  }

  private void convertSite(SiteChange change, Orphan.Builder work) {
    if (change.hasSubscriptionRule() && !change.getSubscriptionRule().getRemoved()) {
      work.addUnappliedEdits(
          "subscription of the site %s to %s"
              .formatted(change.getSite(), change.getSubscriptionRule().getPattern()));
    }
    // Projects follow the catalog's list of sites.
    boolean retired =
        change.getRetired()
            || (change.hasSealed() && change.getSealed().getJoiningIncarnation() == 0);
    if (copy.projectId() == ProjectView.CATALOG_ID && (change.hasJoinedWithIndex() || retired)) {
      work.addUnappliedEdits(
          (retired ? "retirement of the site " : "addition of the site ") + change.getSite());
    }
  }
}
