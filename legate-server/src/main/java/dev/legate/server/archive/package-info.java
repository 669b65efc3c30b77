/** The conversions that {@code git archive} applies to files. */
package dev.legate.server.archive;
