package dev.legate.federation.stream;

import com.google.common.collect.Lists;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.StoredFile;
import dev.legate.federation.link.Route;
import dev.legate.federation.proto.DeliveredRecord;
import dev.legate.federation.proto.Delivery;
import dev.legate.federation.proto.FileChunk;
import dev.legate.federation.proto.FileProgress;
import dev.legate.storage.BlobPacker;
import dev.legate.storage.ProjectObjects;
import dev.legate.storage.pack.MemoryPack;
import dev.legate.storage.scheduler.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * A delivery of backlog whose blobs have moved to one pack, with the packs that travel beside it.
 * The receiver stores them like any other file, so their bytes pass neither its log nor its
 * database.
 *
 * @param storedPacks the enclosed packs that were not merged into {@code blobPack}
 */
record PackedDelivery(
    Delivery message,
    ProjectObjects objects,
    Optional<MemoryPack> blobPack,
    List<StoredFile> storedPacks) {
  /** The default heap allocates arrays of 512 KiB or more as humongous objects. */
  private static final int CHUNK_BYTES = 480 << 10;

  static PackedDelivery pack(
      ProjectObjects objects, Delivery delivery, Set<StoredFile> enclosedPacks) {
    BlobPacker.Result packed;
    try {
      packed =
          BlobPacker.packBlobs(
              objects,
              Lists.transform(delivery.getRecordsList(), DeliveredRecord::getObjects),
              enclosedPacks);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Delivery.Builder message = delivery.toBuilder();
    for (int index = 0; index < message.getRecordsCount(); index++) {
      message.getRecordsBuilder(index).setObjects(packed.payloads().get(index));
    }
    List<StoredFile> storedPacks =
        packed.payloads().stream()
            .map(ObjectPayload::getFilesList)
            .flatMap(List::stream)
            .filter(enclosedPacks::contains)
            .distinct()
            .toList();
    message.addAllFilesInFlight(storedPacks);
    packed.pack().ifPresent(pack -> message.addFilesInFlight(pack.file()));
    return new PackedDelivery(message.build(), objects, packed.pack(), storedPacks);
  }

  long countPackBytes() {
    return listPacks().stream().mapToLong(StoredFile::getSize).sum();
  }

  /**
   * Sends all chunks at once, because the delivery has already taken their share of the window.
   * Passes {@code listener} the size of each that the peer has stored.
   */
  CompletableFuture<Void> startChunks(Scheduler scheduler, Route route, LongConsumer listener) {
    List<CompletableFuture<Void>> chunks = new ArrayList<>();
    for (StoredFile file : listPacks()) {
      for (long offset = 0; offset < file.getSize(); offset += CHUNK_BYTES) {
        FileChunk.Builder header =
            FileChunk.newBuilder().setFile(file).setOffset(offset).setBacklog(true);
        int length = (int) Math.min(CHUNK_BYTES, file.getSize() - offset);
        chunks.add(
            scheduler.runAsync(() -> {
              var _ = sendChunk(route, header, length);
              listener.accept(length);
            }));
      }
    }
    return CompletableFuture.allOf(chunks.toArray(CompletableFuture<?>[]::new));
  }

  private FileProgress sendChunk(Route route, FileChunk.Builder header, int length) {
    if (storedPacks.contains(header.getFile())) {
      return FileTransfer.transferChunk(route, objects.files(), header, length);
    }
    int offset = (int) header.getOffset();
    header.setData(blobPack.orElseThrow().content().substring(offset, offset + length));
    return route.sendBulk(FileReceiver.SEND_CHUNK, header.build());
  }

  private List<StoredFile> listPacks() {
    return Stream.concat(blobPack.stream().map(MemoryPack::file), storedPacks.stream()).toList();
  }
}
