/** Removes a leaked secret from every site. */
package dev.legate.server.purge;
