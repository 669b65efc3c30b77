/** The services for reviews, comments and commit statuses that pages, REST and Git share. */
package dev.legate.server.review;
