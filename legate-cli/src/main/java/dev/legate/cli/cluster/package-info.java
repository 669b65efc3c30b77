/** Commands for a site's nodes, certificates and backups. */
package dev.legate.cli.cluster;
