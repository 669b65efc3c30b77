/** Gerrit's SSH commands, for CI systems and {@code git review}. */
package dev.legate.server.gerrit;
