/** Merge checks, the three merge methods, and "merge when ready". */
package dev.legate.server.merge;
