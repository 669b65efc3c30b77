/** The REST API and webhook payloads of reviews: GitHub's pull requests, and Legate's additions. */
package dev.legate.server.pulls;
