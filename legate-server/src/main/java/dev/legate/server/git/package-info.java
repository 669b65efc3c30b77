/** Git's push and fetch protocols, independent of the transport, and their smart HTTP adapter. */
package dev.legate.server.git;
