package dev.legate.testing.history;

/** The program and transport that sent a request. */
enum Client {
  /** The in-process Git and REST clients. */
  BUILT_IN,
  WEB_FORM,
  STOCK_GIT_HTTP,
  STOCK_GIT_SSH
}
