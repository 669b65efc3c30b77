package dev.legate.server.web.review;

import dev.legate.server.search.ReviewHit;
import dev.legate.server.search.SearchResult;
import dev.legate.server.web.page.Slice;

/** A query with one page of its results, or with the reason why it was refused. */
public record SearchView(String query, String error, SearchResult result, Slice<ReviewHit> hits) {}
