/** The Git LFS batch API with the basic transfer adapter. */
package dev.legate.server.lfs;
