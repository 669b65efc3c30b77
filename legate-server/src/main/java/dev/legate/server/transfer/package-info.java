/** The server's part of importing projects. Git data itself arrives as ordinary pushes. */
package dev.legate.server.transfer;
