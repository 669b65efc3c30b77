package dev.legate.server.email;

/**
 * The message about one addition of a user to a review's attention set.
 *
 * @param id the same at every node and site, so that mail programs can drop a repeat
 * @param threadId the same for all messages about the review
 */
record AttentionEmail(String id, String threadId, String address, String subject, String text) {}
