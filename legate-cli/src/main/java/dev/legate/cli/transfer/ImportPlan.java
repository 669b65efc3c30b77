package dev.legate.cli.transfer;

import com.google.common.collect.Streams;
import dev.legate.cli.CommandException;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.ref.RefNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;

/**
 * What an import makes of a source's refs.
 *
 * @param idsByName the refs that the project must have afterwards
 * @param omittedNames the other host's review and bookkeeping refs that are left out
 * @param lastReviewNumbers the other host's highest review number in each of Legate's ranges
 */
record ImportPlan(
    SortedMap<String, String> idsByName,
    List<String> omittedNames,
    String defaultBranch,
    List<Integer> lastReviewNumbers) {
  static final String IMPORTED_PREFIX = "refs/imported/";

  private static final Pattern REVIEW_REF =
      Pattern.compile(
          "refs/(?:pull|pull-requests|merge-requests|changes/\\d\\d)/(1?\\d{1,9}|20\\d{8})/.+");

  /** Names that a host manages, that Legate reserves, or that lack a category, like refs/stash. */
  private static final Pattern HOST_REF =
      Pattern.compile(
          "refs/(?:[^/]+|(?:pull|pull-requests|merge-requests|changes|for|rescue|keep-around|pipelines|environments|tmp|cache-automerge|users)/.+)");

  static ImportPlan create(RemoteRefs source, boolean keepHostRefs) {
    SortedMap<String, String> idsByName = new TreeMap<>();
    List<String> omittedNames = new ArrayList<>();
    SortedMap<Integer, Integer> lastNumbersByRange = new TreeMap<>();
    for (Map.Entry<String, String> ref : source.idsByName().entrySet()) {
      String name = ref.getKey();
      if (name.contains("\uFFFD")) {
        throw new CommandException(
            "the name of the ref %s is not valid UTF-8; rename it in the source".formatted(name));
      }
      Matcher review = REVIEW_REF.matcher(name);
      if (review.matches()) {
        int number = Integer.parseInt(review.group(1));
        lastNumbersByRange.merge(ReviewNumbers.getRangeIndex(number), number, Math::max);
      }
      if (!HOST_REF.matcher(name).matches()) {
        idsByName.put(name, ref.getValue());
      } else if (keepHostRefs) {
        idsByName.put(IMPORTED_PREFIX + name.substring(Constants.R_REFS.length()), ref.getValue());
      } else {
        omittedNames.add(name);
      }
    }
    // The HEAD of a bare repository often names a branch that was never pushed.
    String defaultBranch =
        Streams.concat(
                source.headTarget().stream(),
                Stream.of("refs/heads/main", "refs/heads/master"),
                idsByName.keySet().stream())
            .filter(name -> RefNames.isBranch(name) && idsByName.containsKey(name))
            .findFirst()
            .map(RefNames::shortenBranch)
            .orElse("main");
    return new ImportPlan(
        idsByName, omittedNames, defaultBranch, List.copyOf(lastNumbersByRange.values()));
  }

  /** Returns the highest review number of the other host, or 0. */
  int lastReviewNumber() {
    return lastReviewNumbers.isEmpty() ? 0 : lastReviewNumbers.getLast();
  }

  /** Returns the names whose value in {@code target} is absent or different. */
  List<String> listPendingNames(RemoteRefs target) {
    return idsByName.entrySet().stream()
        .filter(ref -> !ref.getValue().equals(target.idsByName().get(ref.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }
}
