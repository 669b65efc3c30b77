package dev.legate.federation.stream;

import dev.legate.cluster.SiteCluster;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.ProjectObjects;
import dev.legate.storage.scheduler.BackgroundWork;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Makes the bulk bytes of deliveries durable in their shard, before any log entry names them. */
final class ContentStore {
  private final SiteCluster log;
  private final ChunkCopier files;

  ContentStore(SiteCluster log, ChunkCopier files) {
    this.log = log;
    this.files = files;
  }

  void storeContent(ReceiverEffect.StoreContent store) {
    long projectId = store.projectId();

    ProjectObjects objects = log.getObjects(projectId);
    try {
      ObjectPayload.Builder present = ObjectPayload.newBuilder();
      for (StoredFile file : store.files()) {
        if (store.filesInFlight().contains(file) || objects.files().has(file)) {
          // A node that is asked for the file before its last chunk would fetch all of it again.
          files.awaitFile(projectId, file);
          present.addFiles(file);
        }
      }
      // A node that has missed chunks of a file now fetches all of it.
      try (var _ = store.backlog() ? BackgroundWork.markThread() : null) {
        log.replicateFiles(projectId, present.build());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
