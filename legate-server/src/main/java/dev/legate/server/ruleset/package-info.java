/** The rulesets of organizations: their REST API, and their enforcement before a write. */
package dev.legate.server.ruleset;
