package dev.legate.server.scim;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.exceptions.ResourceConflictException;
import com.unboundid.scim2.common.exceptions.ScimException;
import com.unboundid.scim2.common.filters.Filter;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.DirectoryEntry;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.UpdateAccount;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Every user is a SCIM resource. One that no directory manages has its login as its user name. */
final class ScimUsers implements ScimResources<Account> {
  private static final int MAX_ATTRIBUTES_LENGTH = 16 << 10;

  /** Attributes that have fields of their own, or that a client cannot set. */
  private static final List<String> UNSTORED_ATTRIBUTES =
      List.of(
          "schemas",
          "id",
          "meta",
          "userName",
          "externalId",
          "active",
          "groups",
          "password",
          "lacking_sites");

  private final ScimRequest request;
  private final CatalogView catalog;

  ScimUsers(ScimRequest request) {
    this.request = request;
    this.catalog = request.syncView();
  }

  /** An administrator who ends the suspension of a deleted user makes it visible again. */
  static boolean isVisible(Account account) {
    return account.getType() == Account.Type.USER
        && !(account.getDirectoryEntry().getDeleted() && account.getSuspended());
  }

  static String getUserName(Account user) {
    return isManaged(user) ? user.getDirectoryEntry().getName() : user.getLogin();
  }

  @Override
  public Stream<Account> streamCandidates(Optional<Filter> filter) {
    return filter
        .flatMap(found -> ScimPaths.findRequiredValue(found, "userName"))
        .map(name -> findByUserName(name).stream())
        .or(() ->
            filter
                .flatMap(found -> ScimPaths.findRequiredValue(found, "externalId"))
                .map(id -> catalog.listUsersByDirectoryId(id).stream()))
        .orElseGet(() -> catalog.streamAccounts(0))
        .filter(ScimUsers::isVisible);
  }

  @Override
  public Optional<Account> findEntity(long id) {
    return catalog.findAccount(id).filter(ScimUsers::isVisible);
  }

  @Override
  public ObjectNode renderResource(Account user, boolean includesMemberships) {
    ObjectNode resource =
        request
            .createResource(
                "User", user.getId(), user.getCreatedAtMillis(), user.getUpdatedAtMillis())
            .put("userName", getUserName(user))
            .put("active", isActive(user));
    DirectoryEntry entry = user.getDirectoryEntry();
    if (!entry.getExternalId().isEmpty()) {
      resource.put("externalId", entry.getExternalId());
    }
    if (isManaged(user)) {
      resource.setAll(ScimJson.parseObject(entry.getAttributesJson()));
    } else {
      addProfile(resource, user);
    }
    resource
        .propertyStream()
        .map(Map.Entry::getKey)
        .filter(name -> name.startsWith("urn:"))
        .forEach(resource.withArrayProperty("schemas")::add);
    if (includesMemberships) {
      for (Membership membership : catalog.listMemberships(user.getId())) {
        catalog
            .findTeam(membership.getTeamId())
            .filter(team -> ScimGroups.isVisible(request, team))
            .ifPresent(team ->
                resource
                    .withArrayProperty("groups")
                    .addObject()
                    .put("value", Long.toString(team.getId()))
                    .put("$ref", request.formatLocation("Group", team.getId())));
      }
    }
    return resource;
  }

  @Override
  public Account createEntity(ObjectNode resource) throws ScimException {
    Optional<CatalogChange> earlier = request.findEarlierChange(CatalogChange.EntityCase.ACCOUNT);
    if (earlier.isPresent()) {
      return earlier.get().getAccount();
    }
    DirectoryEntry.Builder entry = readEntry(resource);
    String email = readEmail(resource);
    Optional<Account> sameAddress =
        catalog.findUserByEmail(email).filter(user -> isVisible(user) && !isManaged(user));
    if (sameAddress.isPresent()) {
      // The account is this person's, and a second one would outlive their deactivation.
      return updateEntity(sameAddress.get(), renderResource(sameAddress.get(), false), resource);
    }
    String login = entry.getDerivedLogin();
    requireUnusedName(entry.getName(), /* userId= */ 0);
    if (catalog.findUser(login).filter(user -> isVisible(user) && !isManaged(user)).isPresent()) {
      throw ResourceConflictException.uniqueness(
          "the user %s already exists, with another email address; give it the address %s if it is this person's, or else another login in the directory"
              .formatted(login, email));
    }
    entry.setDeactivated(!ScimJson.readBoolean(resource, "active").orElse(true));
    Account.Builder user =
        Account.newBuilder()
            .setLogin(DirectoryLogins.selectLogin(catalog, login, /* userId= */ 0))
            .setDisplayName(readDisplayName(resource))
            .setEmail(email)
            .setSuspended(entry.getDeactivated())
            .setDirectoryEntry(entry);
    long id = request.execute(CatalogCommand.newBuilder().setCreateUser(user));
    return request.syncView().requireAccount(id);
  }

  @Override
  public Account updateEntity(Account user, ObjectNode previous, ObjectNode resource)
      throws ScimException {
    DirectoryEntry.Builder entry = readEntry(resource);
    if (!entry.getName().equalsIgnoreCase(getUserName(user))) {
      requireUnusedName(entry.getName(), user.getId());
    }
    UpdateAccount.Builder update =
        UpdateAccount.newBuilder()
            .setId(user.getId())
            .setDisplayName(readDisplayName(resource))
            .setEmail(readEmail(resource));
    boolean active = ScimJson.readBoolean(resource, "active").orElse(isActive(user));
    entry.setDeactivated(!active);
    if (!active) {
      update.setSuspended(true).setEndsCredentials(true);
    } else if (user.getSuspended() && user.getDirectoryEntry().getDeactivated()) {
      update.setSuspended(false);
    }
    String previousLogin = user.getDirectoryEntry().getDerivedLogin();
    // Entra ID prefixes the user name of a deleted user with an ID, and removes that on a restore.
    if (isManaged(user) && !active) {
      entry.setDerivedLogin(previousLogin);
    } else if (isManaged(user) && !entry.getDerivedLogin().equals(previousLogin)) {
      update.setLogin(DirectoryLogins.selectLogin(catalog, entry.getDerivedLogin(), user.getId()));
    }
    CatalogCommand.Builder command =
        CatalogCommand.newBuilder().setUpdateAccount(update.setDirectoryEntry(entry));
    // A deactivation replaces any value, because refusing it would leave access in place.
    if (active) {
      command.addExpectedBuilder().setAccount(user);
    }
    request.execute(command);
    return request.syncView().requireAccount(user.getId());
  }

  /** The account stays, with its login and its work. Its user name and address become free. */
  @Override
  public void deleteEntity(Account user) {
    request.execute(
        CatalogCommand.newBuilder()
            .setUpdateAccount(
                UpdateAccount.newBuilder()
                    .setId(user.getId())
                    .setSuspended(true)
                    .setEndsCredentials(true)
                    .setEmail("")
                    .setDirectoryEntry(DirectoryEntry.newBuilder().setDeleted(true))));
  }

  /** A directory that saw an administrator's suspension would omit its own deactivation. */
  private static boolean isActive(Account user) {
    return !user.getSuspended() || (isManaged(user) && !user.getDirectoryEntry().getDeactivated());
  }

  private static boolean isManaged(Account user) {
    return !user.getDirectoryEntry().getName().isEmpty();
  }

  private Optional<Account> findByUserName(String userName) {
    return catalog
        .findUserByDirectoryName(userName)
        .or(() ->
            catalog
                .findUser(userName)
                .filter(user -> isVisible(user) && getUserName(user).equalsIgnoreCase(userName)));
  }

  private void requireUnusedName(String userName, long userId) throws ResourceConflictException {
    if (findByUserName(userName).filter(other -> other.getId() != userId).isPresent()) {
      throw ResourceConflictException.uniqueness("another user has the userName " + userName);
    }
  }

  private static void addProfile(ObjectNode resource, Account user) {
    if (!user.getDisplayName().isEmpty()) {
      resource.put("displayName", user.getDisplayName());
    }
    if (!user.getEmail().isEmpty()) {
      resource
          .putArray("emails")
          .addObject()
          .put("value", user.getEmail())
          .put("type", "work")
          .put("primary", true);
    }
  }

  private static DirectoryEntry.Builder readEntry(ObjectNode resource) throws BadRequestException {
    ObjectNode attributes = resource.deepCopy();
    UNSTORED_ATTRIBUTES.forEach(attributes::remove);
    // The RFC takes these for unassigned, and Entra ID accepts no null in a response.
    attributes.removeIf(value -> value.isNull() || (value.isContainerNode() && value.isEmpty()));
    String json = attributes.toString();
    if (json.length() > MAX_ATTRIBUTES_LENGTH) {
      throw BadRequestException.invalidValue(
          "a user's attributes are limited to %d characters".formatted(MAX_ATTRIBUTES_LENGTH));
    }
    String userName = ScimJson.requireText(resource, "userName");
    return DirectoryEntry.newBuilder()
        .setName(userName)
        .setExternalId(ScimJson.readText(resource, "externalId"))
        .setDerivedLogin(DirectoryLogins.deriveLogin(userName))
        .setAttributesJson(json);
  }

  /** Returns the primary address, or else the one for work, or else the first. */
  private static String readEmail(ObjectNode resource) throws BadRequestException {
    Optional<JsonNode> email =
        ScimJson.readValues(resource, "emails").stream()
            .min(
                Comparator.comparing((JsonNode entry) ->
                        !entry.path("primary").asText().equalsIgnoreCase("true"))
                    .thenComparing(entry -> !entry.path("type").asText().equalsIgnoreCase("work")));
    return email.isPresent() ? ScimJson.readText(email.get(), "value").strip() : "";
  }

  private static String readDisplayName(ObjectNode resource) throws BadRequestException {
    JsonNode name = resource.path("name");
    return Stream.of(
            ScimJson.readText(resource, "displayName"),
            ScimJson.readText(name, "formatted"),
            ScimJson.readText(name, "givenName") + " " + ScimJson.readText(name, "familyName"))
        .map(String::strip)
        .filter(text -> !text.isEmpty())
        .findFirst()
        .orElse("");
  }
}
