package dev.legate.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.Outcome;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.PruneObjects;
import dev.legate.core.proto.Push;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.TrimLog;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.AdmissionConfig;
import dev.legate.storage.fetch.FetchPlanner;
import dev.legate.storage.fetch.ObjectFilter;
import dev.legate.storage.io.Disk;
import dev.legate.storage.pack.OutgoingPack;
import dev.legate.storage.pack.TieredObjectReader;
import dev.legate.storage.proto.ObjectManifest;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/** One store with one project and one peer, driven through the real state machine. */
final class TestNode implements AutoCloseable {
  static final long PROJECT_ID = 7;
  static final String PEER = "bangalore";
  private static final String SITE = "frankfurt";
  private static final int SHARD_ID = 1;

  final Path directory;
  final Admission admission = new Admission(AdmissionConfig.defaults(), new SimpleMeterRegistry());
  final NodeStore store;
  final ShardStore shard;
  final ProjectObjects objects;
  private final ShardStateMachine stateMachine = new ShardStateMachine(SITE, SHARD_ID);

  /** Opens a store that does not repack because of its object count. */
  TestNode(Path directory) throws IOException {
    this(directory, createConfig(1L << 30, 0, Integer.MAX_VALUE));
  }

  TestNode(Path directory, StorageConfig config) throws IOException {
    this.directory = directory;
    store =
        NodeStore.open(
            directory, config, admission, Scheduler.withSystemClock(), new SimpleMeterRegistry());
    shard = store.openShard(SHARD_ID);
    objects = shard.objects(PROJECT_ID);
    if (!getView().exists()) {
      execute(
          Command.newBuilder().setJoinSites(JoinSites.newBuilder().addSites(SITE).addSites(PEER)));
    }
  }

  static StorageConfig createConfig(
      long maxPackBytes, long minimumFreeBytes, int repackObjectCount) {
    return new StorageConfig(
        16 << 20,
        1 << 20,
        maxPackBytes,
        minimumFreeBytes,
        repackObjectCount,
        1L << 40,
        2,
        1,
        Duration.ofDays(1),
        Duration.ofDays(1));
  }

  ProjectView getView() {
    return new ProjectView(shard.reader(), SITE, PROJECT_ID);
  }

  ObjectManifest getManifest() {
    return objects.getSource().tables().getManifest();
  }

  synchronized void execute(Command.Builder builder) {
    Command command =
        builder
            .setProjectId(PROJECT_ID)
            .setTimeMillis(1)
            .setActor(Actor.newBuilder().setUserId(1).setLogin("ada").setAdmin(true))
            .build();
    var buffer = new WriteBuffer(shard.reader());
    Outcome outcome = stateMachine.apply(buffer, command);
    shard.commit(
        buffer,
        outcome.storesObjects() ? List.of(command) : List.of(),
        new LogPosition(1, shard.getAppliedPosition().index() + 1));
    RefusedException.requireAccepted(outcome.result());
  }

  ObjectPayload ingest(byte[] pack, ObjectId... tips) throws IOException {
    try (Quarantine quarantine = objects.ingest(new ByteArrayInputStream(pack), List.of(tips))) {
      return quarantine.payload();
    }
  }

  /** Pushes {@code tip} as a thin pack against the branch's current value. */
  @CanIgnoreReturnValue
  ObjectPayload push(TestHistory history, String branch, ObjectId tip) throws IOException {
    String oldId = getView().refs().getObjectId("refs/heads/" + branch);
    ObjectPayload payload =
        ingest(
            history.createPack(
                tip, oldId.isEmpty() ? Set.of() : Set.of(ObjectId.fromString(oldId))),
            tip);
    updateBranch(branch, tip.name(), payload);
    return payload;
  }

  void updateBranch(String branch, String newId, ObjectPayload payload) {
    updateRef("refs/heads/" + branch, newId, payload);
  }

  void updateRef(String name, String newId, ObjectPayload payload) {
    execute(
        Command.newBuilder()
            .setObjects(payload)
            .setPush(
                Push.newBuilder()
                    .addUpdates(
                        RefUpdate.newBuilder()
                            .setName(name)
                            .setOldId(getView().refs().getObjectId(name))
                            .setNewId(newId)
                            .setFastForward(true))));
  }

  void deleteBranch(String branch) {
    updateBranch(branch, "", ObjectPayload.getDefaultInstance());
  }

  void acknowledgeAll() {
    execute(
        Command.newBuilder()
            .setAcknowledge(
                Acknowledge.newBuilder().setPeer(PEER).setApplied(getView().log().getApplied())));
  }

  void trimLog() {
    acknowledgeAll();
    while (getView().log().state().getTrimmedPosition() < getView().log().state().getPosition()) {
      execute(
          Command.newBuilder()
              .setTrimLog(
                  TrimLog.newBuilder()
                      .setPayloadsBeforeMillis(Integer.MAX_VALUE)
                      .setRecordsBeforeMillis(Integer.MAX_VALUE)));
    }
  }

  void prune(PruneObjects plan) {
    execute(Command.newBuilder().setPruneObjects(plan));
  }

  /** Deletes the orphans as a node does whose shard has a majority. */
  void deleteOrphans(Instant cutoff) throws IOException {
    FileCleanup.deleteOrphans(objects, cutoff);
    for (int round = 0; round < OrphanFiles.REQUIRED_ROUND_COUNT; round++) {
      shard.getOrphanFiles().runRound(() -> true);
    }
  }

  void repackFully() throws IOException {
    store.getMaintenance().getRepacker().repackFully(objects);
  }

  void repackIncrementally() throws IOException {
    store.getMaintenance().getRepacker().repackIncrementally(objects, List.of());
  }

  boolean has(ObjectId id) throws IOException {
    try (ObjectReader reader = objects.newReader()) {
      return reader.has(id);
    }
  }

  byte[] fetch(ObjectId tip) throws IOException {
    return fetch(tip, List.of(), /* isThin= */ false, /* allowsOffsetDeltas= */ true);
  }

  byte[] fetch(ObjectId tip, List<ObjectId> haves, boolean isThin, boolean allowsOffsetDeltas)
      throws IOException {
    var output = new ByteArrayOutputStream();
    try (TieredObjectReader reader = objects.newReader()) {
      var planner = new FetchPlanner(reader, List.of(tip), haves, List.of());
      Optional<OutgoingPack> smallPack = planner.planSmallPack(ObjectFilter.NONE, isThin);
      OutgoingPack pack =
          smallPack.isPresent() ? smallPack.get() : planner.planPack(ObjectFilter.NONE, isThin);
      pack.writeTo(output, allowsOffsetDeltas);
    }
    return output.toByteArray();
  }

  /** Fails unless JGit, given a clone's pack, finds every object that {@code tip} reaches. */
  void verifyClone(ObjectId tip) throws IOException {
    try (var clone = new TestHistory()) {
      clone.receive(fetch(tip));
      clone.verifyComplete(tip);
    }
  }

  /** Lists the packs, LFS objects and temporary files. */
  List<Path> listFiles() throws IOException {
    List<Path> files = new ArrayList<>(Disk.listDirectory(directory.resolve("tmp")));
    files.addAll(Disk.listDirectory(objects.getSource().directory()));
    return files;
  }

  @Override
  public void close() {
    store.close();
  }
}
