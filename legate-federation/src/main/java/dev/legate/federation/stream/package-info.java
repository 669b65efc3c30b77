/** Delivery of records, files and project snapshots between sites. */
package dev.legate.federation.stream;
