package dev.legate.server.audit;

import static com.google.common.base.Strings.emptyToNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.legate.core.SiteSettings;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.catalog.DisconnectedMerges;
import dev.legate.core.catalog.ProvisionalCredentials;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.CredentialId;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.ProtectionChange;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.ProvisionalChange;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.ReviewEvent;
import dev.legate.core.proto.ReviewUpdate;
import dev.legate.core.proto.SiteChange;
import dev.legate.core.proto.SiteSetting;
import dev.legate.core.proto.StatusReporter;
import dev.legate.core.proto.SubscriptionRule;
import dev.legate.core.proto.Team;
import dev.legate.server.catalog.DeployKeyService;
import dev.legate.server.http.Json;
import dev.legate.server.ruleset.RulesetJson;
import dev.legate.server.webhook.PeriodStore;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** Describes the changes of a record that matter to an auditor. No event contains a secret. */
final class AuditEvents {
  private final CatalogView catalog;

  AuditEvents(CatalogView catalog) {
    this.catalog = catalog;
  }

  Stream<ObjectNode> describeChange(Change change) {
    return switch (change.getKindCase()) {
      case REF -> Stream.of(describeRef(change.getRef()));
      case LEASE ->
          Stream.of(
              describeLease(
                  change.getLease().getDeleted() ? "lease.remove" : "lease.assign",
                  change.getLease()));
      case LEASE_RECALLED -> Stream.of(describeLease("lease.recall", change.getLeaseRecalled()));
      case DELEGATION ->
          Stream.of(
                  createEvent("lease.delegate")
                      .put("scope", change.getDelegation().getScope())
                      .put("site", change.getDelegation().getSite()))
              .filter(_ -> !change.getDelegation().hasTransfer());
      case PIN ->
          Stream.of(
              createEvent("lease.pin")
                  .put("scope", change.getPin().getScope())
                  .put("site", change.getPin().getSite()));
      case PROTECTION -> Stream.of(describeProtection(change.getProtection()));
      case SITE -> Stream.of(describeSite(change.getSite()));
      case CATALOG -> Stream.of(describeCatalogChange(change.getCatalog()));
      case SETTING ->
          Stream.of(change.getSetting())
              // The hook's own setting has the entry.
              .filter(setting -> !PeriodStore.FEATURES.contains(SiteSettings.getFeature(setting)))
              .filter(setting -> !SiteSettings.getFeature(setting).equals(ConcurrentWrites.FEATURE))
              .map(this::describeSetting);
      case PROVISIONAL_CREDENTIAL ->
          Stream.of(change.getProvisionalCredential())
              // An adoption has the entry of the token or key.
              .filter(provisional -> !provisional.getRemoved())
              .map(this::describeProvisionalChange);
      case LFS_LOCK ->
          Stream.of(
              createEvent(change.getLfsLock().getReleased() ? "lfs.unlock" : "lfs.lock")
                  .put("path", change.getLfsLock().getPath())
                  .put("owner", change.getLfsLock().getOwner().getLogin()));
      case RESCUE_MARKER ->
          Stream.of(createEvent("site.rescue").put("orphan", change.getRescueMarker().getId()));
      case REVIEW_IMPORT ->
          Stream.of(
              createEvent("review.import")
                  .put("number", change.getReviewImport().getState().getNumber()));
      case MIRROR -> Stream.of(createEvent("project." + formatEnum(change.getMirror())));
      case REVIEW -> describeReview(change.getReview());
      // An early record has an entry of its own.
      case ALIAS, NUMBERS, DRAFT, LFS_OBJECT, EARLY_RECORD, KIND_NOT_SET -> Stream.empty();
    };
  }

  private ObjectNode describeProvisionalChange(ProvisionalChange change) {
    CredentialId id =
        change.hasIssued()
            ? ProvisionalCredentials.getId(change.getIssued())
            : change.getWithdrawn();
    return createEvent(change.hasIssued() ? "credential.issue" : "credential.withdraw")
        .put("user", getName(id.getUserId()))
        .put("id", id.getId());
  }

  private static ObjectNode describeRef(RefChange ref) {
    String action =
        ref.getOldId().isEmpty() ? "create" : ref.getNewId().isEmpty() ? "delete" : "update";
    return createEvent("ref." + action)
        .put("ref", ref.getName())
        .put("old_id", emptyToNull(ref.getOldId()))
        .put("new_id", emptyToNull(ref.getNewId()));
  }

  private static ObjectNode describeLease(String action, Lease lease) {
    return createEvent(action)
        .put("scope", lease.getScope())
        .put("site", lease.getSite())
        .put("epoch", lease.getEpoch());
  }

  private static ObjectNode describeSite(SiteChange change) {
    String action =
        switch (change.getKindCase()) {
          case JOINED_WITH_INDEX -> "join";
          case INCARNATION -> "restore";
          case CLOSED -> change.getClosed() ? "close" : "reopen";
          case RETIRED, SEALED ->
              change.getSealed().getJoiningIncarnation() > 0 ? "rejoin" : "retire";
          case ADMITTED -> "admit";
          case PROMOTED ->
              change.hasCredentialExpiry() ? "promote_and_expire_credentials" : "promote";
          case HANDED_OVER -> "switchover";
          case SWITCHOVER_FINISHED -> "finish_switchover";
          case RESCUED_SEQUENCE -> "rescue";
          case SUBSCRIPTION_RULE -> "edit_subscription";
          case SUBSCRIBED -> "subscribe";
          case LEAVING -> "leave";
          case READ_ONLY -> "make_read_only";
          case UNSUBSCRIBED -> "unsubscribe";
          case KIND_NOT_SET -> "change";
        };
    ObjectNode event = createEvent("site." + action).put("site", change.getSite());
    SubscriptionRule rule = change.getSubscriptionRule();
    return change.hasSubscriptionRule()
        ? event.put("pattern", rule.getPattern()).put("mode", formatEnum(rule.getMode()))
        : event;
  }

  private ObjectNode describeProtection(ProtectionChange change) {
    ObjectNode event = createEvent("protection.update");
    ArrayNode rules = event.putArray("rules");
    for (ProtectionRule rule : change.getRulesList()) {
      rules
          .addObject()
          .put("pattern", rule.getPattern())
          .put("required_approvals", rule.getRequiredApprovals())
          .put("require_code_owners", rule.getRequireCodeOwners())
          .put("allow_contributor_approvals", rule.getAllowContributorApprovals())
          .put("merge_queue", rule.getMergeQueue())
          .put("require_up_to_date", rule.getRequireUpToDate())
          .put("require_resolved_threads", rule.getRequireResolvedThreads())
          .put("require_linear_history", rule.getRequireLinearHistory())
          .put("enforce_admins", rule.getEnforceAdmins())
          .putPOJO(
              "mergers",
              rule.getRestrictMergers()
                  ? rule.getMergerIdsList().stream().map(this::getName).toList()
                  : null)
          .putPOJO("required_statuses", List.copyOf(rule.getRequiredStatusesList()))
          .putArray("status_reporters")
          .addAll(
              rule.getStatusReportersList().stream().map(AuditEvents::describeReporter).toList());
    }
    return event;
  }

  private static ObjectNode describeReporter(StatusReporter reporter) {
    return Json.object().put("context", reporter.getContext()).put("login", reporter.getLogin());
  }

  private static Stream<ObjectNode> describeReview(ReviewChange change) {
    if (change.hasStatus()) {
      CommitStatus status = change.getStatus();
      return Stream.of(
          createEvent("review.status")
              .put("commit", status.getCommitId())
              .put("context", status.getContext())
              .put("state", formatEnum(status.getState())));
    }
    if (change.hasAsset()) {
      return Stream.of(
          createEvent(
                  change.getAsset().getDeleted() ? "release.asset_delete" : "release.asset_update")
              .put("name", change.getAsset().getName())
              .put("sha256", change.getAsset().getSha256()));
    }
    if (change.hasRelease()) {
      return Stream.of(
          createEvent(change.getRelease().getDeleted() ? "release.delete" : "release.update")
              .put("tag", change.getRelease().getTagName()));
    }
    ReviewUpdate update = change.getUpdate();
    Stream<ObjectNode> events =
        switch (change.getKindCase()) {
          case UPDATE ->
              update.getEventsList().stream()
                  .map(event ->
                      describeEvent(event).put("target", update.getReview().getTargetBranch()));
          case EVENT -> Stream.of(describeEvent(change.getEvent()));
          case COMMENT -> Stream.of(describeComment(change.getComment()));
          default -> Stream.empty();
        };
    return events.map(event -> event.put("number", change.getNumber()));
  }

  private static ObjectNode describeEvent(ReviewEvent event) {
    ObjectNode described =
        createEvent("review." + formatEnum(event.getKind()))
            .put("detail", emptyToNull(event.getDetail()));
    return event.getDismissedSummaryId() == 0
        ? described
        : described
            .put("id", event.getDismissedSummaryId())
            .put("message", event.getDismissalMessage());
  }

  private static ObjectNode describeComment(Comment comment) {
    String creation =
        switch (comment.getVerdict()) {
          case APPROVE -> "approved";
          case REQUEST_CHANGES -> "changes_requested";
          case NO_VERDICT, UNRECOGNIZED -> "comment";
        };
    // Deleting the comment of a vote only clears its body.
    String modification = comment.getBody().isEmpty() ? "comment_deleted" : "comment_edited";
    return createEvent("review." + (comment.hasEdited() ? modification : creation))
        .put("id", comment.getId())
        .put("author", comment.getAuthor().getLogin())
        .put("revision", comment.getRevision());
  }

  private ObjectNode describeSetting(SiteSetting setting) {
    String action = setting.getValue().isEmpty() ? ".remove" : ".set";
    ObjectNode event =
        createEvent(SiteSettings.getFeature(setting) + action)
            .put("target", getName(SiteSettings.getEntityId(setting)));
    SiteSettings.findSubject(setting).ifPresent(subject -> event.put("subject", subject));
    return event;
  }

  private ObjectNode describeCatalogChange(CatalogChange change) {
    ObjectNode event =
        createEvent(
            formatEnum(change.getEntityCase()) + (change.getRemoved() ? ".remove" : ".set"));
    return switch (change.getEntityCase()) {
      case ACCOUNT -> putAccount(event, change.getAccount());
      case TOKEN ->
          event
              .put("user", getName(change.getToken().getUserId()))
              .put("id", change.getToken().getId())
              .putPOJO("scopes", List.copyOf(change.getToken().getScopesList()));
      case SSH_KEY ->
          event
              .put(
                  change.getSshKey().getDeployKey() ? "project" : "user",
                  getName(change.getSshKey().getUserId()))
              .put("id", change.getSshKey().getId())
              .put("fingerprint", change.getSshKey().getFingerprint())
              .put(
                  "read_only",
                  change.getRemoved() ? null : DeployKeyService.isReadOnly(change.getSshKey()));
      case TEAM ->
          event
              .put("id", change.getTeam().getId())
              .put("team", formatTeam(change.getTeam()))
              .put("external_group", change.getTeam().getExternalGroup());
      case RESCUE_NOTICE ->
          event
              .put("user", getName(change.getRescueNotice().getUserId()))
              .put("project", getName(change.getRescueNotice().getProjectId()))
              .put("ref", change.getRescueNotice().getRescueRef());
      case MEMBERSHIP -> putMembership(event, change.getMembership());
      case PROJECT ->
          event
              .put("id", change.getProject().getId())
              .put("project", CatalogNames.formatFullName(change.getProject()))
              .put("visibility", formatEnum(change.getProject().getVisibility()))
              .put("default_branch", change.getProject().getDefaultBranch())
              .put("allow_merge_commit", !change.getProject().getMergeCommitDisabled())
              .put("allow_squash_merge", !change.getProject().getSquashDisabled())
              .put("allow_rebase_merge", !change.getProject().getRebaseDisabled())
              .put("max_blob_bytes", change.getProject().getMaxBlobBytes())
              .put(
                  "disconnected_merges",
                  formatDisconnectedMerges(change.getProject().getDisconnectedMergesUntilMillis()))
              .put("lifecycle", formatEnum(change.getProject().getLifecycle()));
      case GRANT ->
          event
              .put("project", getName(change.getGrant().getProjectId()))
              .put("grantee", getName(change.getGrant().getGranteeId()))
              .put("permission", formatEnum(change.getGrant().getRole()));
      case FORMER_NAME ->
          event
              .put("project", getName(change.getFormerName().getProjectId()))
              .put(
                  "name",
                  change.getFormerName().getOwnerLogin() + "/" + change.getFormerName().getName());
      case RULESET ->
          event
              .put("id", change.getRuleset().getId())
              .put("organization", getName(change.getRuleset().getOrganizationId()))
              .setAll(RulesetJson.renderMessage(change.getRuleset().getDefinition()));
      case ENTITY_NOT_SET -> event;
    };
  }

  private static ObjectNode putAccount(ObjectNode event, Account account) {
    event.put("login", account.getLogin());
    return account.getType() == Account.Type.USER
        ? event
            .put("site_admin", account.getSiteAdmin())
            .put("suspended", account.getSuspended())
            .put("email", account.getEmail())
            .put("external_id", account.getExternalId())
        : event
            .put("member_permission", formatEnum(account.getMemberRole()))
            .put(
                "disconnected_merges",
                formatDisconnectedMerges(account.getDisconnectedMergesUntilMillis()));
  }

  private static String formatDisconnectedMerges(long untilMillis) {
    if (untilMillis == DisconnectedMerges.REFUSED) {
      return "refused";
    }
    return untilMillis == DisconnectedMerges.NO_EXPIRY
        ? "allowed"
        : "allowed until " + Instant.ofEpochMilli(untilMillis);
  }

  private ObjectNode putMembership(ObjectNode event, Membership membership) {
    long groupId =
        membership.getTeamId() == 0 ? membership.getOrganizationId() : membership.getTeamId();
    return event
        .put("user", getName(membership.getUserId()))
        .put("group", getName(groupId))
        .put("owner", membership.getAdmin());
  }

  /** Returns the current name of an entity, or its ID if it is a deleted team. */
  private String getName(long id) {
    return catalog
        .findAccount(id)
        .map(Account::getLogin)
        .or(() -> catalog.findProject(id).map(CatalogNames::formatFullName))
        .or(() -> catalog.findTeam(id).map(this::formatTeam))
        .orElse(Long.toString(id));
  }

  private String formatTeam(Team team) {
    return getName(team.getOrganizationId()) + "/" + team.getSlug();
  }

  private static ObjectNode createEvent(String action) {
    return Json.object().put("action", action);
  }

  private static String formatEnum(Enum<?> value) {
    return Ascii.toLowerCase(value.name());
  }
}
