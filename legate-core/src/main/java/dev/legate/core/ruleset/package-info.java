/** The rulesets of organizations: what they select, and which of their rules become protection. */
package dev.legate.core.ruleset;
