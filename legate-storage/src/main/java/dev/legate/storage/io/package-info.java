/** Buffers and files, with no knowledge of Git. */
package dev.legate.storage.io;
