/** Pure policies between sites: number reservations, creation scopes and backlog credits. */
package dev.legate.core.policy;
