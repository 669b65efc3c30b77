/**
 * Reads and writes the two tiers of the object store. This is the only package that may use JGit's
 * internal API.
 */
package dev.legate.storage.pack;
