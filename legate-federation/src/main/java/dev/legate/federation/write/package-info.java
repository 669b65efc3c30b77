/** Routing of a write to the site that owns it: forwarding and lease acquisition. */
package dev.legate.federation.write;
