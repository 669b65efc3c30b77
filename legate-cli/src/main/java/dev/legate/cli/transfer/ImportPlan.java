package dev.legate.cli.transfer;

import com.google.common.collect.Streams;
import dev.legate.cli.CommandException;
import dev.legate.core.ref.RefNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
 * @param headBranch the ref that HEAD must name, unless the source's is unborn or ignored
 * @param reviewNumbers the numbers in the other host's review refs
 */
record ImportPlan(
    SortedMap<String, String> idsByName,
    List<String> omittedNames,
    Optional<String> headBranch,
    List<Integer> reviewNumbers) {
  private static final String IMPORTED_PREFIX = "refs/imported/";

  private static final Pattern REVIEW_REF =
      Pattern.compile(
          "refs/(?:pull|pull-requests|merge-requests|changes/\\d\\d)/(1?\\d{1,9}|20\\d{8})/.+");

  /** The exact forms of the refs that Git, GitHub, GitLab and Gerrit keep for themselves. */
  private static final Pattern BOOKKEEPING_REF =
      Pattern.compile(
          "refs/(?:stash|heads/gh-readonly-queue/.+|keep-around/\\p{XDigit}{40}|pipelines/\\d+"
              + "|environments/.+/deployments/\\d+|tmp/\\p{XDigit}{32}(?:/.+)?"
              + "|cache-automerge/\\p{XDigit}{2}/\\p{XDigit}{38}|users/(?:self|\\d\\d/\\d+(?:/.+)?))");

  /** Names that no push can create. */
  private static final Pattern RESERVED_REF =
      Pattern.compile("refs/(?:[^/]+|(?:pull|changes|for|rescue)/.+)");

  static ImportPlan create(RemoteRefs source, ProjectImporter.Options options) {
    SortedMap<String, String> idsByName = new TreeMap<>();
    List<String> omittedNames = new ArrayList<>();
    List<Integer> reviewNumbers = new ArrayList<>();
    for (Map.Entry<String, String> ref : source.idsByName().entrySet()) {
      String name = ref.getKey();
      if (name.contains("\uFFFD")) {
        throw new CommandException(
            "the name of the ref %s is not valid UTF-8; rename it in the source".formatted(name));
      }
      Matcher review = REVIEW_REF.matcher(name);
      if (review.matches()) {
        reviewNumbers.add(Integer.parseInt(review.group(1)));
      }
      boolean isHostRef = review.matches() || BOOKKEEPING_REF.matcher(name).matches();
      if (!isHostRef && !RESERVED_REF.matcher(name).matches()) {
        putRef(idsByName, name, ref.getValue());
      } else if (options.keepHostRefs()) {
        putRef(
            idsByName, IMPORTED_PREFIX + name.substring(Constants.R_REFS.length()), ref.getValue());
      } else if (isHostRef) {
        omittedNames.add(name);
      } else {
        throw new CommandException(
            "no project can have the ref %s; --keep-host-refs imports it below %s"
                .formatted(name, IMPORTED_PREFIX));
      }
    }
    return new ImportPlan(
        idsByName,
        omittedNames,
        options.ignoreHead() ? Optional.empty() : findHeadBranch(source, idsByName),
        reviewNumbers);
  }

  /** Returns the default branch of a new project. */
  String chooseDefaultBranch() {
    // The HEAD of a bare repository often names a branch that was never pushed.
    return headBranch
        .or(() -> streamBranches(idsByName).findFirst())
        .map(RefNames::shortenBranch)
        .orElse("main");
  }

  /** Returns the names whose value in {@code target} is absent or different. */
  List<String> listPendingNames(RemoteRefs target) {
    return idsByName.entrySet().stream()
        .filter(ref -> !ref.getValue().equals(target.idsByName().get(ref.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Returns the names that only {@code target} has, apart from Legate's own refs and from those
   * that an earlier import has kept.
   */
  List<String> listExtraNames(RemoteRefs target) {
    return target.idsByName().keySet().stream()
        .filter(name ->
            !idsByName.containsKey(name)
                && !RESERVED_REF.matcher(name).matches()
                && !name.startsWith(RefNames.QUEUE_PREFIX)
                && !name.startsWith(IMPORTED_PREFIX))
        .toList();
  }

  boolean hasOtherHead(RemoteRefs target) {
    return headBranch.isPresent() && !headBranch.equals(target.headTarget());
  }

  /** Returns the names of the refs, including HEAD, in which {@code target} differs. */
  List<String> listDifferences(RemoteRefs target) {
    return Streams.concat(
            listPendingNames(target).stream(),
            listExtraNames(target).stream(),
            Stream.of(Constants.HEAD).filter(_ -> hasOtherHead(target)))
        .toList();
  }

  private static void putRef(Map<String, String> idsByName, String name, String id) {
    if (!Objects.requireNonNullElse(idsByName.put(name, id), id).equals(id)) {
      throw new CommandException("two refs of the source would both become " + name);
    }
  }

  /** Like a clone, takes a detached HEAD for a branch at the same commit. */
  private static Optional<String> findHeadBranch(RemoteRefs source, Map<String, String> idsByName) {
    return source
        .headId()
        .map(headId ->
            Stream.concat(source.headTarget().stream(), streamBranches(idsByName))
                .filter(name -> RefNames.isBranch(name) && headId.equals(idsByName.get(name)))
                .findFirst()
                .orElseThrow(() ->
                    new CommandException(
                        "the source's HEAD is at %s, which is no branch; switch to one there, or pass --ignore-head"
                            .formatted(source.headTarget().orElse(headId)))));
  }

  /** Streams the branches, with the likely default ones first. */
  private static Stream<String> streamBranches(Map<String, String> idsByName) {
    return Stream.concat(
            Stream.of("refs/heads/main", "refs/heads/master"), idsByName.keySet().stream())
        .filter(name -> RefNames.isBranch(name) && idsByName.containsKey(name));
  }
}
