package dev.legate.federation.admin;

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
import dev.legate.storage.FileStore;
import dev.legate.storage.io.CorruptDataException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies an LFS object from another site, and serves such copies. A copy resumes after a cut. */
final class LfsDownloader {
  /** Refuses with NOT_FOUND if the site has lost the object. */
  private static final SiteMethod<FileChunk, BytesValue> READ_CHUNK =
      new SiteMethod<>("ReadLfsChunk", FileChunk.parser(), BytesValue.parser());

  private static final Logger logger = LoggerFactory.getLogger(LfsDownloader.class);
  private static final int CONCURRENT_CHUNK_COUNT = 8;

  private final SiteLog cluster;
  private final SiteTransport transport;

  LfsDownloader(SiteLog cluster, SiteTransport transport) {
    this.cluster = cluster;
    this.transport = transport;
    transport.register(
        READ_CHUNK,
        SiteTransport.Callers.PEERS,
        (_, projectId, chunk) -> readChunk(projectId, chunk));
  }

  /** Stores {@code file} in its shard, unless each of {@code peers} answers that it lacks it. */
  void downloadFile(List<String> peers, long projectId, StoredFile file) {
    if (peers.stream().anyMatch(peer -> tryDownload(transport.openRoute(peer, projectId), file))) {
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
        Parallel.mapAll(requests, request -> route.sendBulk(READ_CHUNK, request).getValue()));
  }

  private BytesValue readChunk(long projectId, FileChunk chunk) {
    StoredFile file =
        FileStore.describeLfsObject(chunk.getFile().getSha256(), chunk.getFile().getSize());
    int length = Math.clamp(file.getSize() - chunk.getOffset(), 0, FlowControl.CHUNK_BYTES);
    try {
      if (!cluster.isFileLost(projectId, file)) {
        try (InputStream content =
            cluster.getObjects(projectId).files().open(file, chunk.getOffset())) {
          byte[] data = content.readNBytes(length);
          if (data.length == length) {
            return BytesValue.of(ByteString.copyFrom(data));
          }
        }
      }
    } catch (CorruptDataException e) {
      logger.error("Altered LFS object: projectId={}, sha256={}", projectId, file.getSha256(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    throw new RefusedException(Code.NOT_FOUND, "no intact copy of LFS object " + file.getSha256());
  }
}
