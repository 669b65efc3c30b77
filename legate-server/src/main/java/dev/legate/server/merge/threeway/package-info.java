/**
 * Merges three trees with the result of Git's default strategy, ort. Thresholds, hash functions and
 * tie-breaks in this package are Git's, because each of them can change a clean result.
 */
package dev.legate.server.merge.threeway;
