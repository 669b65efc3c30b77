/** Pure policies between sites: number reservations and creation scopes. */
package dev.legate.core.policy;
