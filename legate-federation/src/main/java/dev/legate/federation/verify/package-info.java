/** Compares projects with a peer, and checks that each copy has its content. */
package dev.legate.federation.verify;
