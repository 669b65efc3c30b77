package dev.legate.server.search;

import java.util.List;

/**
 * One page of the reviews that match a query and that the user can read.
 *
 * @param incomplete whether no node could answer for some shard, so that matches may be missing
 */
public record SearchResult(List<ReviewHit> hits, int totalCount, boolean incomplete) {}
