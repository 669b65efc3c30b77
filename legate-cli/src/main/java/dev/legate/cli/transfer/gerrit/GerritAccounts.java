package dev.legate.cli.transfer.gerrit;

import dev.legate.cli.transfer.host.UserMap;
import dev.legate.server.transfer.SourceReview.User;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.PersonIdent;

/**
 * Names Gerrit's accounts. NoteDb has only their numbers, as {@code 1000096@SERVER_ID}.
 *
 * @param profilesById the names and addresses from All-Users, if the import can read it
 */
public record GerritAccounts(UserMap userMap, Map<String, Profile> profilesById) {
  static final User SERVER = new User("Gerrit", "", "");

  private static final Pattern ADDRESS = Pattern.compile("(\\d+)@.*");

  /** Either part may be empty. */
  public record Profile(String name, String email) {}

  static Optional<String> findId(PersonIdent ident) {
    return Optional.of(ADDRESS.matcher(ident.getEmailAddress()))
        .filter(Matcher::matches)
        .map(address -> address.group(1));
  }

  /** {@code knownName} is the name in a commit, or empty. */
  User getUser(String id, String knownName) {
    Profile profile = profilesById.getOrDefault(id, new Profile("", ""));
    String name =
        !profile.name().isEmpty()
            ? profile.name()
            : knownName.isEmpty() ? "Gerrit User " + id : knownName;
    return new User(name, profile.email(), userMap.findLogin(id, profile.email(), name).orElse(""));
  }

  User getUser(PersonIdent ident) {
    String email = ident.getEmailAddress();
    return findId(ident)
        .map(id -> getUser(id, ident.getName()))
        .orElseGet(() ->
            new User(ident.getName(), email, userMap.findLogin(email, ident.getName()).orElse("")));
  }

  /** Usernames are not in the refs that the import reads, so only the user map knows them. */
  User getUserByName(String username) {
    return new User(username, "", userMap.findLogin(username).orElse(""));
  }

  /** Omits the profiles, so that one new account does not make an import read every change. */
  String computeDigest() {
    return userMap.computeDigest() + profilesById.isEmpty();
  }
}
