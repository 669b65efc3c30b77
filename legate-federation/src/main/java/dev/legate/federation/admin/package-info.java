/** Site status, verification, recovery after a restore, joining and retirement. */
package dev.legate.federation.admin;
