/** Connections to other sites: heartbeats, request routing and flow control. */
package dev.legate.federation.link;
