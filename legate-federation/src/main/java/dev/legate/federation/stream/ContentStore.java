package dev.legate.federation.stream;

import dev.legate.cluster.SiteLog;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.BlobPacker;
import dev.legate.storage.ProjectObjects;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Makes the bulk bytes of deliveries durable in their shard, before any log entry names them. */
final class ContentStore {
  private final SiteLog log;
  private final FileReceiver files;

  ContentStore(SiteLog log, FileReceiver files) {
    this.log = log;
    this.files = files;
  }

  List<ObjectPayload> storeContent(ReceiverEffect.StoreContent store) {
    long projectId = store.projectId();
    store.filesInFlight().forEach(file -> files.awaitFile(projectId, file));
    ProjectObjects objects = log.getObjects(projectId);
    try {
      List<ObjectPayload> payloads =
          store.backlog() ? BlobPacker.packBlobs(objects, store.payloads()) : store.payloads();
      ObjectPayload.Builder present = ObjectPayload.newBuilder();
      for (StoredFile file :
          payloads.stream()
              .flatMap(payload -> payload.getFilesList().stream())
              .distinct()
              .toList()) {
        if (objects.files().has(file)) {
          present.addFiles(file);
        }
      }
      log.replicateFiles(projectId, present.build());
      return payloads;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
