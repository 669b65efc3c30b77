/**
 * The audit log. It is a view of the records that projects and the catalog already keep, so it
 * cannot disagree with what happened and costs a write nothing.
 */
package dev.legate.server.audit;
