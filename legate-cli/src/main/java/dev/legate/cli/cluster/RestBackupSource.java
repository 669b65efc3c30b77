package dev.legate.cli.cluster;

import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cluster.backup.BackupSource;
import dev.legate.cluster.backup.KnownChunks;
import dev.legate.server.http.Json;
import dev.legate.storage.FileStore;
import dev.legate.storage.proto.SnapshotFrame;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;

/** Reads a site through its REST API. */
public record RestBackupSource(RestClient client) implements BackupSource {
  private static final String BACKUPS = "/api/legate/v1/backups";

  @Override
  public Plan planBackup() throws IOException {
    try (InputStream plan =
        client.openStream(
            client.newRequest(BACKUPS).POST(HttpRequest.BodyPublishers.noBody()).build())) {
      return Json.MAPPER.readValue(plan, Plan.class);
    }
  }

  @Override
  public InputStream openState(int shardId, String node, KnownChunks known) throws IOException {
    return openStream(
        newRequest(shardId, node, "state")
            .header("Content-Type", "application/octet-stream")
            .POST(HttpRequest.BodyPublishers.ofByteArray(known.hashes().toByteArray())));
  }

  @Override
  public InputStream openFile(int shardId, String node, SnapshotFrame.File file)
      throws IOException {
    return openStream(
        newRequest(
            shardId,
            node,
            "files/%s?project=%s&kind=%s&size=%s"
                .formatted(
                    file.getSha256(),
                    file.getProjectId(),
                    FileStore.toStoredFile(file).getKind(),
                    file.getSize())));
  }

  private HttpRequest.Builder newRequest(int shardId, String node, String resource) {
    return client.newRequest(
        "%s/shards/%s/nodes/%s/%s".formatted(BACKUPS, shardId, RestClient.encode(node), resource));
  }

  private InputStream openStream(HttpRequest.Builder request) throws IOException {
    try {
      return client.openStream(request.build());
    } catch (CommandException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
