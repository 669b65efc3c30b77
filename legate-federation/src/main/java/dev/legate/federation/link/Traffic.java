package dev.legate.federation.link;

/** Selects the connections of a request, and what a cut does to it. */
enum Traffic {
  /** Its latency matters, so it shares no connection with the other kinds. */
  LIVE,
  BULK,
  /** Like {@link #BULK}, but no user waits for it, so it is sent again after a short cut. */
  BACKGROUND
}
