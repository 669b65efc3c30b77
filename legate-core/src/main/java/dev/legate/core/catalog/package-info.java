/** The catalog: accounts, credentials, teams, projects and grants. Only the primary writes it. */
package dev.legate.core.catalog;
