/** Email to the users whom a review waits for. */
package dev.legate.server.email;
