package dev.legate.cli.transfer.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.hash.Hashing;
import dev.legate.cli.CommandException;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The operator's mapping of the old host's accounts.
 *
 * @param loginsByName Legate's logins, by an old login, number, name or address in lower case
 */
public record UserMap(SortedMap<String, String> loginsByName) {
  public static final UserMap EMPTY = new UserMap(ImmutableSortedMap.of());

  private static final Pattern LINE =
      Pattern.compile("\"?(?<name>[^\"]*?[^\\s=,\"])\"?[\\s=,]+\"?@?(?<login>[^\\s=,\"]+)\"?");

  /** Reads lines {@code OLD LOGIN}. A comma or an equals sign can separate them too. */
  public static UserMap read(Path file) {
    SortedMap<String, String> loginsByName = new TreeMap<>();
    try {
      TextFiles.readLines(
          file,
          line -> {
            Matcher fields = LINE.matcher(line);
            if (!fields.matches()) {
              throw new CommandException("expected OLD_ACCOUNT LOGIN, but found " + line);
            }
            String login = fields.group("login");
            String other = loginsByName.put(normalize(fields.group("name")), login);
            if (other != null && !other.equalsIgnoreCase(login)) {
              throw new CommandException(
                  "%s is mapped to both %s and %s".formatted(fields.group("name"), other, login));
            }
          });
    } catch (CharacterCodingException e) {
      throw new CommandException("--user-map %s is not UTF-8 text".formatted(file), e);
    } catch (IOException e) {
      throw new CommandException("Cannot read --user-map %s: %s".formatted(file, e), e);
    }
    return new UserMap(loginsByName);
  }

  /** Returns the login of the first of {@code names} that is mapped. */
  public Optional<String> findLogin(String... names) {
    return Stream.of(names)
        .flatMap(name -> Stream.ofNullable(loginsByName.get(normalize(name))))
        .findFirst();
  }

  public String computeDigest() {
    return Hashing.farmHashFingerprint64().hashString(loginsByName.toString(), UTF_8).toString();
  }

  private static String normalize(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
