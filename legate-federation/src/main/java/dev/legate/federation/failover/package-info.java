/** Returns a sealed site to the installation, and makes a surviving site the primary. */
package dev.legate.federation.failover;
