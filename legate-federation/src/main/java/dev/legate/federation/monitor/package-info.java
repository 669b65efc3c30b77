/** The status and metrics of a site's links and outboxes. */
package dev.legate.federation.monitor;
