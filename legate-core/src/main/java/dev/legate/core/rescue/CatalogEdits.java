package dev.legate.core.rescue;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.ProvisionalCredential;
import dev.legate.core.proto.RescueNotice;
import java.util.Optional;
import java.util.regex.Pattern;

/** Describes a catalog change well enough for an administrator to repeat it. */
final class CatalogEdits {
  /** The fields of a project or an account that a revocation or the server itself sets. */
  private static final Pattern ACCESS_FIELDS =
      Pattern.compile(
          "owner_.*|visibility|lifecycle|purged|transfer_.*|site_admin|suspended|member_role"
              + "|home_site|session_epoch|.*_version|.*_at_millis");

  private CatalogEdits() {}

  /** The description names no secret. {@code catalog} is the copy that has {@code change}. */
  static Optional<String> describeEdit(CatalogView catalog, CatalogChange change) {
    return switch (change.getEntityCase()) {
      case ACCOUNT -> Optional.of("account " + formatFields(change.getAccount()));
      case TOKEN ->
          Optional.of(
              "token \"%s\" of %s"
                  .formatted(
                      change.getToken().getNote(),
                      getName(catalog, change.getToken().getUserId())));
      case SSH_KEY ->
          Optional.of(
              "SSH key %s of %s"
                  .formatted(
                      change.getSshKey().getFingerprint(),
                      getName(catalog, change.getSshKey().getUserId())));
      case TEAM ->
          Optional.of(
              "team of %s: %s"
                  .formatted(
                      getName(catalog, change.getTeam().getOrganizationId()),
                      formatFields(change.getTeam())));
      case MEMBERSHIP -> Optional.of(describeMembership(catalog, change.getMembership()));
      case PROJECT -> Optional.of("project " + formatFields(change.getProject()));
      case GRANT ->
          Optional.of(
              "role %s for %s in %s"
                  .formatted(
                      Ascii.toLowerCase(change.getGrant().getRole().name()),
                      getName(catalog, change.getGrant().getGranteeId()),
                      getName(catalog, change.getGrant().getProjectId())));
      case FORMER_NAME ->
          Optional.of(
              "release of the former name %s/%s"
                  .formatted(
                      change.getFormerName().getOwnerLogin(), change.getFormerName().getName()));
      case RULESET ->
          Optional.of(
              "ruleset of %s: %s"
                  .formatted(
                      getName(catalog, change.getRuleset().getOrganizationId()),
                      TextFormat.printer()
                          .emittingSingleLine(true)
                          .printToString(change.getRuleset().getDefinition())));
      case RESCUE_NOTICE -> describeNotice(change);
      case ENTITY_NOT_SET -> Optional.of("a catalog change of an unknown kind");
    };
  }

  /** Describes {@code entity} if it differs from the primary's in a field that no rescue sets. */
  static Optional<String> describeOtherFields(CatalogView primary, CatalogChange entity) {
    Optional<CatalogChange.Builder> stored =
        entity.hasProject()
            ? primary
                .findProject(entity.getProject().getId())
                .map(CatalogChange.newBuilder()::setProject)
            : primary
                .findAccount(entity.getAccount().getId())
                .map(CatalogChange.newBuilder()::setAccount);
    return stored
        .filter(row -> !clearAccessFields(row).equals(clearAccessFields(entity.toBuilder())))
        .flatMap(_ -> describeEdit(primary, entity));
  }

  private static Message clearAccessFields(CatalogChange.Builder entity) {
    Message.Builder fields =
        entity.hasProject() ? entity.getProjectBuilder() : entity.getAccountBuilder();
    fields.getDescriptorForType().getFields().stream()
        .filter(field -> ACCESS_FIELDS.matcher(field.getName()).matches())
        .forEach(fields::clearField);
    return fields.build();
  }

  static Optional<String> describeCredential(CatalogView catalog, ProvisionalCredential issued) {
    CatalogChange.Builder change = CatalogChange.newBuilder();
    return describeEdit(
        catalog,
        (issued.hasToken()
                ? change.setToken(issued.getToken())
                : change.setSshKey(issued.getSshKey()))
            .build());
  }

  private static String describeMembership(CatalogView catalog, Membership member) {
    return "%s as %s of %s"
        .formatted(
            getName(catalog, member.getUserId()),
            member.getAdmin() ? "an owner" : "a member",
            getName(
                catalog,
                member.getTeamId() == 0 ? member.getOrganizationId() : member.getTeamId()));
  }

  /** The orphan's site was a primary that had listed an edit itself. */
  private static Optional<String> describeNotice(CatalogChange change) {
    RescueNotice notice = change.getRescueNotice();
    return Optional.of(notice.getDescription())
        .filter(description -> !description.isEmpty() && !change.getRemoved())
        .filter(_ -> notice.getUserId() == RescueContext.ADMINISTRATORS_ID);
  }

  private static String getName(CatalogView catalog, long entityId) {
    return catalog
        .findAccount(entityId)
        .map(Account::getLogin)
        .or(() -> catalog.findProject(entityId).map(CatalogNames::formatFullName))
        .or(() -> catalog.findTeam(entityId).map(team -> "team " + team.getSlug()))
        .orElse("ID " + entityId);
  }

  private static String formatFields(Message entity) {
    return entity.getAllFields().entrySet().stream()
        .filter(field -> !field.getKey().getName().matches("(.*_)?(id|millis|version)"))
        .map(field -> field.getKey().getName() + "=" + field.getValue())
        .collect(joining(", "));
  }
}
