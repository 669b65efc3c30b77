/** Pages for operators: sites, leases and the audit log. */
package dev.legate.server.web.admin;
