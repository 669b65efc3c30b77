/** SCIM 2.0 (RFC 7643 and RFC 7644): a corporate directory manages users and teams. */
package dev.legate.server.scim;
