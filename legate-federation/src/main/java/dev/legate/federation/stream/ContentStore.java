package dev.legate.federation.stream;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import dev.legate.cluster.SiteLog;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.BlobPacker;
import dev.legate.storage.ProjectObjects;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Makes the bulk bytes of deliveries durable in their shard, before any log entry names them. */
final class ContentStore {
  private final SiteLog log;
  private final ChunkCopier files;

  ContentStore(SiteLog log, ChunkCopier files) {
    this.log = log;
    this.files = files;
  }

  List<ObjectPayload> storeContent(ReceiverEffect.StoreContent store) {
    long projectId = store.projectId();

    ProjectObjects objects = log.getObjects(projectId);
    try {
      Set<StoredFile> absent = new HashSet<>();
      for (StoredFile file : listFiles(store.payloads())) {
        if (store.filesInFlight().contains(file) || objects.files().has(file)) {
          // A node that is asked for the file before its last chunk would fetch all of it again.
          files.awaitFile(projectId, file);
        } else {
          absent.add(file);
        }
      }
      List<ObjectPayload> payloads =
          store.backlog() ? BlobPacker.packBlobs(objects, store.payloads()) : store.payloads();
      log.replicateFiles(
          projectId,
          ObjectPayload.newBuilder()
              .addAllFiles(Sets.difference(listFiles(payloads), absent))
              .build());
      return payloads;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Set<StoredFile> listFiles(List<ObjectPayload> payloads) {
    return ImmutableSet.copyOf(
        Iterables.concat(Lists.transform(payloads, ObjectPayload::getFilesList)));
  }
}
