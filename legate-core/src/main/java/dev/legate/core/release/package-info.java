/** Releases and their assets, which any site edits without a lease. */
package dev.legate.core.release;
