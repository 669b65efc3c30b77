/** What an import needs of any old host: its Git repositories, reviews, users and access rules. */
package dev.legate.cli.transfer.host;
