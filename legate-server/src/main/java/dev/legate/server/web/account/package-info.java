/** Pages for signing in, and for a user's tokens and keys. */
package dev.legate.server.web.account;
