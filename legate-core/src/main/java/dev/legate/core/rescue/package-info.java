/**
 * Keeps the work in orphans, which are the records that a site holds and the primary's history
 * lacks. {@link dev.legate.core.rescue.Orphans} reads them from the site's copy, and {@link
 * dev.legate.core.rescue.Rescue} rewrites each as a record of the primary.
 */
package dev.legate.core.rescue;
