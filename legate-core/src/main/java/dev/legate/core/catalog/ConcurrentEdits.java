package dev.legate.core.catalog;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CatalogCommandOrBuilder;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/**
 * Refuses a catalog command that would replace a value which its user has not seen. The comparison
 * is by field, so concurrent edits of different fields both take effect.
 */
public final class ConcurrentEdits {
  /** Handlers derive these fields, or check their transitions themselves. */
  private static final ImmutableSet<String> IGNORED_FIELDS =
      ImmutableSet.of(
          "updated_at_millis",
          "former_logins",
          "session_epoch",
          "spec_version",
          "transfer_version",
          "transfer_sequences",
          "catalog_version",
          "lifecycle");

  /** A revocation replaces any value, because refusing it would leave access in place. */
  private static final ImmutableMap<String, Object> REVOKING_VALUES =
      ImmutableMap.of(
          "suspended",
          true,
          "site_admin",
          false,
          "disconnected_merges_until_millis",
          DisconnectedMerges.REFUSED,
          "visibility",
          Project.Visibility.PRIVATE.getValueDescriptor(),
          "role",
          Grant.Role.NONE.getValueDescriptor(),
          "member_role",
          Grant.Role.NONE.getValueDescriptor());

  private ConcurrentEdits() {}

  /** Returns the entities that {@code command} edits, in the form of its field {@code expected}. */
  public static List<CatalogChange> readTargets(
      CatalogView catalog, CatalogCommandOrBuilder command) {
    CatalogChange.Builder target = CatalogChange.newBuilder();
    return switch (command.getKindCase()) {
      case UPDATE_PROJECT ->
          toList(catalog.findProject(command.getUpdateProject().getId()).map(target::setProject));
      case UPDATE_ACCOUNT ->
          toList(catalog.findAccount(command.getUpdateAccount().getId()).map(target::setAccount));
      case UPDATE_TEAM ->
          toList(catalog.findTeam(command.getUpdateTeam().getId()).map(target::setTeam));
      case PUT_GRANT -> {
        Grant grant = command.getPutGrant();
        Grant.Role role = catalog.getGrantedRole(grant.getProjectId(), grant.getGranteeId());
        yield List.of(target.setGrant(grant.toBuilder().setRole(role)).build());
      }
      // Joining a team also joins its organization.
      case PUT_MEMBERSHIP ->
          LongStream.of(0, command.getPutMembership().getTeamId())
              .distinct()
              .mapToObj(teamId -> readMembership(catalog, command.getPutMembership(), teamId))
              .toList();
      default -> List.of();
    };
  }

  /** {@code stored} and {@code updated} are the command's targets before and after its changes. */
  static void requireExpectedValues(
      List<CatalogChange> expected, List<CatalogChange> stored, List<CatalogChange> updated) {
    for (int index = 0; index < expected.size(); index++) {
      requireExpectedFields(expected.get(index), stored.get(index), updated.get(index));
    }
  }

  private static void requireExpectedFields(Message expected, Message stored, Message updated) {
    for (FieldDescriptor field : stored.getDescriptorForType().getFields()) {
      Object storedValue = stored.getField(field);
      Object newValue = updated.getField(field);
      if (newValue.equals(storedValue) || IGNORED_FIELDS.contains(field.getName())) {
        continue;
      }
      if (storedValue instanceof Message entity) {
        requireExpectedFields((Message) expected.getField(field), entity, (Message) newValue);
      } else if (!storedValue.equals(expected.getField(field))
          && !newValue.equals(REVOKING_VALUES.get(field.getName()))) {
        throw new RefusedException(
            Code.CONFLICT,
            "someone else has just changed the %s; nothing was saved"
                .formatted(describeField(field.getName())));
      }
    }
  }

  private static String describeField(String name) {
    return switch (name) {
      case "removed", "admin" -> "membership";
      case "role" -> "permission";
      case "owner_id" -> "owner";
      default -> "setting " + name;
    };
  }

  private static CatalogChange readMembership(CatalogView catalog, Membership member, long teamId) {
    Optional<Membership> stored =
        catalog.findMembership(member.getUserId(), member.getOrganizationId(), teamId);
    Membership absent = member.toBuilder().setTeamId(teamId).clearAdmin().build();
    return CatalogChange.newBuilder()
        .setRemoved(stored.isEmpty())
        .setMembership(stored.orElse(absent))
        .build();
  }

  private static List<CatalogChange> toList(Optional<CatalogChange.Builder> target) {
    return target.map(CatalogChange.Builder::build).stream().toList();
  }
}
