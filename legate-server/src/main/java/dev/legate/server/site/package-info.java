/** The REST API for sites, leases, outboxes, ref history and number reserves. */
package dev.legate.server.site;
