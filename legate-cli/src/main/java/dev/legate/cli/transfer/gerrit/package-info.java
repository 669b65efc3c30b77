/** Reads Gerrit's changes, accounts and access rules from its NoteDb refs. */
package dev.legate.cli.transfer.gerrit;
