/** The local site as federation sees it: its peers, its incarnation and its projects' progress. */
package dev.legate.federation.site;
