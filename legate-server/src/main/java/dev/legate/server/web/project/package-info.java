/** Pages that list, create and configure projects. */
package dev.legate.server.web.project;
