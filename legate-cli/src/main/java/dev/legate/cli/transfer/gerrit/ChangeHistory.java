package dev.legate.cli.transfer.gerrit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import dev.legate.cli.transfer.host.BadReviewException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.ObjectId;

/** The state of a change after the updates in its {@code meta} ref. The last footer wins. */
final class ChangeHistory {
  private static final int MAX_PATCH_SET = 5000;
  private static final Pattern PATCH_SET = Pattern.compile("(\\d{1,4})(?: \\((\\w+)\\))?");

  record PatchSet(String commitId, MetaCommit update) {}

  private final List<MetaCommit> updates;
  private final SortedMap<Integer, PatchSet> patchSets = new TreeMap<>();

  /** The patch sets in the order in which they became the current one. */
  private final List<Integer> currentNumbers = new ArrayList<>();

  ChangeHistory(List<MetaCommit> updates) {
    this.updates = updates;
    for (MetaCommit update : updates) {
      Matcher footer = matchPatchSet(update);
      int number = Integer.parseInt(footer.group(1));
      Optional<String> commitId = update.findValue("Commit");
      if (commitId.filter(id -> !ObjectId.isId(id)).isPresent()) {
        throw update.createError("an invalid Commit footer");
      }
      commitId.ifPresent(
          id -> patchSets.put(number, new PatchSet(ObjectId.fromString(id).name(), update)));
      if (commitId.isPresent() || update.findValue("Current").isPresent()) {
        currentNumbers.add(number);
      }
      if ("deleted".equalsIgnoreCase(footer.group(2))) {
        patchSets.remove(number);
      }
    }
    currentNumbers.retainAll(patchSets.keySet());
    if (currentNumbers.isEmpty()) {
      throw new BadReviewException("the meta ref has no patch set");
    }
  }

  static int getPatchSetNumber(MetaCommit update) {
    return Integer.parseInt(matchPatchSet(update).group(1));
  }

  List<MetaCommit> getUpdates() {
    return updates;
  }

  /** Lacks the deleted ones. */
  SortedMap<Integer, PatchSet> getPatchSets() {
    return patchSets;
  }

  PatchSet getCurrentPatchSet() {
    return requireNonNull(patchSets.get(currentNumbers.getLast()));
  }

  Optional<String> findLastValue(String key) {
    return updates.reversed().stream()
        .flatMap(update -> update.findValue(key).stream())
        .findFirst();
  }

  String getLastValue(String key) {
    return findLastValue(key)
        .orElseThrow(() -> new BadReviewException("the meta ref has no %s footer".formatted(key)));
  }

  boolean isSet(String key) {
    return findLastValue(key).filter("true"::equalsIgnoreCase).isPresent();
  }

  /** Gerrit before 2.15 had draft changes instead of private ones. */
  boolean isPrivate() {
    return isSet("Private")
        || findLastValue("Status").filter("draft"::equalsIgnoreCase).isPresent();
  }

  private static Matcher matchPatchSet(MetaCommit update) {
    Matcher footer = PATCH_SET.matcher(update.findValue("Patch-set").orElse(""));
    if (!footer.matches()
        || !Range.closed(1, MAX_PATCH_SET).contains(Integer.parseInt(footer.group(1)))) {
      throw update.createError("no valid Patch-set footer");
    }
    return footer;
  }
}
