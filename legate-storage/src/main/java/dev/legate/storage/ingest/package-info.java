/** Parses and checks untrusted packs. */
package dev.legate.storage.ingest;
