/** The dashboard, review search and the pages of one review. */
package dev.legate.server.web.review;
