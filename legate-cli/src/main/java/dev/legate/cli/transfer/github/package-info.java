/** Reads pull requests, teams and protection rules from a GitHub API. */
package dev.legate.cli.transfer.github;
