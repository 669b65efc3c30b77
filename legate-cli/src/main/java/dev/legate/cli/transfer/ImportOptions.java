package dev.legate.cli.transfer;

/** The options that apply to each source of one import. */
record ImportOptions(
    Mode mode,
    boolean keepHostRefs,
    boolean skipLfs,
    boolean skipReviews,
    boolean skipAccess,
    PrivateChanges privateChanges,
    boolean force,
    boolean ignoreHead,
    long maxPushBytes) {
  enum Mode {
    COPY,
    /** One pass of a mirror, whose source may keep changing. */
    MIRROR,
    /** The last pass of a mirror. */
    FINISH
  }

  /**
   * What becomes of Gerrit's private changes and unpublished edits, which every reader would see.
   */
  enum PrivateChanges {
    FAIL,
    OMIT,
    PUBLISH
  }
}
