/** The HTTP server: routing, authentication, error mapping and JSON, shared by all interfaces. */
package dev.legate.server.http;
