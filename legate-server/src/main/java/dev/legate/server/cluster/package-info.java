/** The REST API for a site's nodes and backups. */
package dev.legate.server.cluster;
