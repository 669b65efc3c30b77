package dev.legate.server.merge;

import dev.legate.core.review.CodeOwners;
import dev.legate.server.review.TreeFiles;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;

/**
 * What CODEOWNERS asks of one change. The file is read from the target, so a review cannot alter
 * its own requirements.
 *
 * @param errors one message for each invalid line of the file
 * @param pathsByOwners for each distinct list of owners, the first changed path that they own
 */
record OwnerRequirements(List<String> errors, Map<List<String>, String> pathsByOwners) {
  static final OwnerRequirements NONE = new OwnerRequirements(List.of(), Map.of());

  private static final int MAX_FILE_BYTES = 3 << 20;
  private static final int MAX_PROBLEM_COUNT = 20;

  static OwnerRequirements find(
      ObjectReader reader, ObjectId targetId, Collection<String> changedPaths) throws IOException {
    for (String location : CodeOwners.PATHS) {
      Optional<ObjectLoader> blob = TreeFiles.openBlob(reader, targetId, location);
      if (blob.isPresent()) {
        return matchPaths(parseFile(blob.get()), location, changedPaths);
      }
    }
    return NONE;
  }

  /** Returns a message for each error in the file and for each approval that is still missing. */
  List<String> listProblems(Predicate<String> hasOwnerApproved) {
    Stream<String> missingApprovals =
        pathsByOwners.entrySet().stream()
            .filter(entry -> entry.getKey().stream().noneMatch(hasOwnerApproved))
            .map(entry ->
                "%s needs the approval of %s"
                    .formatted(entry.getValue(), String.join(" or ", entry.getKey())));
    return Stream.concat(errors.stream(), missingApprovals).limit(MAX_PROBLEM_COUNT).toList();
  }

  private static CodeOwners parseFile(ObjectLoader blob) throws IOException {
    if (blob.getSize() > MAX_FILE_BYTES) {
      return new CodeOwners(
          List.of(),
          List.of("has %d bytes; the limit is %d".formatted(blob.getSize(), MAX_FILE_BYTES)));
    }
    return CodeOwners.parse(blob.getCachedBytes(MAX_FILE_BYTES));
  }

  private static OwnerRequirements matchPaths(
      CodeOwners file, String location, Collection<String> changedPaths) {
    Map<List<String>, String> pathsByOwners = new LinkedHashMap<>();
    for (String path : changedPaths) {
      file.findRule(path)
          .map(CodeOwners.Rule::owners)
          .filter(owners -> !owners.isEmpty())
          .ifPresent(owners -> pathsByOwners.putIfAbsent(owners, path));
    }
    return new OwnerRequirements(
        file.errors().stream()
            .limit(MAX_PROBLEM_COUNT)
            .map(error -> location + " " + error)
            .toList(),
        pathsByOwners);
  }
}
