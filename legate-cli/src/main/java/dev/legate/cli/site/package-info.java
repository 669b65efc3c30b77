/** The {@code legate site} and {@code legate lease} commands. */
package dev.legate.cli.site;
