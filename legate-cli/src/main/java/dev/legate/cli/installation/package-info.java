/** Writes the files of every node and load balancer from one description of an installation. */
package dev.legate.cli.installation;
