package dev.legate.cli.catalog;

import static dev.legate.cli.client.RestClient.encode;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.Column;
import dev.legate.cli.client.RestClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code legate user} commands. */
@Command(name = "user", description = "Manage users, access tokens and SSH keys.")
public final class UserCommand {
  private static final String LOCAL_DESCRIPTION = "At this site only. Works during a cut.";

  @Command(name = "list", description = "List users.")
  void listUsers(@Mixin ClientOptions options) {
    options.printTable(
        options.createClient().getAllPages("/api/v3/users"),
        Column.of("LOGIN", "/login"),
        Column.of("ID", "/id"),
        Column.of("ADMIN", "/site_admin"));
  }

  @Command(name = "create", description = "Create a user.")
  void createUser(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "LOGIN") String login,
      @Option(names = "--email", paramLabel = "ADDRESS", defaultValue = "") String email) {
    options.printResult(
        options.createClient().post("/api/v3/admin/users", Map.of("login", login, "email", email)),
        "Created user " + login);
  }

  @Command(
      name = "rename",
      description = "Change a login. The former one keeps leading to the user.")
  void renameUser(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "LOGIN") String login,
      @Parameters(paramLabel = "NEW_LOGIN") String newLogin) {
    options.printResult(
        options
            .createClient()
            .patch("/api/v3/admin/users/" + encode(login), Map.of("login", newLogin)),
        "Renamed %s to %s".formatted(login, newLogin));
  }

  @Command(name = "edit", description = "Change a user's name or email address.")
  void editUser(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "LOGIN") String login,
      @Option(names = "--name", paramLabel = "TEXT") @Nullable String name,
      @Option(names = "--email", paramLabel = "ADDRESS") @Nullable String email) {
    Map<String, @Nullable String> body = new HashMap<>();
    body.put("name", name);
    body.put("email", email);
    options.printResult(
        options.createClient().patch("/api/legate/v1/users/" + encode(login), body),
        "Updated " + login);
  }

  @Command(name = "suspend", description = "Disable all credentials of a user.")
  void suspendUser(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "LOGIN") String login,
      @Option(names = "--local", description = LOCAL_DESCRIPTION) boolean local) {
    options.printResult(
        options.createClient().put(getSuspensionPath(login, local), null), "Suspended " + login);
  }

  @Command(name = "unsuspend", description = "End a suspension.")
  void unsuspendUser(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "LOGIN") String login,
      @Option(names = "--local", description = LOCAL_DESCRIPTION) boolean local) {
    RestClient client = options.createClient();
    client.delete(getSuspensionPath(login, local));
    JsonNode remaining = client.get("/api/legate/v1/users/" + encode(login) + "/suspensions");
    List<String> lines = new ArrayList<>();
    lines.add("Ended the %s suspension of %s".formatted(local ? "local" : "global", login));
    if (remaining.path("global").asBoolean()) {
      lines.add("Still suspended globally; run: legate user unsuspend " + login);
    }
    for (JsonNode site : remaining.path("sites")) {
      lines.add(
          "Still suspended at %s; run there: legate user unsuspend --local %s"
              .formatted(site.asText(), login));
    }
    for (JsonNode site : remaining.path("unreachable_sites")) {
      lines.add("%s is unreachable and may have a local suspension".formatted(site.asText()));
    }
    options.printResult(remaining, String.join(System.lineSeparator(), lines));
  }

  @Command(name = "promote", description = "Make a user an administrator of the installation.")
  void promoteUser(@Mixin ClientOptions options, @Parameters(paramLabel = "LOGIN") String login) {
    options.printResult(
        options.createClient().put("/api/v3/users/" + encode(login) + "/site_admin", null),
        "Promoted " + login);
  }

  @Command(name = "demote", description = "Make an administrator an ordinary user.")
  void demoteUser(@Mixin ClientOptions options, @Parameters(paramLabel = "LOGIN") String login) {
    options.printResult(
        options.createClient().delete("/api/v3/users/" + encode(login) + "/site_admin"),
        "Demoted " + login);
  }

  @Command(name = "create-token", description = "Create an access token and print it, once.")
  void createToken(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "LOGIN", arity = "0..1", description = "Default: yourself.")
          @Nullable String login,
      @Option(
              names = "--scopes",
              paramLabel = "SCOPE",
              split = ",",
              defaultValue = "repo,user",
              description =
                  "read:repo, repo, user, admin:org, metrics, scim:enterprise, site_admin. Default: repo,user.")
          List<String> scopes,
      @Option(
              names = "--days",
              paramLabel = "N",
              defaultValue = "90",
              description = "Days until the token expires. Default: 90.")
          int days,
      @Option(names = "--note", paramLabel = "TEXT", defaultValue = "") String note) {
    String path =
        login == null
            ? "/api/v3/authorizations"
            : "/api/v3/admin/users/" + encode(login) + "/authorizations";
    String expiresAt = Instant.now().plus(Duration.ofDays(days)).toString();
    JsonNode token =
        options
            .createClient()
            .post(path, Map.of("scopes", scopes, "note", note, "expires_at", expiresAt));
    // The server shortens the lifetime to that of the calling token.
    options.getErr().println("The token expires at " + token.path("expires_at").asText());
    options.printResult(token, token.path("token").asText());
  }

  @Command(name = "list-tokens", description = "List your access tokens.")
  void listTokens(@Mixin ClientOptions options) {
    options.printTable(
        options.createClient().getAllPages("/api/v3/authorizations"),
        Column.of("ID", "/id"),
        new Column("SCOPES", token -> token.path("scopes").toString().replaceAll("[\\[\\]\"]", "")),
        Column.of("EXPIRES", "/expires_at"),
        Column.of("NOTE", "/note"));
  }

  @Command(
      name = "delete-token",
      description = "Revoke one of your access tokens, and the tokens and keys created with it.")
  void deleteToken(@Mixin ClientOptions options, @Parameters(paramLabel = "ID") long id) {
    options.printResult(
        options.createClient().delete("/api/v3/authorizations/" + id), "Revoked token " + id);
  }

  @Command(name = "add-key", description = "Add an SSH public key to your account.")
  void addKey(@Mixin ClientOptions options, @Parameters(paramLabel = "FILE") Path file)
      throws IOException {
    String key = Files.readString(file);
    if (key.contains("PRIVATE KEY")) {
      throw new CommandException(file + " is a private key; pass the file that ends in .pub");
    }
    JsonNode added = options.createClient().post("/api/v3/user/keys", Map.of("key", key));
    options.printResult(
        added,
        "Added key "
            + added.path("fingerprint").asText()
            + (added.hasNonNull("expires_at")
                ? ", which expires with your token at " + added.path("expires_at").asText()
                : ""));
  }

  @Command(name = "list-keys", description = "List your SSH keys.")
  void listKeys(@Mixin ClientOptions options) {
    options.printTable(
        options.createClient().getAllPages("/api/v3/user/keys"),
        Column.of("ID", "/id"),
        Column.of("FINGERPRINT", "/fingerprint"),
        Column.of("EXPIRES", "/expires_at"),
        Column.of("TITLE", "/title"));
  }

  @Command(name = "delete-key", description = "Remove one of your SSH keys.")
  void deleteKey(@Mixin ClientOptions options, @Parameters(paramLabel = "ID") long id) {
    options.printResult(
        options.createClient().delete("/api/v3/user/keys/" + id), "Removed key " + id);
  }

  @Command(name = "sign-in", description = "Print a one-time link that signs a browser in.")
  void createSignInLink(@Mixin ClientOptions options) {
    JsonNode link = options.createClient().post("/api/legate/v1/user/sign-in-links", null);
    options.printResult(link, link.path("url").asText());
  }

  private static String getSuspensionPath(String login, boolean local) {
    return local
        ? "/api/legate/v1/local-suspensions/" + encode(login)
        : "/api/v3/users/" + encode(login) + "/suspended";
  }
}
