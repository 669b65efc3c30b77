package dev.legate.server.lfs;

import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.storage.FileStore;
import dev.legate.storage.NodeStore;
import dev.legate.storage.io.CorruptDataException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Stores LFS objects at the local site. An object needs no lease, because its name is its hash. It
 * is a record in the project's stream, so every site has it before any ref that was pushed later.
 */
final class LfsService {
  private final SiteLog cluster;
  private final Federation federation;
  private final NodeStore store;
  private final long maxObjectBytes;
  private final Counter uploadedBytes;
  private final Counter downloadedBytes;

  /** An open object. */
  record Content(long size, InputStream stream) implements Closeable {
    @Override
    public void close() throws IOException {
      stream.close();
    }
  }

  LfsService(
      SiteLog cluster,
      Federation federation,
      NodeStore store,
      long maxObjectBytes,
      MeterRegistry meters) {
    this.cluster = cluster;
    this.federation = federation;
    this.store = store;
    this.maxObjectBytes = maxObjectBytes;
    this.uploadedBytes = meters.counter("legate.lfs.bytes", "direction", "upload");
    this.downloadedBytes = meters.counter("legate.lfs.bytes", "direction", "download");
  }

  /** Returns the sizes of those of {@code oids} that the project has. */
  Map<String, Long> findSizes(ProjectAccess access, List<String> oids) {
    Map<String, Long> sizesByOid = new HashMap<>();
    try (ProjectHandle project = cluster.read(access.projectId())) {
      oids.stream()
          .filter(FileStore::isValidSha256)
          .flatMap(oid -> project.view().findLfsObject(oid).stream())
          .forEach(object -> sizesByOid.put(object.getSha256(), object.getSize()));
    }
    return sizesByOid;
  }

  /** Returns why an object cannot be uploaded, if it cannot. */
  Optional<String> findUploadError(String oid, long size) {
    if (!FileStore.isValidSha256(oid)) {
      return Optional.of("oid must be 64 lowercase hexadecimal digits");
    }
    return size < 0 || size > maxObjectBytes
        ? Optional.of("size=%d must be between 0 and %d".formatted(size, maxObjectBytes))
        : Optional.empty();
  }

  /** Returns once the object is durable on a majority of the shard. */
  void upload(ProjectAccess access, String requestId, String oid, long size, InputStream content)
      throws IOException {
    access.require(Permission.WRITE);
    findUploadError(oid, size)
        .ifPresent(error -> {
          throw new RefusedException(Code.INVALID, error);
        });
    store.requireFreeSpace();
    StoredFile file = FileStore.describeLfsObject(oid, size);
    FileStore files;
    try (ProjectHandle project = cluster.readStale(access.projectId())) {
      files = project.objects().files();
    }
    try {
      if (!files.receive(file, 0, content)) {
        throw new RefusedException(Code.INVALID, "the content is shorter than size=" + size);
      }
    } catch (CorruptDataException e) {
      throw new RefusedException(Code.INVALID, String.valueOf(e.getMessage()));
    }
    RefusedException.requireAccepted(
        federation.execute(
            access
                .newCommand(requestId)
                .setAddLfsObjects(true)
                .setObjects(ObjectPayload.newBuilder().addFiles(file))
                .build()));
    uploadedBytes.increment((double) size);
  }

  Content download(ProjectAccess access, String oid) throws IOException {
    try (ProjectHandle project = cluster.read(access.projectId())) {
      long size =
          project
              .view()
              .findLfsObject(oid)
              .orElseThrow(() -> new RefusedException(Code.NOT_FOUND, "Object does not exist"))
              .getSize();
      downloadedBytes.increment((double) size);
      return new Content(
          size, project.objects().files().openReferenced(FileStore.describeLfsObject(oid, size)));
    }
  }
}
