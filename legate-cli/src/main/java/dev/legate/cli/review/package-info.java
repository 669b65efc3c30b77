/** The {@code legate review} commands. */
package dev.legate.cli.review;
