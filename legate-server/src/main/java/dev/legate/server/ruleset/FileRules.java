package dev.legate.server.ruleset;

import com.google.common.base.CharMatcher;
import dev.legate.core.proto.Rule;
import dev.legate.core.ref.BranchPattern;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.treewalk.EmptyTreeIterator;
import org.eclipse.jgit.treewalk.TreeWalk;

/** The rules of one ruleset that examine the files which a commit changes. */
final class FileRules {
  private static final long BYTES_PER_MIB = 1 << 20;

  private final List<Rule> rules;
  private final ObjectReader reader;

  FileRules(List<Rule> rules, ObjectReader reader) {
    this.rules = rules;
    this.reader = reader;
  }

  boolean isEmpty() {
    return rules.isEmpty();
  }

  /**
   * Checks the entries of {@code treeId} that the parents do not explain.
   *
   * @param baseTreeId that of the parents' merge base, if there are several and they have one
   */
  Optional<Violation> findViolation(
      String subject, ObjectId treeId, List<ObjectId> parentTreeIds, Optional<ObjectId> baseTreeId)
      throws IOException {
    try (TreeWalk walk = new TreeWalk(reader)) {
      walk.addTree(treeId);
      for (ObjectId parentTreeId : parentTreeIds) {
        walk.addTree(parentTreeId);
      }
      if (baseTreeId.isPresent()) {
        walk.addTree(baseTreeId.get());
      } else {
        walk.addTree(new EmptyTreeIterator());
      }
      while (walk.next()) {
        if (isInherited(walk)) {
          continue;
        }
        if (walk.isSubtree()) {
          walk.enterSubtree();
          continue;
        }
        Optional<Violation> violation =
            findFileViolation(
                subject, walk.getPathString(), walk.getFileMode(0), walk.getObjectId(0));
        if (violation.isPresent()) {
          return violation;
        }
      }
    }
    return Optional.empty();
  }

  Optional<Violation> findBlobViolation(ObjectId blobId) throws IOException {
    return findFileViolation("the push", blobId.name(), FileMode.REGULAR_FILE, blobId);
  }

  /**
   * Returns whether the entry is that of one parent, and drops no other parent's change. A merge
   * with an old ancestor could otherwise revert a restricted file.
   */
  private static boolean isInherited(TreeWalk walk) {
    int baseIndex = walk.getTreeCount() - 1;
    boolean matchesParent = false;
    for (int parent = 1; parent < baseIndex; parent++) {
      if (isSameEntry(walk, parent, 0)) {
        matchesParent = true;
      } else if (!isSameEntry(walk, parent, baseIndex)) {
        return false;
      }
    }
    return matchesParent;
  }

  private static boolean isSameEntry(TreeWalk walk, int first, int second) {
    return walk.getRawMode(first) == walk.getRawMode(second) && walk.idEqual(first, second);
  }

  private Optional<Violation> findFileViolation(
      String subject, String path, FileMode mode, ObjectId id) throws IOException {
    for (Rule rule : rules) {
      Optional<String> problem = findProblem(rule, path, mode, id);
      if (problem.isPresent()) {
        return Optional.of(
            new Violation(
                rule, subject, "changes %s, %s".formatted(Violation.quote(path), problem.get())));
      }
    }
    return Optional.empty();
  }

  /**
   * Only a restricted path cannot be deleted, so that a project can remove its other violations.
   */
  private Optional<String> findProblem(Rule rule, String path, FileMode mode, ObjectId id)
      throws IOException {
    boolean exists = mode.getBits() != FileMode.TYPE_MISSING;
    boolean isBlob = mode.getObjectType() == Constants.OBJ_BLOB;
    return switch (rule.getTypeCase()) {
      case FILE_PATH_RESTRICTION ->
          findMatch(rule.getFilePathRestriction().getRestrictedFilePathsList(), path)
              .map(pattern -> "which matches the restricted path " + Violation.quote(pattern));
      case FILE_EXTENSION_RESTRICTION ->
          rule.getFileExtensionRestriction().getRestrictedFileExtensionsList().stream()
              .filter(extension -> exists && hasExtension(path, extension))
              .findFirst()
              .map(extension -> "which has the restricted extension " + Violation.quote(extension));
      case MAX_FILE_PATH_LENGTH -> {
        int limit = rule.getMaxFilePathLength().getMaxFilePathLength();
        int length = path.codePointCount(0, path.length());
        yield exists && length > limit
            ? Optional.of("whose path has %d characters; the limit is %d".formatted(length, limit))
            : Optional.empty();
      }
      case MAX_FILE_SIZE -> {
        int limit = rule.getMaxFileSize().getMaxFileSize();
        long size = isBlob ? reader.getObjectSize(id, Constants.OBJ_BLOB) : 0;
        yield size > limit * BYTES_PER_MIB
            ? Optional.of(
                "which has %d bytes; the limit outside Git LFS is %d MiB".formatted(size, limit))
            : Optional.empty();
      }
      case PRIVATE_KEY_RESTRICTION -> {
        List<String> ignoredPaths = rule.getPrivateKeyRestriction().getIgnoredFilePathsList();
        yield isBlob && findMatch(ignoredPaths, path).isEmpty() && containsPrivateKey(id)
            ? Optional.of("which contains a private key; remove it from that commit")
            : Optional.empty();
      }
      default -> throw new IllegalArgumentException("Not a file rule: " + rule.getTypeCase());
    };
  }

  private boolean containsPrivateKey(ObjectId blobId) throws IOException {
    try (InputStream content = reader.open(blobId, Constants.OBJ_BLOB).openStream()) {
      return PrivateKeyScanner.containsKey(content);
    }
  }

  /** Ignores letter case, as a checkout on Windows or macOS does. A directory covers its files. */
  private static Optional<String> findMatch(List<String> patterns, String path) {
    String foldedPath = path.toLowerCase(Locale.ROOT);
    return patterns.stream()
        .filter(pattern -> {
          String folded = CharMatcher.is('/').trimFrom(pattern.toLowerCase(Locale.ROOT));
          return BranchPattern.matchesPath(folded, foldedPath)
              || (!folded.endsWith("*") && BranchPattern.matchesPath(folded + "/**", foldedPath));
        })
        .findFirst();
  }

  /** {@code extension} has one of the forms {@code *.exe}, {@code .exe} and {@code exe}. */
  private static boolean hasExtension(String path, String extension) {
    String suffix = "." + CharMatcher.anyOf("*.").trimLeadingFrom(extension);
    return path.regionMatches(true, path.length() - suffix.length(), suffix, 0, suffix.length());
  }
}
