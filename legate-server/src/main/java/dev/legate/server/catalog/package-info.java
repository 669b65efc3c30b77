/** Services and GitHub REST routes for users, credentials, organizations, teams and projects. */
package dev.legate.server.catalog;
