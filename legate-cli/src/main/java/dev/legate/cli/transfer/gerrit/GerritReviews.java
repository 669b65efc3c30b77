package dev.legate.cli.transfer.gerrit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import com.google.common.hash.Hashing;
import dev.legate.cli.transfer.host.BadReviewException;
import dev.legate.cli.transfer.host.GitProcess;
import dev.legate.cli.transfer.host.ReviewSource;
import dev.legate.core.ref.RefNames;
import dev.legate.server.transfer.SourceReview;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jgit.revwalk.RevCommit;

/** The changes in a repository's NoteDb refs. Their versions follow from the refs alone. */
public final class GerritReviews implements ReviewSource {
  private static final Pattern CHANGE_REF =
      Pattern.compile("refs/changes/\\d\\d/([1-9]\\d{0,8})/(meta|\\d+)");

  private final GitProcess git;
  private final GerritAccounts accounts;
  private final Map<Integer, String> tipIds = new HashMap<>();
  private final SortedMap<Integer, String> versions = new TreeMap<>();

  /** {@code git} runs in a clone of the source, which must exist when a batch is opened. */
  public GerritReviews(
      GitProcess git, SortedMap<String, String> idsByRef, GerritAccounts accounts) {
    this.git = git;
    this.accounts = accounts;
    String accountsDigest = accounts.computeDigest();
    idsByRef.forEach((name, id) -> {
      Matcher ref = CHANGE_REF.matcher(name);
      if (ref.matches()) {
        int number = Integer.parseInt(ref.group(1));
        String text = versions.getOrDefault(number, accountsDigest) + name + id;
        versions.put(number, Hashing.murmur3_128().hashString(text, UTF_8).toString());
        if (ref.group(2).equals("meta")) {
          tipIds.put(number, id);
        }
      }
    });
    versions.keySet().retainAll(tipIds.keySet());
  }

  /** Returns the changes in the repository of {@code git} that not all its readers may see. */
  public static HiddenChanges findHiddenChanges(GitProcess git, Map<String, String> idsByRef) {
    return new HiddenChanges(
        listNumbers(git, idsByRef, "^(Private: *true|Status: *draft)", ChangeHistory::isPrivate),
        listNumbers(
            git,
            idsByRef,
            "^Branch: *" + RefNames.GERRIT_CONFIG,
            history -> history.getLastValue("Branch").equals(RefNames.GERRIT_CONFIG)));
  }

  /** Reads only the changes in whose history a line matches {@code footerPattern}. */
  private static Set<Integer> listNumbers(
      GitProcess git,
      Map<String, String> idsByRef,
      String footerPattern,
      Predicate<ChangeHistory> filter) {
    Map<Integer, String> candidateIds = new TreeMap<>();
    git.run(
            "log",
            "--glob=refs/changes/*/meta",
            "--format=%S",
            "--regexp-ignore-case",
            "--extended-regexp",
            "--grep=" + footerPattern)
        .lines()
        .map(CHANGE_REF::matcher)
        .filter(Matcher::matches)
        .forEach(ref ->
            candidateIds.put(
                Integer.parseInt(ref.group(1)), requireNonNull(idsByRef.get(ref.group()))));
    Map<String, byte[]> commitsById = readHistories(git, candidateIds.values());
    return new TreeSet<>(
        Maps.filterValues(candidateIds, tipId -> mayMatch(commitsById, tipId, filter)).keySet());
  }

  public static Set<String> listTargetRefs(GitProcess git) {
    return git.run(
            "log",
            "--glob=refs/changes/*/meta",
            "--regexp-ignore-case",
            "--grep=^Branch:",
            "--format=%B")
        .lines()
        .filter(line -> line.matches("(?i)Branch: *\\S+"))
        .map(line -> line.substring("Branch:".length()).strip())
        .map(name -> name.startsWith("refs/") ? name : RefNames.BRANCH_PREFIX + name)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  @Override
  public SortedMap<Integer, String> getVersions() {
    return versions;
  }

  @Override
  public IntFunction<SourceReview> openBatch(List<Integer> numbers) {
    List<String> batchTipIds = Lists.transform(numbers, this::getTipId);
    Map<String, byte[]> commitsById = readHistories(git, batchTipIds);
    Table<String, String, byte[]> notes = NoteTrees.readNotes(git, batchTipIds);
    Map<Integer, Supplier<ChangeHistory>> histories = new HashMap<>();
    Set<String> headNames = new HashSet<>();
    for (int number : numbers) {
      try {
        var history = new ChangeHistory(MetaCommit.listHistory(commitsById, getTipId(number)));
        histories.put(number, () -> history);
        headNames.add(formatHeadName(history));
      } catch (BadReviewException e) {
        histories.put(
            number,
            () -> {
              throw e;
            });
      }
    }
    Map<String, byte[]> headsByName = git.readObjects(headNames);
    return number -> {
      ChangeHistory history = requireNonNull(histories.get(number)).get();
      NoteComments comments = new NoteComments();
      new TreeMap<>(notes.row(getTipId(number))).forEach(comments::addNote);
      String description =
          Optional.ofNullable(headsByName.get(formatHeadName(history)))
              .map(GerritReviews::parseBody)
              .orElse("");
      return new ChangeConverter(history, accounts)
          .convertChange(number, requireNonNull(versions.get(number)), description, comments);
    };
  }

  private static String formatHeadName(ChangeHistory history) {
    return history.getCurrentPatchSet().commitId() + "^{commit}";
  }

  private static String parseBody(byte[] commit) {
    List<String> parts =
        Splitter.on("\n\n").limit(2).splitToList(RevCommit.parse(commit).getFullMessage());
    return parts.size() == 2 ? parts.getLast().strip() : "";
  }

  private String getTipId(int number) {
    return requireNonNull(tipIds.get(number));
  }

  private static Map<String, byte[]> readHistories(GitProcess git, Collection<String> tipIds) {
    return tipIds.isEmpty()
        ? Map.of()
        : git.readObjects(
            git.run(List.of("rev-list", "--stdin"), String.join("\n", tipIds)).lines().toList());
  }

  private static boolean mayMatch(
      Map<String, byte[]> commitsById, String tipId, Predicate<ChangeHistory> filter) {
    try {
      return filter.test(new ChangeHistory(MetaCommit.listHistory(commitsById, tipId)));
    } catch (BadReviewException _) {
      // The change matched at some time, and its last state is unknown.
      return true;
    }
  }
}
