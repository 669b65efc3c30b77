package dev.legate.cli.transfer;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.transfer.ImportOptions.PrivateChanges;
import dev.legate.core.number.ReviewNumbers;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** Collects what the import of one source has done, and which of its parts have failed. */
final class ImportResult {
  private static final int MAX_LISTED_NAME_COUNT = 10;

  private final ObjectNode counts = JsonNodeFactory.instance.objectNode();
  private final List<String> notes = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private final List<String> accessGaps = new ArrayList<>();
  private boolean changed;

  /** Has no effect once the project has changed. */
  @CanIgnoreReturnValue
  ImportResult setChanged(boolean value) {
    changed |= value;
    return this;
  }

  @CanIgnoreReturnValue
  ImportResult addNote(String note) {
    notes.add(note);
    return this;
  }

  void addRefs(
      ImportPlan plan, ImportOptions options, int skippedLfsCount, List<Integer> lastNumbers) {
    int lastNumber = lastNumbers.isEmpty() ? 0 : lastNumbers.getLast();
    counts
        .put("refs", plan.idsByName().size())
        .put("omitted_refs", plan.omittedNames().size())
        .put("skipped_lfs_objects", skippedLfsCount)
        .put("last_review_number", lastNumber);
    addNote("%d refs verified".formatted(plan.idsByName().size()));
    if (!plan.omittedNames().isEmpty()) {
      addNote(
          "left out %d refs of the old host, such as %s"
              .formatted(plan.omittedNames().size(), plan.omittedNames().getFirst()));
    }
    if (skippedLfsCount > 0) {
      addNote("left out %d LFS objects".formatted(skippedLfsCount));
    }
    if (ReviewNumbers.getRangeIndex(lastNumber) > 0) {
      addNote("new reviews reuse none of the old host's numbers");
    } else if (lastNumber > 0) {
      addNote("new reviews are numbered above " + lastNumber);
    }
    if (options.privateChanges() == PrivateChanges.FAIL && !plan.privateItems().isEmpty()) {
      errors.add(
          "left out %d private changes and edits, such as %s, which every reader of the project would see; pass --private-changes=omit or publish"
              .formatted(
                  plan.privateItems().size(),
                  String.join(", ", Iterables.limit(plan.privateItems(), MAX_LISTED_NAME_COUNT))));
    }
  }

  void addReviews(ReviewUploader reviews) {
    counts.put("changed_reviews", reviews.countChangedReviews());
    if (reviews.countChangedReviews() > 0) {
      setChanged(true).addNote("%d reviews written".formatted(reviews.countChangedReviews()));
    }
    errors.addAll(reviews.listErrors());
    accessGaps.addAll(reviews.listWarnings());
  }

  void addAccessGaps(Collection<String> gaps) {
    accessGaps.addAll(gaps);
  }

  void addError(String error) {
    errors.add(error);
  }

  List<String> getAccessGaps() {
    return accessGaps;
  }

  boolean isChanged() {
    return changed;
  }

  boolean isComplete() {
    return errors.isEmpty();
  }

  ObjectNode getCounts() {
    return counts;
  }

  List<String> getNotes() {
    return notes;
  }

  List<String> getErrors() {
    return errors;
  }
}
