/** Adding and retiring replicas, and queries of the primary and of this site's nodes. */
package dev.legate.federation.admin;
