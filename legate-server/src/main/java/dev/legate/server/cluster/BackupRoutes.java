package dev.legate.server.cluster;

import static dev.legate.server.http.AccessRule.SITE_ADMIN;

import com.google.common.primitives.Ints;
import dev.legate.cluster.ClusterNode;
import dev.legate.cluster.backup.BackupSource;
import dev.legate.cluster.backup.KnownChunks;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.storage.FileStore;
import dev.legate.storage.proto.SnapshotFrame;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The requests of {@code legate backup create}. */
final class BackupRoutes {
  private static final Logger logger = LoggerFactory.getLogger(BackupRoutes.class);
  private static final String BACKUPS = "/api/legate/v1/backups";
  private static final String SHARD_COPY = BACKUPS + "/shards/{shard}/nodes/{node}";
  private static final Map<String, StoredFile.Kind> FILE_KINDS =
      Map.of("pack", StoredFile.Kind.PACK, "lfs", StoredFile.Kind.LFS);

  private final ClusterNode cluster;
  private final BackupSource source;
  private final Runnable completenessCheck;
  private final Runnable beforeBackup;

  BackupRoutes(ClusterNode cluster, Runnable completenessCheck, Runnable beforeBackup) {
    this.cluster = cluster;
    source = cluster.createBackupSource();
    this.completenessCheck = completenessCheck;
    this.beforeBackup = beforeBackup;
  }

  void register(Routes routes) {
    routes.post(BACKUPS, SITE_ADMIN, this::planBackup);
    routes.post(BACKUPS + "/completion", SITE_ADMIN, this::storeCompletion);
    routes.post(SHARD_COPY + "/state", SITE_ADMIN, this::sendState);
    routes.get(SHARD_COPY + "/files/{sha256}", SITE_ADMIN, this::sendFile);
  }

  private void planBackup(RequestContext request) throws IOException {
    completenessCheck.run();
    beforeBackup.run();
    request.respond(source.planBackup());
  }

  private void storeCompletion(RequestContext request) {
    LastBackup.storeCompletion(cluster);
    request.http().status(204);
  }

  private void sendState(RequestContext request) throws IOException {
    int shardId = readShardId(request);
    // A whole rejoin can pass between a backup's first plan and its last.
    completenessCheck.run();
    logger.info("{} is backing up shard {}", request.principal().login(), shardId);
    var known = new KnownChunks(request.readBodyBytes());
    sendContent(request, source.openState(shardId, request.pathParam("node"), known));
  }

  private void sendFile(RequestContext request) throws IOException {
    if (!FileStore.isValidSha256(request.pathParam("sha256"))) {
      throw HttpError.invalid("sha256 must be 64 lowercase hexadecimal digits");
    }
    SnapshotFrame.File file =
        SnapshotFrame.File.newBuilder()
            .setSha256(request.pathParam("sha256"))
            .setKind(
                Parameters.readChoice(request, "kind", FILE_KINDS)
                    .orElse(StoredFile.Kind.PACK)
                    .getNumber())
            .setProjectId(readRequiredLong(request, "project"))
            .setSize(readRequiredLong(request, "size"))
            .build();
    sendContent(request, source.openFile(readShardId(request), request.pathParam("node"), file));
  }

  private static void sendContent(RequestContext request, InputStream content) throws IOException {
    try (content) {
      byte[] firstByte = readFirstByte(content);
      request.http().contentType("application/octet-stream");
      OutputStream output = request.openBinaryResponse();
      output.write(firstByte);
      content.transferTo(output);
    }
  }

  /** The first read asks the node that has the content. */
  private static byte[] readFirstByte(InputStream content) {
    try {
      return content.readNBytes(1);
    } catch (IOException e) {
      throw new RefusedException(
          e instanceof NoSuchFileException ? Code.NOT_FOUND : Code.UNAVAILABLE,
          String.valueOf(e.getMessage()));
    }
  }

  private static int readShardId(RequestContext request) {
    Integer shardId = Ints.tryParse(request.pathParam("shard"));
    if (shardId == null) {
      throw HttpError.invalid("shard must be an integer");
    }
    return shardId;
  }

  private static long readRequiredLong(RequestContext request, String name) {
    return Parameters.readLong(request, name)
        .filter(value -> value >= 0)
        .orElseThrow(() -> HttpError.invalid(name + " is required, and must not be negative"));
  }
}
