/** GitHub REST routes for a project's Git data: branches, protection, refs, commits and files. */
package dev.legate.server.repository;
