/** The pages of organizations and their teams. */
package dev.legate.server.web.organization;
