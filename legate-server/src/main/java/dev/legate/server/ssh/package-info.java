/** Git over SSH, on the same push and fetch services as HTTP. */
package dev.legate.server.ssh;
