/** The legate command and the local cluster launcher. */
package dev.legate.cli;
