/** The configuration file of a node. */
package dev.legate.server.config;
