package dev.legate.server.lfs;

import com.google.common.net.PercentEscaper;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.rpc.RpcChannel;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LfsObject;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.http.RequestContext;
import dev.legate.storage.FileStore;
import dev.legate.storage.NodeStore;
import dev.legate.storage.admission.Task;
import dev.legate.storage.io.CorruptDataException;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Stores LFS objects at the local site. An object needs no lease, because its name is its hash. It
 * is a record in the project's stream, so every site has it before any ref that was pushed later.
 */
public final class LfsService {
  private final SiteLog cluster;
  private final Federation federation;
  private final NodeStore store;
  private final long maxObjectBytes;
  private final Counter uploadedBytes;
  private final Counter downloadedBytes;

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

  /** Returns the sizes of those of {@code oids} that LFS serves. */
  Map<String, Long> findSizes(ProjectAccess access, List<String> oids) {
    Map<String, Long> sizesByOid = new HashMap<>();
    try (ProjectHandle project = cluster.read(access.projectId())) {
      oids.stream()
          .filter(FileStore::isValidSha256)
          .flatMap(oid -> findServedObject(project, oid).stream())
          .forEach(object -> sizesByOid.put(object.getSha256(), object.getSize()));
    }
    return sizesByOid;
  }

  /** Returns whether this node has the file of an object that the project lists. */
  boolean hasFile(ProjectAccess access, String oid, long size) {
    try {
      return cluster
          .getObjects(access.projectId())
          .files()
          .has(FileStore.describeLfsObject(oid, size));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
    StoredFile file = FileStore.describeLfsObject(oid, size);
    try {
      if (!openFilesForUpload(access).receive(file, 0, content)) {
        throw new RefusedException(Code.INVALID, "the content is shorter than size=" + size);
      }
    } catch (CorruptDataException e) {
      throw new RefusedException(Code.INVALID, String.valueOf(e.getMessage()));
    }
    commitObject(access.newCommand(requestId), file);
  }

  /** Like {@link #upload}, for a release's asset, which LFS does not serve. Returns its hash. */
  public String storeContent(ProjectAccess access, long size, InputStream content)
      throws IOException {
    access.require(Permission.WRITE);
    if (size > maxObjectBytes) {
      throw new RefusedException(
          Code.INVALID, "a file can have at most %d bytes".formatted(maxObjectBytes));
    }
    StoredFile file = openFilesForUpload(access).storeLfsObject(content, size);
    commitObject(access.newCommand(/* requestId= */ "").setAddsAssetContent(true), file);
    return file.getSha256();
  }

  /** A file passes through a window from a proxying node, and through those to the other copies. */
  public static void beginUpload(Task task) {
    task.newReservation().add(3L * RpcChannel.SAME_SITE_WINDOW_BYTES);
    task.beginWrite();
  }

  void sendObject(RequestContext request, String oid) throws IOException {
    try (ProjectHandle project = cluster.read(request.access().projectId())) {
      if (findServedObject(project, oid).isEmpty()) {
        throw new RefusedException(Code.NOT_FOUND, "Object does not exist");
      }
      downloadedBytes.increment((double) sendContent(request, project, oid));
    }
  }

  /** Sends an object as a file to save. Its type is never that of a page, whatever its name. */
  public static void sendAttachment(
      RequestContext request, ProjectHandle project, String oid, String fileName)
      throws IOException {
    request
        .http()
        .header(
            "Content-Disposition",
            "attachment; filename*=UTF-8''" + new PercentEscaper("-._", false).escape(fileName));
    sendContent(request, project, oid);
  }

  /** Only the release routes know who may read an asset. */
  private static Optional<LfsObject> findServedObject(ProjectHandle project, String oid) {
    return project.view().findLfsObject(oid).filter(object -> !object.getAssetOnly());
  }

  private FileStore openFilesForUpload(ProjectAccess access) {
    store.requireFreeSpace();
    try (ProjectHandle project = cluster.readStale(access.projectId())) {
      return project.objects().files();
    }
  }

  private void commitObject(Command.Builder command, StoredFile file) {
    RefusedException.requireAccepted(
        federation.execute(
            command
                .setAddLfsObjects(true)
                .setResendLfsObjects(true)
                .setObjects(ObjectPayload.newBuilder().addFiles(file))
                .build()));
    uploadedBytes.increment((double) file.getSize());
  }

  /** Returns the object's size. */
  @CanIgnoreReturnValue
  private static long sendContent(RequestContext request, ProjectHandle project, String oid)
      throws IOException {
    long size =
        project
            .view()
            .findLfsObject(oid)
            .orElseThrow(() -> new RefusedException(Code.NOT_FOUND, "Object does not exist"))
            .getSize();
    try (InputStream content =
        project.objects().files().openReferenced(FileStore.describeLfsObject(oid, size))) {
      request.http().res().setContentType("application/octet-stream");
      request.http().res().setContentLengthLong(size);
      content.transferTo(request.openBinaryResponse());
    }
    return size;
  }
}
