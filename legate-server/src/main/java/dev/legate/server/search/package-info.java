/** Review search and the dashboard, on a Lucene index that each node derives from its shards. */
package dev.legate.server.search;
