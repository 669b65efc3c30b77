package dev.legate.cluster.shard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import dev.legate.cluster.backup.KnownChunks;
import dev.legate.cluster.backup.StateChunks;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.DownloadRequest;
import dev.legate.cluster.proto.HoldRequest;
import dev.legate.cluster.proto.ObjectLookup;
import dev.legate.cluster.proto.PackOfferRequest;
import dev.legate.cluster.proto.PackOfferResponse;
import dev.legate.cluster.proto.ReadLogRequest;
import dev.legate.cluster.proto.ReadLogResponse;
import dev.legate.cluster.proto.UploadPart;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcServer;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.StoredFile;
import dev.legate.storage.FileStore;
import dev.legate.storage.LogPosition;
import dev.legate.storage.ProjectObjects;
import dev.legate.storage.ShardSnapshot;
import dev.legate.storage.io.Spool;
import dev.legate.storage.pack.RawIds;
import dev.legate.storage.proto.SnapshotFrame;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.eclipse.jgit.lib.ObjectId;

/** Serves this node's files, snapshots and committed entries to the other nodes of its site. */
public final class TransferService {
  /** Takes one request and answers with the content in chunks. */
  static final RpcMethod<DownloadRequest, BytesValue> DOWNLOAD =
      RpcMethod.streaming(
          "legate.Cluster/Download",
          DownloadRequest.getDefaultInstance(),
          BytesValue.getDefaultInstance());

  /** Makes the callee fetch a file. It sends keepalives, and completes once the file is durable. */
  static final RpcMethod<DownloadRequest, Empty> PULL_FILE =
      RpcMethod.streaming(
          "legate.Cluster/PullFile",
          DownloadRequest.getDefaultInstance(),
          Empty.getDefaultInstance());

  /** Takes the parts of one file from an {@link UploadCopier}, and completes once it is durable. */
  static final RpcMethod<UploadPart, Empty> COPY_UPLOAD =
      RpcMethod.streaming(
          "legate.Cluster/CopyUpload", UploadPart.getDefaultInstance(), Empty.getDefaultInstance());

  static final RpcMethod<ReadLogRequest, ReadLogResponse> READ_LOG =
      RpcMethod.unary(
          "legate.Cluster/ReadLog",
          ReadLogRequest.getDefaultInstance(),
          ReadLogResponse.getDefaultInstance());

  static final RpcMethod<HoldRequest, Empty> HOLD =
      RpcMethod.unary(
          "legate.Cluster/Hold", HoldRequest.getDefaultInstance(), Empty.getDefaultInstance());

  static final RpcMethod<ObjectLookup, BoolValue> LOOK_UP_OBJECTS =
      RpcMethod.unary(
          "legate.Cluster/LookUpObjects",
          ObjectLookup.getDefaultInstance(),
          BoolValue.getDefaultInstance());

  static final RpcMethod<PackOfferRequest, PackOfferResponse> OFFER_PACKS =
      RpcMethod.unary(
          "legate.Cluster/OfferPacks",
          PackOfferRequest.getDefaultInstance(),
          PackOfferResponse.getDefaultInstance());

  /** A peer that sends nothing for this long is paused or cut off. */
  static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(5);

  /** A transfer may stall this long while either side works on its disk. */
  static final Duration DISK_WORK_TIMEOUT = Duration.ofMinutes(1);

  static final Duration LONG_POLL_TIME = Duration.ofMillis(250);

  /** A push waits for its file, so files do not share a connection with snapshots. */
  static final String FILE_CHANNEL = "files";

  static final int CHUNK_BYTES = 256 << 10;

  private final ShardRegistry shards;

  public TransferService(ShardRegistry shards) {
    this.shards = shards;
  }

  public void register(RpcServer server) {
    server.registerStream(DOWNLOAD, (_, stream) -> serveDownload(stream));
    server.registerStream(PULL_FILE, this::pullFile);
    server.registerStream(COPY_UPLOAD, (_, stream) -> receiveUpload(stream));
    server.register(READ_LOG, (_, request) -> readLog(request));
    server.register(HOLD, this::putHold);
    server.register(LOOK_UP_OBJECTS, (_, request) -> lookUpObjects(request));
    server.register(OFFER_PACKS, (_, request) -> offerPacks(request));
  }

  private PackOfferResponse offerPacks(PackOfferRequest request) {
    ShardCopy copy = shards.get(request.getShardId()).getCopy();
    requireLineage(copy, request.getLineage());
    awaitApplied(copy, request.getMinimumIndex());
    ProjectObjects objects = copy.store().objects(request.getProjectId());
    return PackOfferResponse.newBuilder()
        .setOffer(objects.offerPacks(request.getMinimumObjectCount()))
        .setAppliedIndex(copy.store().getAppliedPosition().index())
        .build();
  }

  private BoolValue lookUpObjects(ObjectLookup request) throws IOException {
    ShardCopy copy = shards.get(request.getShardId()).getCopy();
    requireLineage(copy, request.getLineage());
    awaitApplied(copy, request.getMinimumIndex());
    Set<ObjectId> ids = Set.copyOf(Lists.transform(request.getObjectIdsList(), RawIds::decode));
    return BoolValue.of(copy.store().objects(request.getProjectId()).storesAnyObject(ids));
  }

  private Empty putHold(NodeIdentity caller, HoldRequest request) {
    ShardCopy copy = shards.get(request.getShardId()).getCopy();
    requireLineage(copy, request.getLineage());
    copy.holds().putHold(caller.node(), request.getIndex());
    return Empty.getDefaultInstance();
  }

  private void serveDownload(RpcStream<BytesValue, DownloadRequest> stream) throws IOException {
    DownloadRequest request = requireNonNull(stream.receive(SILENCE_TIMEOUT), "request");
    Shard shard = shards.get(request.getShardId());
    OutputStream output = new BufferedOutputStream(new ChunkOutputStream(stream), CHUNK_BYTES);
    // A copy that has applied nothing can still tell that it lacks a file, and a read copy has the
    // pack of a merge that it has computed.
    if (request.hasFile()) {
      writeFile(
          shard.getLocalCopy().store().objects(request.getProjectId()), request.getFile(), output);
      output.flush();
      return;
    }
    ShardCopy copy = shard.getCopy();
    requireLineage(copy, request.getLineage());
    awaitApplied(copy, request.getMinimumIndex());
    switch (request.getContentCase()) {
      case SNAPSHOT ->
          writeSnapshot(copy, receiveRemainder(request, stream).getReceivedFilesList(), output);
      case STATE -> {
        var known = new KnownChunks(receiveRemainder(request, stream).getKnownChunks());
        try (ShardSnapshot snapshot = copy.store().openSnapshot()) {
          StateChunks.split(snapshot, copy.downloads()::isLost, known, output);
        }
      }
      case ALL_OBJECTS -> copy.store().objects(request.getProjectId()).writeAllObjects(output);
      case FILE, CONTENT_NOT_SET ->
          throw new RefusedException(Refusal.Code.INVALID, "the request names no content");
    }
    output.flush();
  }

  private static void awaitApplied(ShardCopy copy, long minimumIndex) {
    if (!copy.applier()
        .waitUntil(applied -> applied.index() >= minimumIndex, Deadline.after(SILENCE_TIMEOUT))) {
      throw new RefusedException(
          Refusal.Code.UNAVAILABLE, "the source has not applied entry " + minimumIndex);
    }
  }

  private static void requireLineage(ShardCopy copy, long expectedLineage) {
    long lineage = copy.applier().getLineage();
    if (lineage == 0 || lineage != expectedLineage) {
      throw new RefusedException(
          Refusal.Code.UNAVAILABLE,
          lineage == 0
              ? "the node's copy is not open yet"
              : "a restore separated the node's copy: lineage=%d, expected=%d"
                  .formatted(lineage, expectedLineage));
    }
  }

  private static void writeFile(ProjectObjects objects, StoredFile file, OutputStream output)
      throws IOException {
    if (objects.files().isMissing(file)) {
      throw new RefusedException(Refusal.Code.NOT_FOUND, "no file " + file.getSha256());
    }
    try (InputStream input = objects.files().open(file, 0)) {
      input.transferTo(output);
    } catch (NoSuchFileException e) {
      throw new RefusedException(Refusal.Code.NOT_FOUND, "no file " + file.getSha256());
    }
  }

  /** Returns the whole request, whose long lists take several messages. */
  private static DownloadRequest receiveRemainder(
      DownloadRequest firstPart, RpcStream<BytesValue, DownloadRequest> stream) {
    DownloadRequest.Builder request = DownloadRequest.newBuilder();
    for (DownloadRequest part = firstPart; part != null; part = stream.receive(SILENCE_TIMEOUT)) {
      request.mergeFrom(part);
    }
    return request.build();
  }

  private static void writeSnapshot(
      ShardCopy copy, List<SnapshotFrame.File> receivedFiles, OutputStream output)
      throws IOException {
    try (ShardSnapshot snapshot = copy.store().openSnapshot()) {
      snapshot.writeTo(output, receivedFiles, copy.downloads()::isLost);
    }
  }

  private void pullFile(NodeIdentity caller, RpcStream<Empty, DownloadRequest> stream)
      throws InterruptedException {
    DownloadRequest request = requireNonNull(stream.receive(SILENCE_TIMEOUT), "request");
    ShardCopy copy = shards.get(request.getShardId()).getCopy();
    // A copy that waits for its first snapshot has no lineage, and keeps the file.
    if (copy.applier().getLineage() != 0 && request.getLineage() != 0) {
      requireLineage(copy, request.getLineage());
    }
    Future<?> download =
        copy.downloads()
            .startFileDownload(
                request.toBuilder().clearLineage().build(), Optional.of(caller.node()));
    while (true) {
      try {
        download.get(1, SECONDS);
        return;
      } catch (TimeoutException e) {
        stream.send(Empty.getDefaultInstance(), SILENCE_TIMEOUT);
      } catch (ExecutionException e) {
        throw new RefusedException(
            Refusal.Code.UNAVAILABLE, String.valueOf(Throwables.getRootCause(e).getMessage()));
      }
    }
  }

  private void receiveUpload(RpcStream<Empty, UploadPart> stream) throws IOException {
    UploadPart part = requireNonNull(stream.receive(SILENCE_TIMEOUT), "first part");
    ShardCopy copy = shards.get(part.getShardId()).getCopy();
    FileStore files = copy.store().objects(part.getProjectId()).files();
    try (Spool content = files.newSpool()) {
      while (!part.hasFile()) {
        content.append(part.getData().newInput(), part.getData().size());
        part = requireNonNull(stream.receive(DISK_WORK_TIMEOUT), "last part");
      }
      content.overwrite(0, part.getData().toByteArray());
      files.publishSpool(part.getFile(), content);
    }
  }

  private ReadLogResponse readLog(ReadLogRequest request) throws IOException {
    ShardCopy copy = shards.get(request.getShardId()).getCopy();
    requireLineage(copy, request.getLineage());
    copy.applier()
        .waitUntil(applied -> applied.index() > request.getIndex(), Deadline.after(LONG_POLL_TIME));
    Optional<List<CommittedEntry>> entries =
        copy.findGroup()
            .orElseThrow(
                () -> new RefusedException(Refusal.Code.UNAVAILABLE, "the source has no open log"))
            .readEntriesAfter(new LogPosition(request.getTerm(), request.getIndex()))
            // The reader lacks the rules by which an earlier release evaluated its entries.
            .filter(found ->
                found.stream()
                    .map(CommittedEntry::getContent)
                    .noneMatch(copy.applier()::hasEarlierFormat));
    return ReadLogResponse.newBuilder()
        .addAllEntries(entries.orElse(List.of()))
        .setSnapshotRequired(entries.isEmpty())
        .build();
  }

  private static final class ChunkOutputStream extends OutputStream {
    private final RpcStream<BytesValue, ?> stream;

    ChunkOutputStream(RpcStream<BytesValue, ?> stream) {
      this.stream = stream;
    }

    @Override
    public void write(int value) {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      for (int sent = 0; sent < length; sent += CHUNK_BYTES) {
        ByteString chunk =
            ByteString.copyFrom(bytes, offset + sent, Math.min(CHUNK_BYTES, length - sent));
        stream.send(BytesValue.of(chunk), DISK_WORK_TIMEOUT);
      }
    }
  }
}
