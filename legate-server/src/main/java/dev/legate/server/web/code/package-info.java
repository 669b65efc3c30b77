/** Pages for a repository's files, history and branches. */
package dev.legate.server.web.code;
