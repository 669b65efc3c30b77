package dev.legate.server.scim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterators;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.exceptions.ResourceConflictException;
import com.unboundid.scim2.common.exceptions.ScimException;
import com.unboundid.scim2.common.filters.Filter;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.DirectoryEntry;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.SyncTeam;
import dev.legate.core.proto.Team;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A group is a team that the directory manages. */
final class ScimGroups implements ScimResources<Team> {
  private static final int MEMBERS_PER_COMMAND = 1000;

  private final ScimRequest request;
  private final CatalogView catalog;

  ScimGroups(ScimRequest request) {
    this.request = request;
    this.catalog = request.syncView();
  }

  static boolean isVisible(ScimRequest request, Team team) {
    return team.hasDirectoryEntry()
        && request.organization().stream()
            .allMatch(owner -> owner.getId() == team.getOrganizationId());
  }

  @Override
  public Stream<Team> streamCandidates(Optional<Filter> filter) {
    Optional<String> name =
        filter.flatMap(found -> ScimPaths.findRequiredValue(found, "displayName"));
    Optional<String> id = filter.flatMap(found -> ScimPaths.findRequiredValue(found, "id"));
    return catalog
        .streamTeams()
        .filter(team -> isVisible(request, team))
        .filter(
            team -> name.stream().allMatch(team.getDirectoryEntry().getName()::equalsIgnoreCase))
        .filter(team -> id.stream().allMatch(Long.toString(team.getId())::equals));
  }

  @Override
  public Optional<Team> findEntity(long id) {
    return catalog.findTeam(id).filter(team -> isVisible(request, team));
  }

  @Override
  public ObjectNode renderResource(Team team, boolean includesMemberships) {
    DirectoryEntry entry = team.getDirectoryEntry();
    ObjectNode resource =
        request
            .createResource(
                "Group", team.getId(), team.getCreatedAtMillis(), team.getUpdatedAtMillis())
            .put("displayName", entry.getName());
    if (!entry.getExternalId().isEmpty()) {
      resource.put("externalId", entry.getExternalId());
    }
    if (includesMemberships) {
      ArrayNode members = resource.putArray("members");
      streamMemberIds(team)
          .map(catalog::requireAccount)
          .filter(ScimUsers::isVisible)
          .forEach(user ->
              members
                  .addObject()
                  .put("value", Long.toString(user.getId()))
                  .put("display", ScimUsers.getUserName(user))
                  .put("$ref", request.formatLocation("User", user.getId())));
    }
    return resource;
  }

  /** Takes over a team with the group's name, and keeps its members and grants. */
  @Override
  public Team createEntity(ObjectNode resource) throws ScimException {
    DirectoryEntry entry = readEntry(resource);
    Account organization = selectOrganization(entry.getName());
    String name = deriveTeamName(entry.getName(), organization);
    Optional<Team> existing = catalog.findTeam(organization.getId(), CatalogNames.createSlug(name));
    if (existing.filter(Team::hasDirectoryEntry).isPresent()
        && request.findEarlierChange(CatalogChange.EntityCase.TEAM).isEmpty()) {
      throw ResourceConflictException.uniqueness(
          "another group is already the team %s/%s"
              .formatted(organization.getLogin(), existing.get().getSlug()));
    }
    // A slug drops punctuation, and the group's members would get another team's grants.
    if (existing.isPresent()
        && !name.equalsIgnoreCase(existing.get().getName())
        && !name.equalsIgnoreCase(existing.get().getSlug())) {
      throw ResourceConflictException.uniqueness(
          "the team \"%s\" has the slug %s; rename it, or give it the group's name"
              .formatted(existing.get().getName(), existing.get().getSlug()));
    }
    SyncTeam.Builder change =
        SyncTeam.newBuilder().setName(name).setEntry(entry).setOrganizationId(organization.getId());
    existing.map(Team::getId).ifPresent(change::setTeamId);
    return executeChange(change, readMemberIds(resource), Set.of());
  }

  @Override
  public Team updateEntity(Team team, ObjectNode previous, ObjectNode resource)
      throws ScimException {
    DirectoryEntry entry = readEntry(resource);
    SyncTeam.Builder change = SyncTeam.newBuilder().setTeamId(team.getId());
    if (!entry.equals(team.getDirectoryEntry())) {
      change
          .setEntry(entry)
          .setName(
              deriveTeamName(entry.getName(), catalog.requireAccount(team.getOrganizationId())));
    }
    Set<Long> previousIds = readMemberIds(previous);
    Set<Long> memberIds = readMemberIds(resource);
    // The directory no longer sees a member whom it has deleted, so no request can keep that one.
    Set<Long> deletedIds =
        streamMemberIds(team)
            .filter(id -> !ScimUsers.isVisible(catalog.requireAccount(id)))
            .collect(toSet());
    return executeChange(
        change,
        Sets.difference(memberIds, previousIds),
        Sets.union(Sets.difference(previousIds, memberIds), deletedIds));
  }

  @Override
  public void deleteEntity(Team team) {
    Set<Long> memberIds = streamMemberIds(team).collect(toSet());
    if (!memberIds.isEmpty()) {
      executeChange(SyncTeam.newBuilder().setTeamId(team.getId()), Set.of(), memberIds);
    }
    request.execute(CatalogCommand.newBuilder().setDeleteTeam(team.getId()));
  }

  /** Sends only differences, so that concurrent requests for other members all take effect. */
  @CanIgnoreReturnValue
  private Team executeChange(SyncTeam.Builder change, Set<Long> addedIds, Set<Long> removedIds) {
    Iterator<List<Long>> additions = Iterators.partition(addedIds.iterator(), MEMBERS_PER_COMMAND);
    Iterator<List<Long>> removals = Iterators.partition(removedIds.iterator(), MEMBERS_PER_COMMAND);
    do {
      SyncTeam.Builder step =
          change
              .clone()
              .addAllAddedUserIds(additions.hasNext() ? additions.next() : List.of())
              .addAllRemovedUserIds(removals.hasNext() ? removals.next() : List.of());
      long createdId = request.execute(CatalogCommand.newBuilder().setSyncTeam(step));
      if (createdId != 0) {
        change.setTeamId(createdId);
      }
    } while (additions.hasNext() || removals.hasNext());
    return request.syncView().requireTeam(change.getTeamId());
  }

  private Stream<Long> streamMemberIds(Team team) {
    return catalog.streamMembers(team.getOrganizationId(), team.getId()).map(Membership::getUserId);
  }

  private Set<Long> readMemberIds(ObjectNode resource) throws BadRequestException {
    Set<Long> ids = new LinkedHashSet<>();
    for (JsonNode member : ScimJson.readValues(resource, "members")) {
      String value = ScimJson.requireText(member, "value");
      Account user =
          Optional.ofNullable(Longs.tryParse(value))
              .flatMap(catalog::findAccount)
              .filter(account -> account.getType() == Account.Type.USER)
              .orElseThrow(() ->
                  BadRequestException.invalidValue(
                      "the member %s is not the id of a user; groups cannot be nested"
                          .formatted(value)));
      // A directory can still list a user whom it has deleted.
      if (ScimUsers.isVisible(user)) {
        ids.add(user.getId());
      }
    }
    return ids;
  }

  private Account selectOrganization(String groupName) throws BadRequestException {
    Optional<Account> named =
        request
            .organization()
            .or(() ->
                catalog
                    .findAccount(groupName.substring(0, Math.max(0, groupName.indexOf('/'))))
                    .filter(ScimGroups::isOrganization));
    List<Account> candidates =
        named
            .map(List::of)
            .orElseGet(() ->
                catalog.streamAccounts(0).filter(ScimGroups::isOrganization).limit(2).toList());
    if (candidates.size() != 1) {
      throw BadRequestException.invalidValue(
          "the group %s needs an organization for its team; use the base URL %s/organizations/ORG, or name the group ORG/NAME"
              .formatted(groupName, request.baseUrl()));
    }
    return candidates.getFirst();
  }

  private static boolean isOrganization(Account account) {
    return account.getType() == Account.Type.ORGANIZATION;
  }

  /** A slug keeps only ASCII letters and digits, so a hash tells names in other scripts apart. */
  private static String deriveTeamName(String groupName, Account organization) {
    String prefix = organization.getLogin() + "/";
    String name =
        groupName.regionMatches(true, 0, prefix, 0, prefix.length())
            ? groupName.substring(prefix.length())
            : groupName;
    return name.codePoints()
            .filter(Character::isLetter)
            .allMatch(letter -> Character.UnicodeScript.of(letter) == Character.UnicodeScript.LATIN)
        ? name
        : name + " " + Hashing.crc32c().hashString(name, UTF_8);
  }

  private static DirectoryEntry readEntry(ObjectNode resource) throws BadRequestException {
    return DirectoryEntry.newBuilder()
        .setName(ScimJson.requireText(resource, "displayName"))
        .setExternalId(ScimJson.readText(resource, "externalId"))
        .build();
  }
}
