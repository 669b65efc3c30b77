package dev.legate.server.search;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Comment;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewFeedEntry;
import dev.legate.core.review.ReviewFeed;
import dev.legate.core.review.ReviewView;
import dev.legate.server.search.ReviewDocuments.ReviewDocument;
import dev.legate.storage.admission.Admission;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.CollectorManager;
import org.apache.lucene.search.IndexSearcher;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.SearcherManager;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FSDirectory;
import org.apache.lucene.store.NRTCachingDirectory;
import org.apache.lucene.util.IOFunction;
import org.apache.lucene.util.IOUtils;

/**
 * One Lucene index of all shards of a node, with its position in each shard's {@link ReviewFeed}.
 */
final class SearchIndex implements AutoCloseable {
  private static final String SCHEMA_KEY = "schema";
  private static final int BATCH_SIZE = 200;
  private static final double MAX_CACHED_SEGMENT_MEGABYTES = 2;
  private static final double MAX_CACHED_MEGABYTES = 8;

  private final FailureIsolator isolator;
  private final Admission.Job job;
  private final Directory directory;
  private final IndexWriter writer;
  private final SearcherManager searchers;

  /** The feed positions up to which documents were given to the writer, keyed by shard ID. */
  private final Map<Integer, Long> positions = new ConcurrentHashMap<>();

  private final Map<Integer, Lock> shardLocks = new ConcurrentHashMap<>();

  /** Opens the index in {@code path}. One of another schema version is emptied. */
  SearchIndex(Path path, FailureIsolator isolator, Admission.Job job) throws IOException {
    this.isolator = isolator;
    this.job = job;
    directory =
        new NRTCachingDirectory(
            FSDirectory.open(path), MAX_CACHED_SEGMENT_MEGABYTES, MAX_CACHED_MEGABYTES);
    writer =
        new IndexWriter(
            directory,
            new IndexWriterConfig(ReviewDocuments.ANALYZER)
                .setCommitOnClose(false)
                .setMaxFullFlushMergeWaitMillis(0));
    try {
      loadPositions();
      verifyChecksums();
      searchers = new SearcherManager(writer, null);
    } catch (IOException | RuntimeException e) {
      IOUtils.closeWhileHandlingException(writer, directory);
      throw e;
    }
  }

  /** Indexes all changes in {@code shard}, and returns false if {@code timeout} passes first. */
  boolean catchUp(int shardId, ShardHandle shard, Duration timeout) throws IOException {
    Deadline deadline = Deadline.after(timeout);
    ReviewFeed feed = new ReviewFeed(shard.reader());
    long lastPosition = feed.getLastPosition();
    Lock lock = shardLocks.computeIfAbsent(shardId, _ -> new ReentrantLock());
    while (getPosition(shardId) < lastPosition) {

      if (deadline.isExpired()
          || !Uninterruptibles.tryLockUninterruptibly(lock, deadline.getRemaining())) {
        return false;
      }
      try {
        for (ReviewFeedEntry entry : feed.listAfter(getPosition(shardId), BATCH_SIZE)) {
          indexEntry(
              shardId, new ReviewView(shard.project(entry.getProjectId())), entry.getNumber());
          positions.put(shardId, entry.getPosition());
        }
      } finally {
        lock.unlock();
      }
    }
    return true;
  }

  /** Searches everything that was indexed before the call. */
  void search(SearchQuery query, Term scope, MatchCollector collector) throws IOException {
    collectMatches(searcher -> ReviewDocuments.createQuery(query, scope, searcher), collector);
  }

  /** Collects the reviews whose indexing failed. */
  void searchUndecided(Term scope, MatchCollector collector) throws IOException {
    collectMatches(_ -> ReviewDocuments.createUndecidedQuery(scope), collector);
  }

  private void collectMatches(
      IOFunction<IndexSearcher, Query> createQuery, MatchCollector collector) throws IOException {
    var _ =
        readIndex(searcher ->
            searcher.search(
                createQuery.apply(searcher),
                (CollectorManager<MatchCollector, MatchCollector>) collector));
  }

  private <T> T readIndex(IOFunction<IndexSearcher, T> read) throws IOException {
    searchers.maybeRefreshBlocking();
    IndexSearcher searcher = searchers.acquire();
    try {
      return read.apply(searcher);
    } finally {
      searchers.release(searcher);
    }
  }

  /** Flushes new documents, so that the next search does not have to. */
  void refresh() throws IOException {
    searchers.maybeRefreshBlocking();
  }

  /** Reads all files, because Lucene searches damaged ones without noticing. */
  void verifyChecksums() throws IOException {
    try (DirectoryReader reader = DirectoryReader.open(writer)) {
      for (LeafReaderContext segment : reader.leaves()) {
        segment.reader().checkIntegrity();
      }
    }
  }

  /** Makes the index durable. The stored positions may lag the documents, never lead them. */
  void commit() throws IOException {
    if (writer.hasUncommittedChanges()) {
      Map<String, String> data = new HashMap<>(Map.of(SCHEMA_KEY, ReviewDocuments.SCHEMA_VERSION));
      positions.forEach((shardId, position) -> data.put(shardId.toString(), position.toString()));
      writer.setLiveCommitData(data.entrySet());
      writer.commit();
    }
  }

  @Override
  public void close() {
    IOUtils.closeWhileHandlingException(searchers, writer, directory);
  }

  private long getPosition(int shardId) {
    return positions.getOrDefault(shardId, 0L);
  }

  private void loadPositions() throws IOException {
    Map<String, String> data = new HashMap<>();
    writer.getLiveCommitData().forEach(entry -> data.put(entry.getKey(), entry.getValue()));
    if (ReviewDocuments.SCHEMA_VERSION.equals(data.remove(SCHEMA_KEY))) {
      data.forEach(
          (shardId, position) -> positions.put(Integer.valueOf(shardId), Long.valueOf(position)));
    } else {
      writer.deleteAll();
    }
  }

  /** Indexes the review {@code number}, or all reviews of the project if it is 0. */
  void indexEntry(int shardId, ReviewView view, int number) throws IOException {
    long projectId = view.project().projectId();
    if (number == 0) {
      writer.deleteDocuments(ReviewDocuments.createProjectTerm(shardId, projectId));
    }
    // A new site applies the earlier reviews before the record that joins it to the project.
    if (view.project().state().getSitesCount() == 0) {
      return;
    }
    for (int changedNumber : number == 0 ? view.listNumbers() : List.of(number)) {
      Term key = ReviewDocuments.createKeyTerm(shardId, projectId, changedNumber);
      FailureIsolator.Result result =
          isolator.runTask(key, () -> indexReview(key, shardId, view, changedNumber));
      // Lucene closes the writer unless the failure concerns only that document.
      if (!writer.isOpen()) {
        throw new IOException("The index writer is closed", writer.getTragicException());
      }
      if (result == FailureIsolator.Result.POSTPONED) {
        throw new RefusedException(Code.UNAVAILABLE, "the search index is catching up");
      }
      if (result == FailureIsolator.Result.FAILED) {
        writer.updateDocument(
            key, ReviewDocuments.createFailureMarker(shardId, projectId, changedNumber));
      }
    }
  }

  private void indexReview(Term key, int shardId, ReviewView view, int number) throws IOException {
    try (var task = job.startTask()) {
      Optional<Review> review = view.findReview(number);
      if (review.isEmpty()) {
        return;
      }
      ReviewDocument indexed = ReviewDocuments.createDocument(shardId, view, review.get());
      // Reading the index would flush a segment for each review.
      if (indexed.overflowHeaders().isEmpty()) {
        writer.updateDocument(key, indexed.document());
        writer.deleteDocuments(ReviewDocuments.createCommentsTerm(key));
        return;
      }
      Set<Term> staleKeys =
          new HashSet<>(readIndex(searcher -> ReviewDocuments.listCommentKeys(key, searcher)));
      for (Comment header : indexed.overflowHeaders()) {
        if (!staleKeys.remove(ReviewDocuments.createCommentKeyTerm(key, header))) {
          writer.addDocument(
              task.getWorkingSet()
                  .runTransientStep(
                      () -> ReviewDocuments.createCommentDocument(shardId, view, header)));
        }
      }
      // In this order, a concurrent search finds a comment that moves between documents.
      writer.updateDocument(key, indexed.document());
      writer.deleteDocuments(staleKeys.toArray(Term[]::new));
    }
  }
}
