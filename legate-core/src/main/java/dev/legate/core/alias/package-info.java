/**
 * Provisional branches: their stored names, their creators' aliases, and the claims of their names.
 */
package dev.legate.core.alias;
