package dev.legate.cli.catalog;

import static dev.legate.cli.client.RestClient.encode;

import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.Column;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code legate org} commands. */
@Command(name = "org", description = "Manage organizations and their members.")
public final class OrganizationCommand {
  static String toApiPath(String organization) {
    return "/api/v3/orgs/" + encode(organization);
  }

  @Command(name = "list", description = "List the organizations.")
  void listOrganizations(@Mixin ClientOptions options) {
    options.printTable(
        options.createClient().getAllPages("/api/v3/organizations"),
        Column.of("LOGIN", "/login"),
        Column.of("NAME", "/name"),
        Column.of("BASE PERMISSION", "/default_repository_permission"));
  }

  @Command(name = "create", description = "Create an organization.")
  void createOrganization(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ORG") String login,
      @Option(names = "--name", paramLabel = "TEXT") @Nullable String name,
      @Option(names = "--owner", paramLabel = "LOGIN", description = "Default: yourself.")
          @Nullable String owner) {
    Map<String, @Nullable String> body = new HashMap<>(Map.of("login", login));
    body.put("profile_name", name);
    body.put("admin", owner);
    options.printResult(
        options.createClient().post("/api/v3/admin/organizations", body),
        "Created organization " + login);
  }

  @Command(name = "edit", description = "Change an organization's name or base permission.")
  void editOrganization(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ORG") String login,
      @Option(names = "--name", paramLabel = "TEXT") @Nullable String name,
      @Option(
              names = "--base-permission",
              paramLabel = "none|read|write|admin",
              description = "What every member has in every project.")
          @Nullable String permission) {
    Map<String, @Nullable String> body = new HashMap<>();
    body.put("name", name);
    body.put("default_repository_permission", permission);
    options.printResult(options.createClient().patch(toApiPath(login), body), "Updated " + login);
  }

  @Command(name = "members", description = "List the members.")
  void listMembers(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ORG") String login,
      @Option(names = "--owners", description = "Only the owners.") boolean ownersOnly) {
    options.printTable(
        options
            .createClient()
            .getAllPages(toApiPath(login) + "/members?role=" + (ownersOnly ? "admin" : "all")),
        Column.of("LOGIN", "/login"));
  }

  @Command(name = "set-member", description = "Add a member, or change a member's role.")
  void setMember(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ORG") String organization,
      @Parameters(paramLabel = "LOGIN") String login,
      @Parameters(paramLabel = "member|owner") Role role) {
    options.printResult(
        options
            .createClient()
            .put(
                toApiPath(organization) + "/memberships/" + encode(login),
                Map.of("role", role == Role.OWNER ? "admin" : "member")),
        "%s is %s of %s"
            .formatted(login, role == Role.OWNER ? "an owner" : "a member", organization));
  }

  @Command(name = "remove-member", description = "End a membership, with its teams and grants.")
  void removeMember(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "ORG") String organization,
      @Parameters(paramLabel = "LOGIN") String login) {
    options.printResult(
        options.createClient().delete(toApiPath(organization) + "/memberships/" + encode(login)),
        "Removed %s from %s".formatted(login, organization));
  }

  enum Role {
    MEMBER,
    OWNER
  }
}
