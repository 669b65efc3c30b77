package dev.legate.storage.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.storage.pack.Gitmodules;
import java.io.IOException;
import java.math.BigInteger;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.eclipse.jgit.errors.CorruptObjectException;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.GitmoduleEntry;
import org.eclipse.jgit.lib.ObjectChecker;
import org.eclipse.jgit.lib.ObjectChecker.ErrorType;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.util.RawParseUtils;

/**
 * Refuses objects that are malformed or dangerous to a client that checks them out. It accepts the
 * harmless oddities of old histories: zero-padded file modes, and odd, repeated or missing author
 * and committer lines. An allowed object need only be parsable, as with {@code fsck.skipList}.
 */
final class ObjectValidator {
  private static final int MAX_GITMODULES_BYTES = 1 << 20;
  private static final String NOT_A_FILE = ".gitattributes is not a file";

  /** Names that NTFS resolves to {@code .git} and that JGit's portable check accepts. */
  private static final Pattern NTFS_DOT_GIT =
      Pattern.compile("(^|\\\\)(\\.git|git~1)[. ]*($|[:\\\\])", Pattern.CASE_INSENSITIVE);

  /** The errors that leave an object's referents well defined. */
  private static final ImmutableSet<ErrorType> ALLOWABLE_ERRORS =
      ImmutableSet.of(
          ErrorType.DUPLICATE_ENTRIES,
          ErrorType.TREE_NOT_SORTED,
          ErrorType.NULL_SHA1,
          ErrorType.FULL_PATHNAME,
          ErrorType.HAS_DOT,
          ErrorType.HAS_DOTDOT,
          ErrorType.HAS_DOTGIT);

  private final Predicate<ObjectId> isAllowed;
  private final ObjectChecker checker = createChecker(ImmutableSet.of());

  /** Applied to single names only: on a tree it refuses names that differ in letter case. */
  private final ObjectChecker hfsChecker =
      new ObjectChecker().setSafeForMacOS(true).setIgnore(ErrorType.BAD_UTF8, true);

  private final Set<ObjectId> gitmodulesIds = new HashSet<>();
  private final Set<ObjectId> gitattributesIds = new HashSet<>();

  ObjectValidator(Predicate<ObjectId> isAllowed) {
    this.isAllowed = isAllowed;
  }

  /** Checks a commit, tree or tag, and passes its referents to {@code visitor}. */
  void validate(ObjectId id, int type, byte[] content, Referents.Visitor visitor)
      throws IOException {
    try {
      try {
        checkContent(id, type, content);
      } catch (CorruptObjectException e) {
        checker.getGitsubmodules().clear();
        createChecker(ALLOWABLE_ERRORS).check(id, type, content);
        requireAllowed(type, id, describeError(id, e));
      }
      if (type == OBJ_COMMIT) {
        checkParentsEnd(content);
      }
      Referents.visitAll(type, content, visitor);
    } catch (CorruptObjectException e) {
      throw refuse(type, id, describeError(id, e), "");
    } catch (IndexOutOfBoundsException _) {
      throw refuse(type, id, "truncated header", "");
    }
  }

  private void checkContent(ObjectId id, int type, byte[] content) throws IOException {
    checker.check(id, type, content);
    if (type == OBJ_TREE) {
      checkEntryNames(content);
      collectGitmodules(content);
    } else {
      checkHeader(content);
    }
  }

  /**
   * Checks the {@code .gitattributes} and {@code .gitmodules} files of all validated trees.
   *
   * @param isNew selects the attribute files to check. A stored one must not block later changes.
   */
  void validateSpecialFiles(ObjectReader reader, Predicate<ObjectId> isNew) throws IOException {
    for (ObjectId id : Sets.filter(gitattributesIds, isNew::test)) {
      ObjectLoader object = reader.open(id);
      if (object.getType() != OBJ_BLOB) {
        requireAllowed(object.getType(), id, NOT_A_FILE);
      } else {
        Gitattributes.findDanger(object)
            .ifPresent(danger -> requireAllowed(OBJ_BLOB, id, ".gitattributes: " + danger));
      }
    }
    for (ObjectId id : gitmodulesIds) {
      ObjectLoader blob = reader.open(id);
      Optional<String> danger =
          blob.getSize() > MAX_GITMODULES_BYTES
              ? Optional.of("larger than %d bytes".formatted(MAX_GITMODULES_BYTES))
              : Gitmodules.findDanger(new String(blob.getCachedBytes(), UTF_8));
      danger.ifPresent(reason -> requireAllowed(OBJ_BLOB, id, ".gitmodules: " + reason));
    }
  }

  private static ObjectChecker createChecker(Set<ErrorType> ignoredErrors) {
    return new ObjectChecker()
        .setIgnore(ignoredErrors)
        .setIgnore(ErrorType.MISSING_AUTHOR, true)
        .setIgnore(ErrorType.MISSING_COMMITTER, true)
        .setAllowLeadingZeroFileMode(true)
        .setAllowInvalidPersonIdent(true);
  }

  /** JGit takes any line that starts with "p" for a parent, and reads beyond the last one. */
  private static void checkParentsEnd(byte[] commit) throws CorruptObjectException {
    int position = RawParseUtils.nextLF(commit, 0);
    while (RawParseUtils.match(commit, position, ObjectChecker.parent) >= 0) {
      position = RawParseUtils.nextLF(commit, position);
    }
    if (position == commit.length || commit[position] == 'p') {
      throw new CorruptObjectException("no author after the parents");
    }
  }

  /** Git's own check fails on such a commit or tag, and its parsers stop at the NUL. */
  private static void checkHeader(byte[] content) throws CorruptObjectException {
    for (int index = 1;
        index < content.length && (content[index - 1] != '\n' || content[index] != '\n');
        index++) {
      if (content[index] == 0) {
        throw new CorruptObjectException("NUL byte in the header");
      }
    }
  }

  private void checkEntryNames(byte[] tree) throws CorruptObjectException {
    int position = 0;
    while (position < tree.length) {
      int start = RawParseUtils.next(tree, position, ' ');
      int end = start;
      boolean suspicious = false;
      for (; tree[end] != 0; end++) {
        suspicious |= tree[end] < 0 || tree[end] == ':' || tree[end] == '\\' || tree[end] == '~';
      }
      if (suspicious) {
        hfsChecker.checkPathSegment(tree, start, end);
        String name = new String(tree, start, end - start, UTF_8);
        if (NTFS_DOT_GIT.matcher(name).find()) {
          throw new CorruptObjectException("invalid name '%s'".formatted(name));
        }
      }
      if ((suspicious || tree[start] == '.')
          && Gitattributes.matchesName(new String(tree, start, end - start, UTF_8))) {
        int mode = new BigInteger(RawParseUtils.decode(tree, position, start - 1), 8).intValue();
        collectGitattributes(mode, ObjectId.fromRaw(tree, end + 1));
      }
      position = end + 1 + OBJECT_ID_LENGTH;
    }
  }

  private void collectGitattributes(int mode, ObjectId id) throws CorruptObjectException {
    switch (mode & FileMode.TYPE_MASK) {
      case FileMode.TYPE_FILE, FileMode.TYPE_TREE -> gitattributesIds.add(id);
      // Git neither follows nor rejects it.
      case FileMode.TYPE_SYMLINK -> {}
      default -> throw new CorruptObjectException(NOT_A_FILE);
    }
  }

  private void collectGitmodules(byte[] tree) throws IOException {
    for (GitmoduleEntry entry : checker.getGitsubmodules()) {
      Referents.visitAll(
          OBJ_TREE,
          tree,
          (id, type, mode) -> {
            if (type == OBJ_TREE && AnyObjectId.isEqual(id, entry.getBlobId())) {
              throw new CorruptObjectException(".gitmodules is a directory");
            }
            if (type == OBJ_BLOB && AnyObjectId.isEqual(id, entry.getBlobId())) {
              if ((mode & FileMode.TYPE_MASK) == FileMode.TYPE_SYMLINK) {
                throw new CorruptObjectException(".gitmodules is a symbolic link");
              }
              gitmodulesIds.add(id.copy());
            }
          });
    }
    checker.getGitsubmodules().clear();
  }

  private void requireAllowed(int type, ObjectId id, String reason) {
    if (!isAllowed.test(id)) {
      throw refuse(type, id, reason, "; a site administrator can allow this object");
    }
  }

  private static String describeError(ObjectId id, CorruptObjectException error) {
    return String.valueOf(error.getMessage()).replace("object " + id.name() + ": ", "");
  }

  private static RefusedException refuse(int type, AnyObjectId id, String reason, String advice) {
    // The reason can quote a file name, and ends up in one line of the Git protocol.
    return new RefusedException(
        Code.INVALID,
        "invalid %s %s: %s%s"
            .formatted(
                Constants.typeString(type),
                id.name(),
                Ascii.truncate(CharMatcher.javaIsoControl().replaceFrom(reason, '?'), 500, "..."),
                advice));
  }
}
