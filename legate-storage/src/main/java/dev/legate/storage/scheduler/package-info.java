/** The scheduler of all background work, in this module and those that depend on it. */
package dev.legate.storage.scheduler;
