/** Work that a site does once after an upgrade from an earlier format. */
package dev.legate.federation.upgrade;
