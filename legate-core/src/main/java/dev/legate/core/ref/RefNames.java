package dev.legate.core.ref;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;

/** The parts of the ref namespace that have a meaning to Legate. */
public final class RefNames {
  public static final String BRANCH_PREFIX = "refs/heads/";
  public static final String TAG_PREFIX = "refs/tags/";
  public static final String UPLOAD_PREFIX = "refs/for/";
  public static final String PULL_PREFIX = "refs/pull/";
  public static final String CHANGES_PREFIX = "refs/changes/";
  public static final String QUEUE_PREFIX = BRANCH_PREFIX + "gh-readonly-queue/";
  public static final String RESCUE_PREFIX = "refs/rescue/";

  /** Holds another host's own refs, of which there can be as many as review refs. */
  public static final String IMPORTED_PREFIX = "refs/imported/";

  /** Gerrit's settings of a project, which can hold its plugins' passwords. */
  public static final String GERRIT_CONFIG = "refs/meta/config";

  /** The longest ref name or scope, in characters. */
  public static final int MAX_LENGTH = 1024;

  private RefNames() {}

  public static boolean isBranch(String name) {
    return name.startsWith(BRANCH_PREFIX);
  }

  public static boolean isUpload(String name) {
    return name.startsWith(UPLOAD_PREFIX);
  }

  public static boolean isReviewRef(String name) {
    return name.startsWith(PULL_PREFIX) || name.startsWith(CHANGES_PREFIX);
  }

  /** Returns {@code name} without a leading {@code refs/heads/}. */
  public static String shortenBranch(String name) {
    return isBranch(name) ? name.substring(BRANCH_PREFIX.length()) : name;
  }

  /** Returns {@code name} and its ancestors below {@code refs}, longest first. */
  public static List<String> listSelfAndAncestors(String name) {
    List<String> names = new ArrayList<>();
    int rootLength = name.indexOf('/');
    for (int end = name.length(); end > rootLength; end = name.lastIndexOf('/', end - 1)) {
      names.add(name.substring(0, end));
    }
    return names;
  }

  /**
   * Returns an element of {@code names} that is {@code name}, a directory of it, or in that
   * directory.
   */
  public static Optional<String> findOverlappingName(NavigableSet<String> names, String name) {
    return listSelfAndAncestors(name).stream()
        .filter(names::contains)
        .findFirst()
        .or(() ->
            Optional.ofNullable(names.ceiling(name + "/"))
                .filter(next -> next.startsWith(name + "/")));
  }
}
