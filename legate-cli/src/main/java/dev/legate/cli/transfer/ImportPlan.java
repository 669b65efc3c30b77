package dev.legate.cli.transfer;

import com.google.common.collect.Streams;
import dev.legate.cli.CommandException;
import dev.legate.cli.transfer.ImportOptions.PrivateChanges;
import dev.legate.cli.transfer.gerrit.HiddenChanges;
import dev.legate.core.ref.RefNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;

/**
 * What an import makes of a source's refs.
 *
 * @param idsByName the refs that the project must have afterwards
 * @param omittedNames the other host's review and bookkeeping refs that are left out
 * @param hiddenNames the names in the project of the omitted refs that not every reader may see
 * @param headBranch the ref that HEAD must name, unless the source's is ignored
 * @param reviewNumbers the numbers in the other host's review refs
 * @param privateItems the private changes and edits whose refs are left out
 */
record ImportPlan(
    SortedMap<String, String> idsByName,
    List<String> omittedNames,
    Set<String> hiddenNames,
    Optional<String> headBranch,
    List<Integer> reviewNumbers,
    SortedSet<String> privateItems) {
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

  /** Only its author can read an edit that Gerrit has not published. */
  private static final Pattern EDIT_REF = Pattern.compile("refs/users/\\d\\d/\\d+/edit-.+");

  static ImportPlan create(RemoteRefs source, ImportOptions options, HiddenChanges hidden) {
    Set<String> hiddenNames = new HashSet<>();
    SortedSet<String> privateItems = new TreeSet<>();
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
      int number = review.matches() ? reviewNumbers.getLast() : 0;
      boolean isEdit = EDIT_REF.matcher(name).matches();
      if (options.privateChanges() != PrivateChanges.PUBLISH
          && (hidden.contains(number) || isEdit || name.equals(RefNames.GERRIT_CONFIG))) {
        // Every project has a configuration, so its omission needs no decision by the operator.
        if (isEdit || hidden.privateNumbers().contains(number)) {
          privateItems.add(isEdit ? name : review.group(1));
        }
        omittedNames.add(name);
        hiddenNames.add(isHostRef ? formatImportedName(name) : name);
      } else if (!isHostRef && !RESERVED_REF.matcher(name).matches()) {
        putRef(idsByName, name, ref.getValue());
      } else if (options.keepHostRefs()) {
        putRef(idsByName, formatImportedName(name), ref.getValue());
      } else if (isHostRef) {
        omittedNames.add(name);
      } else {
        throw new CommandException(
            "no project can have the ref %s; without --no-keep-host-refs it is imported below %s"
                .formatted(name, RefNames.IMPORTED_PREFIX));
      }
    }
    return new ImportPlan(
        idsByName,
        omittedNames,
        hiddenNames,
        options.ignoreHead() ? Optional.empty() : findHeadBranch(source, idsByName),
        reviewNumbers,
        privateItems);
  }

  /** Returns the default branch of a new project. */
  String chooseDefaultBranch() {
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
   * Returns the names that only {@code target} has, apart from Legate's own refs. Those that an
   * earlier import has kept of the old host count only with {@code force}.
   */
  List<String> listExtraNames(RemoteRefs target, boolean force) {
    return target.idsByName().keySet().stream()
        .filter(name ->
            !idsByName.containsKey(name)
                && !hiddenNames.contains(name)
                && !RESERVED_REF.matcher(name).matches()
                && !name.startsWith(RefNames.QUEUE_PREFIX)
                && (force || !name.startsWith(RefNames.IMPORTED_PREFIX)))
        .toList();
  }

  /** Returns the hidden refs that an earlier import has given to {@code target}. */
  List<String> listExposedNames(RemoteRefs target) {
    return target.idsByName().keySet().stream().filter(hiddenNames::contains).toList();
  }

  boolean hasOtherHead(RemoteRefs target) {
    return headBranch.isPresent() && !headBranch.equals(target.headTarget());
  }

  /** Returns the names of the refs, including HEAD, in which {@code target} differs. */
  List<String> listDifferences(RemoteRefs target, boolean force) {
    return Streams.concat(
            listPendingNames(target).stream(),
            listExtraNames(target, force).stream(),
            listExposedNames(target).stream(),
            Stream.of(Constants.HEAD).filter(_ -> hasOtherHead(target)))
        .toList();
  }

  private static String formatImportedName(String name) {
    return RefNames.IMPORTED_PREFIX + name.substring(Constants.R_REFS.length());
  }

  private static void putRef(Map<String, String> idsByName, String name, String id) {
    if (!Objects.requireNonNullElse(idsByName.put(name, id), id).equals(id)) {
      throw new CommandException("two refs of the source would both become " + name);
    }
  }

  /** Like a clone, takes a detached HEAD for a branch at the same commit. */
  private static Optional<String> findHeadBranch(RemoteRefs source, Map<String, String> idsByName) {
    if (source.headId().isEmpty()) {
      if (streamBranches(idsByName).findAny().isPresent()) {
        throw new CommandException(
            "the source's HEAD names a missing branch, which a project with branches cannot do; change it there, or pass --ignore-head");
      }
      return source.headTarget().filter(RefNames::isBranch);
    }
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
