package dev.legate.core.lease;

import com.google.common.primitives.Ints;
import dev.legate.core.ref.RefNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Names of lease scopes: a review, a subtree of the branches, the tags or the lockable paths, or a
 * prefix such as {@code refs/heads/PAY-*}. No ref name contains the asterisk, so a prefix never
 * shares a branch's row.
 */
public final class Scopes {
  /** Confers the right to create any branch that no narrower row covers. */
  public static final String ALL_BRANCHES = "refs/heads";

  private static final String ALL_TAGS = "refs/tags";
  public static final String ALL_LOCKS = "lfs/locks";
  static final String FALLBACK_SUFFIX = "-provisional";

  private static final String REVIEW_PREFIX = "reviews/";

  private static final String PREFIX_MARKER = "*";

  /** Bounds the rows that are read to find the owner of a new name. */
  private static final int MAX_PREFIX_WORD_COUNT = 4;

  private Scopes() {}

  /** Returns the scopes that cover a ref name or scope, narrowest first. */
  public static List<String> listSelfAndAncestors(String name) {
    List<String> scopes = new ArrayList<>();
    int wordCount = 0;
    char[] characters = name.toCharArray();
    for (int index = name.indexOf('/') + 1; index < characters.length; index++) {
      char character = characters[index];
      if (character == '/') {
        scopes.add(name.substring(0, index));
      } else if ((character == '-' || character == '_') && ++wordCount <= MAX_PREFIX_WORD_COUNT) {
        scopes.add(name.substring(0, index + 1) + PREFIX_MARKER);
      }
    }
    if (!isPrefix(name)) {
      scopes.add(name);
    }
    return scopes.reversed();
  }

  /** Returns the narrowest scope that covers every ref name that starts with {@code text}. */
  public static String ofNamesStartingWith(String text) {
    return listSelfAndAncestors(text + PREFIX_MARKER).getFirst();
  }

  /** Returns the text with which every name below {@code scope} starts. */
  public static String getNamePrefix(String scope) {
    return isPrefix(scope) ? scope.substring(0, scope.length() - 1) : scope + "/";
  }

  static boolean isPrefix(String scope) {
    return scope.endsWith(PREFIX_MARKER);
  }

  public static String ofReview(int number) {
    return REVIEW_PREFIX + number;
  }

  public static Optional<Integer> parseReviewNumber(String scope) {
    return isReview(scope)
        ? Optional.ofNullable(Ints.tryParse(scope.substring(REVIEW_PREFIX.length())))
        : Optional.empty();
  }

  public static String ofSite(String site) {
    return RefNames.BRANCH_PREFIX + site;
  }

  /** See {@link SiteScopes}. */
  static String ofSiteFallback(String site) {
    return ofSite(site) + FALLBACK_SUFFIX;
  }

  public static List<String> listPersonalScopes(String login) {
    return List.of(RefNames.BRANCH_PREFIX + login, RefNames.BRANCH_PREFIX + "users/" + login);
  }

  public static boolean isReview(String scope) {
    return scope.startsWith(REVIEW_PREFIX);
  }

  /** Returns the name whose owner grants the LFS lock on {@code path}. */
  public static String ofLock(String path) {
    return ALL_LOCKS + "/" + path;
  }

  public static boolean isLockScope(String scope) {
    return isWithin(scope, ALL_LOCKS);
  }

  public static boolean isTagScope(String scope) {
    return isWithin(scope, ALL_TAGS);
  }

  /** Returns whether {@code scope} is in one of the trees of names that a replica can lease. */
  public static boolean isTreeScope(String scope) {
    return isBranchScope(scope) || isTagScope(scope) || isLockScope(scope);
  }

  private static boolean isWithin(String scope, String root) {
    return scope.equals(root) || scope.startsWith(root + "/");
  }

  public static boolean isBranchScope(String scope) {
    return RefNames.isBranch(scope) || scope.equals(ALL_BRANCHES);
  }
}
