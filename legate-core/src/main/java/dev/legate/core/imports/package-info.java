/** Reviews that come from another host, and projects that mirror one. */
package dev.legate.core.imports;
