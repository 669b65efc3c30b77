package dev.legate.server.merge.threeway;

/**
 * Selects the diff of one merge. From version 2.54 on, Git compares a shifted edit again and drops
 * the lines that both texts have, which can change the merged text.
 */
public final class DiffVariant {
  private final boolean refinesShiftedEdits;
  private boolean hasRefinedEdit;

  public DiffVariant(boolean refinesShiftedEdits) {
    this.refinesShiftedEdits = refinesShiftedEdits;
  }

  /** Returns false if the other variant would have found the same edits. */
  public boolean hasRefinedEdit() {
    return hasRefinedEdit;
  }

  boolean refinesShiftedEdits() {
    return refinesShiftedEdits;
  }

  void recordRefinedEdit() {
    hasRefinedEdit = true;
  }
}
