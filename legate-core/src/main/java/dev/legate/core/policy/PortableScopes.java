package dev.legate.core.policy;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.Account;
import dev.legate.core.ref.RefNames;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Recognizes the prefixes that name a person or a team, and so mean the same in every project. A
 * word such as {@code fix} says nothing about the site that uses it in another project.
 */
public final class PortableScopes {
  private static final Pattern TICKET_KEY = Pattern.compile("[A-Z][A-Z0-9]+[-_]\\*");

  private PortableScopes() {}

  /**
   * Returns the top-level scope of {@code branch} if it is a ticket key or names {@code creator}.
   */
  public static Optional<String> findScope(String branch, Account creator) {
    String scope = Scopes.listSelfAndAncestors(branch).reversed().get(1);
    String prefix = RefNames.shortenBranch(scope);
    String word = Ascii.toLowerCase(CharMatcher.anyOf("-_*").trimTrailingFrom(prefix));
    boolean portable =
        TICKET_KEY.matcher(prefix).matches()
            || (word.length() > 1
                && (isShortName(word, creator.getLogin())
                    || isShortName(word, creator.getDisplayName())));
    return portable && !scope.equals(branch) ? Optional.of(scope) : Optional.empty();
  }

  /** Returns whether {@code word} is the first part of {@code name}, or its initials. */
  private static boolean isShortName(String word, String name) {
    List<String> parts =
        Splitter.on(CharMatcher.anyOf(" .-_"))
            .omitEmptyStrings()
            .splitToList(Ascii.toLowerCase(name));
    return parts.indexOf(word) == 0
        || word.equals(
            parts.stream().map(part -> part.substring(0, 1)).collect(Collectors.joining()));
  }
}
