/** Reconciliation of each project's state with its specification in the catalog. */
package dev.legate.federation.project;
