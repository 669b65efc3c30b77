package dev.legate.server.merge.threeway;

/** One of the two versions that a merge combines. */
enum Side {
  OURS("Temporary merge branch 1"),
  THEIRS("Temporary merge branch 2");

  private final String label;

  Side(String label) {
    this.label = label;
  }

  /** Returns the name of this side in the conflict markers and file names of a virtual base. */
  String getLabel() {
    return label;
  }

  Side getOpposite() {
    return this == OURS ? THEIRS : OURS;
  }
}
