package dev.legate.server.search;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.ShardHandle;
import dev.legate.cluster.ShardLocation;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import org.apache.lucene.store.AlreadyClosedException;
import org.apache.lucene.util.IOConsumer;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Owns a node's search index: keeps it current, and discards and rebuilds it when it fails. */
public final class SearchIndexer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(SearchIndexer.class);
  private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration COMMIT_INTERVAL = Duration.ofMinutes(1);

  private static final Duration VERIFY_INTERVAL = Duration.ofHours(1);

  private final Path directory;
  private final SiteCluster cluster;
  private final FailureIsolator isolator;
  private final Admission.Job job;

  private final Scheduler scheduler;

  /**
   * Held by each background step, because an interrupt would close the files that Lucene writes.
   */
  private final Object stepLock = new Object();

  private volatile boolean closed;

  private @Nullable SearchIndex index;
  private boolean discarded;

  /** An operation on the open index. */
  interface Operation<T> {
    T run(SearchIndex index) throws IOException;
  }

  public SearchIndexer(
      Path directory,
      SiteCluster cluster,
      Scheduler scheduler,
      Admission admission,
      MeterRegistry meters) {
    this.directory = directory;
    this.cluster = cluster;
    this.scheduler = scheduler.openScope();
    this.job = admission.newJob("search indexing", Double.MAX_VALUE);
    this.isolator = new FailureIsolator("search", meters);
  }

  public void start() {
    scheduler.repeat(
        "search-update", UPDATE_INTERVAL, () -> runUnlessClosed(this::updateLocalShards));
    scheduler.repeat("search-commit", COMMIT_INTERVAL, () -> runUnlessClosed(this::commitIfOpen));
    scheduler.repeat(
        "search-verify",
        VERIFY_INTERVAL,
        () -> runUnlessClosed(() -> useIfOpen(SearchIndex::verifyChecksums)));
  }

  @Override
  public void close() {
    closed = true;
    synchronized (stepLock) {
      runLogged(this::commitIfOpen);
    }
    scheduler.close();
    findOpenIndex().ifPresent(SearchIndex::close);
  }

  /**
   * Runs {@code operation}, or refuses with {@code UNAVAILABLE} after discarding a failed index.
   */
  @CanIgnoreReturnValue
  <T> T useIndex(Operation<T> operation) {
    SearchIndex used = null;
    try {
      used = openIndex();
      return operation.run(used);
    } catch (IOException | AlreadyClosedException e) {
      logger.warn("The search index failed and will be rebuilt: directory={}", directory, e);
      discardIndex(used);
      throw new RefusedException(Code.UNAVAILABLE, "the search index is being rebuilt");
    }
  }

  private synchronized SearchIndex openIndex() throws IOException {
    if (index == null) {
      if (closed) {
        throw new RefusedException(Code.UNAVAILABLE, "the node is stopping");
      }
      if (discarded && Files.exists(directory)) {
        IOUtils.rm(directory);
      }
      index = new SearchIndex(directory, isolator, job);
      discarded = false;
    }
    return index;
  }

  private synchronized void discardIndex(@Nullable SearchIndex failed) {
    if (Objects.equals(index, failed)) {
      findOpenIndex().ifPresent(SearchIndex::close);
      index = null;
      discarded = true;
    }
  }

  private synchronized Optional<SearchIndex> findOpenIndex() {
    return Optional.ofNullable(index);
  }

  private void updateLocalShards() {
    for (ShardLocation location : cluster.listShards()) {
      if (location.nodes().contains(cluster.nodeName()) && !closed) {
        runLogged(() -> updateShard(location.shardId()));
      }
    }
    // Otherwise the next search would have to flush all documents since the previous search.
    useIfOpen(SearchIndex::refresh);
  }

  private void updateShard(int shardId) {
    try (ShardHandle shard = cluster.readShardStale(shardId)) {
      useIndex(open -> open.catchUp(shardId, shard, UPDATE_INTERVAL));
    }
  }

  private void commitIfOpen() {
    useIfOpen(SearchIndex::commit);
  }

  private void useIfOpen(IOConsumer<SearchIndex> step) {
    if (findOpenIndex().isPresent()) {
      useIndex(open -> {
        step.accept(open);
        return open;
      });
    }
  }

  private void runUnlessClosed(Runnable step) {
    synchronized (stepLock) {
      if (!closed) {
        step.run();
      }
    }
  }

  private static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (RefusedException e) {
      logger.debug("Search indexing was postponed", e);
    } catch (RuntimeException e) {
      logger.warn("Search indexing failed", e);
    }
  }
}
