/** The pages of an organization's rulesets. */
package dev.legate.server.web.ruleset;
