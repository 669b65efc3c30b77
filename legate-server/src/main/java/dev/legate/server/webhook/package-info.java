/**
 * Webhooks in GitHub's format. The leader of a project's shard turns log records into a durable
 * queue for each hook, and sends that queue in order, at least once.
 */
package dev.legate.server.webhook;
