package dev.legate.cli.cluster;

import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cluster.backup.BackupSource;
import dev.legate.server.http.Json;
import dev.legate.storage.FileStore;
import dev.legate.storage.proto.SnapshotFrame;
import java.io.IOException;
import java.io.InputStream;

/** Reads a site through its REST API. */
record RestBackupSource(RestClient client) implements BackupSource {
  private static final String BACKUPS = "/api/legate/v1/backups";

  @Override
  public Plan planBackup() throws IOException {
    return Json.MAPPER.treeToValue(client.post(BACKUPS, null), Plan.class);
  }

  @Override
  public InputStream openState(int shardId, String node) throws IOException {
    return openStream(shardId, node, "state");
  }

  @Override
  public InputStream openFile(int shardId, String node, SnapshotFrame.File file)
      throws IOException {
    return openStream(
        shardId,
        node,
        "files/%s?project=%s&kind=%s&size=%s"
            .formatted(
                file.getSha256(),
                file.getProjectId(),
                FileStore.toStoredFile(file).getKind(),
                file.getSize()));
  }

  private InputStream openStream(int shardId, String node, String resource) throws IOException {
    String path =
        "%s/shards/%s/nodes/%s/%s".formatted(BACKUPS, shardId, RestClient.encode(node), resource);
    try {
      return client.openStream(client.newRequest(path).build());
    } catch (CommandException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
