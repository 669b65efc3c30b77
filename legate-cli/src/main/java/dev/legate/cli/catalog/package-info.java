/** The {@code legate user} and {@code legate project} commands. */
package dev.legate.cli.catalog;
