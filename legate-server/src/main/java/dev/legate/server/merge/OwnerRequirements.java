package dev.legate.server.merge;

import dev.legate.core.codeowners.CodeOwners;
import dev.legate.core.review.merge.MergeRules;
import dev.legate.server.review.TreeFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.jspecify.annotations.Nullable;

/**
 * What CODEOWNERS asks of one change. The file is read from the target, so a review cannot alter
 * its own requirements.
 *
 * @param errors one message for each invalid line that blocks this change
 * @param pathsByOwners for each distinct list of owners, the first changed path that they own
 */
record OwnerRequirements(List<String> errors, Map<List<String>, String> pathsByOwners) {
  static final OwnerRequirements NONE = new OwnerRequirements(List.of(), Map.of());

  private static final int MAX_FILE_BYTES = 3 << 20;
  private static final int MAX_PROBLEM_COUNT = 20;

  private record OwnersFile(String location, CodeOwners content) {
    List<String> listErrors(String prefix) {
      return content.errors().stream()
          .limit(MAX_PROBLEM_COUNT)
          .map(error -> prefix + location + " " + error)
          .toList();
    }
  }

  /**
   * An invalid file on the target blocks every change except its repair, and no change may leave an
   * invalid file.
   *
   * @param mergedTreeId the target's tree after the merge, or null if the merge conflicts
   */
  static OwnerRequirements find(
      ObjectReader reader,
      ObjectId targetId,
      @Nullable ObjectId mergedTreeId,
      Collection<String> changedPaths)
      throws IOException {
    OwnersFile file = readFile(reader, targetId);
    List<String> errors = new ArrayList<>(file.listErrors(""));
    if (mergedTreeId != null && !Collections.disjoint(changedPaths, CodeOwners.PATHS)) {
      if (CodeOwners.PATHS.containsAll(changedPaths)) {
        errors.clear();
      }
      errors.addAll(readFile(reader, mergedTreeId).listErrors("after the merge, "));
    }
    return new OwnerRequirements(List.copyOf(errors), matchPaths(file.content(), changedPaths));
  }

  /**
   * Returns a message for each error in the file and for each approval that is still missing. A
   * path needs one more for each of {@code unknownNames}, the contributors without an account.
   */
  List<String> listProblems(
      ToLongFunction<List<String>> countApprovers, List<String> unknownNames) {
    Stream<String> missingApprovals =
        pathsByOwners.entrySet().stream()
            .filter(entry -> countApprovers.applyAsLong(entry.getKey()) <= unknownNames.size())
            .map(entry ->
                "%s needs the approval of %s%s"
                    .formatted(
                        entry.getValue(),
                        String.join(" or ", entry.getKey()),
                        MergeRules.describeExtraApprovals(unknownNames)));
    return Stream.concat(errors.stream(), missingApprovals).limit(MAX_PROBLEM_COUNT).toList();
  }

  private static OwnersFile readFile(ObjectReader reader, ObjectId treeId) throws IOException {
    for (String location : CodeOwners.PATHS) {
      try (TreeWalk entry = TreeFiles.findEntry(reader, treeId, location)) {
        if (entry != null && entry.getFileMode().getObjectType() == Constants.OBJ_BLOB) {
          return new OwnersFile(location, parseFile(reader, entry));
        }
      }
    }
    return new OwnersFile("", CodeOwners.parse(new byte[0]));
  }

  private static CodeOwners parseFile(ObjectReader reader, TreeWalk entry) throws IOException {
    if (FileMode.SYMLINK.equals(entry.getRawMode(0))) {
      return CodeOwners.createInvalid("is a symbolic link; replace it with a regular file");
    }
    ObjectLoader blob = reader.open(entry.getObjectId(0));
    if (blob.getSize() > MAX_FILE_BYTES) {
      return CodeOwners.createInvalid(
          "has %d bytes; the limit is %d".formatted(blob.getSize(), MAX_FILE_BYTES));
    }
    return CodeOwners.parse(blob.getCachedBytes(MAX_FILE_BYTES));
  }

  private static Map<List<String>, String> matchPaths(
      CodeOwners file, Collection<String> changedPaths) {
    Map<List<String>, String> pathsByOwners = new LinkedHashMap<>();
    for (String path : changedPaths) {
      file.findRule(path)
          .map(CodeOwners.Rule::owners)
          .filter(owners -> !owners.isEmpty())
          .ifPresent(owners -> pathsByOwners.putIfAbsent(owners, path));
    }
    return pathsByOwners;
  }
}
