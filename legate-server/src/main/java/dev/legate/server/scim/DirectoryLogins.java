package dev.legate.server.scim;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.legate.core.catalog.CatalogView;
import java.text.Normalizer;
import java.util.stream.Stream;

/** Derives logins from the directory's user names, which are mostly email addresses. */
final class DirectoryLogins {
  private static final int MAX_LOGIN_LENGTH = 39;

  private DirectoryLogins() {}

  /** Returns the part of {@code userName} before any {@code @} and after any {@code DOMAIN\}. */
  static String deriveLogin(String userName) {
    String name = userName.replaceFirst("(?s)@.*", "").replaceFirst("(?s).*\\\\", "");
    String login =
        Normalizer.normalize(name, Normalizer.Form.NFKD)
            .replaceAll("\\p{M}", "")
            .replaceAll("[^\\w.-]+|\\.{2,}", "-");
    String trimmed =
        CharMatcher.anyOf("._-")
            .trimFrom(Ascii.truncate(login, MAX_LOGIN_LENGTH, ""))
            .replaceFirst("(?i)\\.(?=lock$)", "-");
    return trimmed.isEmpty() ? "user" : trimmed;
  }

  /** Returns {@code login}, or else the first of {@code login-2, login-3, …} that is available. */
  static String selectLogin(CatalogView catalog, String login, long userId) {
    return Stream.iterate(1, number -> number + 1)
        .map(number -> number == 1 ? "" : "-" + number)
        .map(suffix -> Ascii.truncate(login, MAX_LOGIN_LENGTH - suffix.length(), "") + suffix)
        .filter(candidate -> catalog.isLoginAvailable(candidate, userId))
        .findFirst()
        .orElseThrow();
  }
}
