/**
 * A black-box check of Legate's promises. Clients record what they send and receive while faults
 * are injected, and {@link dev.legate.testing.history.HistoryChecker} compares that record with the
 * state that the sites converge to. Nothing here uses server code.
 */
package dev.legate.testing.history;
