package dev.legate.federation.repair;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.FlowControl;
import dev.legate.federation.link.MethodTable;
import dev.legate.federation.link.Route;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.proto.FileChunk;
import dev.legate.federation.site.Blocking;
import dev.legate.storage.FileStore;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies an LFS object from another site, and serves such copies. A copy resumes after a cut. */
final class LfsDownloader {
  /**
   * Answers with no bytes while the node verifies its copy. Refuses with NOT_FOUND if no node that
   * answers has an intact one.
   */
  private static final SiteMethod<FileChunk, BytesValue> READ_CHUNK =
      new SiteMethod<>("ReadLfsChunk", FileChunk.parser(), BytesValue.parser());

  private static final Logger logger = LoggerFactory.getLogger(LfsDownloader.class);
  private static final int CONCURRENT_CHUNK_COUNT = 8;
  private static final Duration POLL_TIME = Duration.ofMillis(500);

  private record FileKey(long projectId, StoredFile file) {}

  private final SiteLog cluster;
  private final SiteTransport transport;
  private final LoadingCache<FileKey, Future<Boolean>> checks;

  LfsDownloader(SiteLog cluster, Scheduler scheduler, SiteTransport transport) {
    this.cluster = cluster;
    this.transport = transport;
    checks =
        Caffeine.newBuilder()
            .expireAfterAccess(Duration.ofMinutes(1))
            .build(key -> scheduler.supplyAsync(() -> obtainIntactCopy(key)));
    transport.register(
        READ_CHUNK,
        SiteTransport.Callers.PEERS,
        (_, projectId, chunk) -> readChunk(projectId, chunk));
  }

  /** Stores {@code file} in its shard, unless {@code peer} answers that it lacks it. */
  void downloadFile(String peer, long projectId, StoredFile file) {
    if (tryDownload(transport.openRoute(peer, projectId), file)) {
      cluster.replicateFiles(projectId, ObjectPayload.newBuilder().addFiles(file).build());
    }
  }

  private boolean tryDownload(Route route, StoredFile file) {
    FileStore files = cluster.getObjects(route.projectId()).files();
    try {
      long offset;
      do {
        offset = files.getReceivedSize(file);
      } while (!files.receive(file, offset, requestChunks(route, file, offset).newInput()));
      return true;
    } catch (CorruptDataException e) {
      logger.error(
          "Site {} has an altered LFS object {}", route.link().peer(), file.getSha256(), e);
      return false;
    } catch (RefusedException e) {
      if (e.getCode() == Code.NOT_FOUND || MethodTable.isUnknownMethod(e)) {
        return false;
      }
      throw e;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ByteString requestChunks(Route route, StoredFile file, long startOffset) {
    List<FileChunk> requests =
        LongStream.iterate(
                startOffset,
                offset -> offset < file.getSize(),
                offset -> offset + FlowControl.CHUNK_BYTES)
            .limit(CONCURRENT_CHUNK_COUNT)
            .mapToObj(offset -> FileChunk.newBuilder().setFile(file).setOffset(offset).build())
            .toList();
    return ByteString.copyFrom(
        Parallel.mapAll(requests, request -> route.sendBulk(READ_CHUNK, request).getValue())
            .stream()
            .takeWhile(data -> !data.isEmpty())
            .toList());
  }

  private BytesValue readChunk(long projectId, FileChunk chunk) {
    StoredFile file =
        FileStore.describeLfsObject(chunk.getFile().getSha256(), chunk.getFile().getSize());
    int length = Math.clamp(file.getSize() - chunk.getOffset(), 0, FlowControl.CHUNK_BYTES);
    Future<Boolean> check = checks.get(new FileKey(projectId, file));
    if (!Blocking.awaitDone(check, POLL_TIME)) {
      return BytesValue.getDefaultInstance();
    }
    if (check.state() != Future.State.SUCCESS) {
      // A refusal, as during an election, must not outlast this attempt.
      checks.invalidate(new FileKey(projectId, file));
    }
    if (Blocking.await(check)) {
      try (InputStream content =
          cluster.getObjects(projectId).files().open(file, chunk.getOffset())) {
        byte[] data = new byte[length];
        ByteStreams.readFully(content, data);
        return BytesValue.of(ByteString.copyFrom(data));
      } catch (IOException e) {
        logger.error("Cannot read LFS object {} of project {}", file.getSha256(), projectId, e);
      }
    }
    throw new RefusedException(Code.NOT_FOUND, "no intact copy of LFS object " + file.getSha256());
  }

  /** Ignores a node that is down, because the caller asks again later. */
  private boolean obtainIntactCopy(FileKey key) {
    try {
      cluster.getObjects(key.projectId()).files().verifyLfsObject(key.file());
      return !cluster.isFileLost(key.projectId(), key.file());
    } catch (IOException e) {
      logger.error(
          "No node supplied LFS object {} of project {}",
          key.file().getSha256(),
          key.projectId(),
          e);
      return false;
    }
  }
}
