/** The composition root of a node, and its health and metrics endpoints. */
package dev.legate.server.node;
