/**
 * {@code legate project import} and {@code export}. They run stock Git on the operator's machine,
 * so the server needs no credentials for other hosts and never connects to one.
 */
package dev.legate.cli.transfer;
