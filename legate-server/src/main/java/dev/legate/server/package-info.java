/** Services and their Git, REST and web adapters. */
package dev.legate.server;
