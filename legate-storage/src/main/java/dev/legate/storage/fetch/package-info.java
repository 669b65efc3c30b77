/** Decides which commits and objects a fetching client lacks. */
package dev.legate.storage.fetch;
