/** What an operator does to a site: changing its nodes, backups, and recovery from disasters. */
package dev.legate.cluster.admin;
