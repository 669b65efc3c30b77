package dev.legate.federation.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.link.AdaptiveWindow;
import dev.legate.federation.link.ByteBudget;
import dev.legate.federation.proto.DeliveryResult;
import dev.legate.federation.proto.MissingContent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ReplicatorTest {
  private static final String PEER = MemorySite.REPLICA;
  private static final int CHUNK_BYTES = 100_000;
  private static final long MIN_WINDOW_BYTES = 4L * CHUNK_BYTES;

  @Property(tries = 200)
  void deliversEveryRecordAfterItsFilesDespiteLossAndReordering(@ForAll long seed) {
    Random random = new Random(seed);
    Link link = new Link();
    for (int step = 0; step < 300; step++) {
      if (random.nextInt(10) == 0) {
        link.addFile(
            1 + random.nextInt(3),
            random.nextInt(4) * random.nextLong(900_000),
            random.nextBoolean());
      }
      if (random.nextInt(10) == 0) {
        link.site.addPack(1 + random.nextInt(3), createPack(step, random.nextLong(900_000)), 0);
      }
      link.poll(random.nextInt(200));
      Collections.shuffle(link.inFlight, random);
      for (int count = random.nextInt(4); count > 0 && !link.inFlight.isEmpty(); count--) {
        Request request = link.inFlight.removeLast();
        Reply reply = link.answer(request.effect());
        request
            .completion()
            .accept(random.nextInt(8) == 0 ? new Reply.Failed("timed out", false) : reply);
      }
    }

    link.runRoundTrips(2000, _ -> true);

    assertThat(link.listPendingProjects()).isEmpty();
    assertThat(link.replicator.getNextPollMillis()).isEqualTo(Long.MAX_VALUE);
  }

  @Example
  void backlogFollowsTheWindowAndYieldsToLiveFiles() {
    Link link = new Link(MIN_WINDOW_BYTES);
    link.addFile(1, 50_000_000, /* live= */ false);
    link.runRoundTrips(20, _ -> true);
    assertThat(link.receivedBytes).isBetween(8_000_000L, 12_000_000L);

    link.addFile(2, 20_000_000, /* live= */ true);
    link.addFile(3, 200_000, /* live= */ false);
    link.runRoundTrips(60, _ -> true);
    assertThat(link.listPendingProjects()).containsExactly(1L);
  }

  @Example
  void deliveriesEncloseSmallPacksWithinTheWindowAndNoOversizedOne() {
    Link link = new Link(MIN_WINDOW_BYTES);
    IntStream.range(0, 40).forEach(index -> link.site.addPack(1, createPack(index, 60_000), 0));
    link.site.addPack(1, createPack(40, 5_000_000), 0);
    Set<StoredFile> chunkedPacks = new HashSet<>();

    link.runRoundTrips(
        200,
        effect -> {
          if (effect instanceof Effect.SendChunk chunk && chunk.length() > 0) {
            chunkedPacks.add(chunk.file());
          }
          assertThat(link.inFlight.stream().mapToLong(Request::costBytes).sum())
              .isLessThan(4 * MIN_WINDOW_BYTES);
          return true;
        });

    assertThat(link.listPendingProjects()).isEmpty();
    assertThat(chunkedPacks).containsExactly(createPack(40, 5_000_000));
    assertThat(link.receivedBytes).isGreaterThan(40 * 60_000 + 5_000_000);
  }

  @Example
  void storedPacksLeaveTheWindowBeforeTheirRecordsCommit() {
    Link link = new Link(MIN_WINDOW_BYTES);
    IntStream.range(0, 100).forEach(index -> link.site.addPack(1, createPack(index, 60_000), 0));
    for (int round = 0; round < 5; round++) {
      link.poll(200);
      link.inFlight.removeIf(request -> {
        if (request.effect() instanceof Effect.Deliver) {
          return false;
        }
        request.completion().accept(link.answer(request.effect()));
        return true;
      });
    }
    List<Request> deliveries = List.copyOf(link.inFlight);
    link.poll(0);
    assertThat(link.inFlight).isEqualTo(deliveries);

    deliveries.forEach(request -> request.progress().accept(60_000));
    link.poll(0);

    assertThat(link.inFlight).hasSizeGreaterThan(deliveries.size());
    link.runRoundTrips(200, _ -> true);
    assertThat(link.listPendingProjects()).isEmpty();
    assertThat(link.budget.getUsedBytes()).isZero();
  }

  @Example
  void sendsAPackThatManyBatchesShareOnce() {
    Link link = new Link(MIN_WINDOW_BYTES);
    List<Long> sentOffsets = new ArrayList<>();

    // The stream ends after each round.
    for (int round = 0; round < 2; round++) {
      IntStream.range(0, 50)
          .forEach(_ -> link.site.addPack(1, createPack(0, 2_000_000), 1_980_000));
      link.runRoundTrips(
          100,
          effect ->
              !(effect instanceof Effect.SendChunk chunk && chunk.length() > 0)
                  || sentOffsets.add(chunk.offset()));
    }

    assertThat(link.listPendingProjects()).isEmpty();
    assertThat(sentOffsets).isNotEmpty().doesNotHaveDuplicates();
  }

  private static StoredFile createPack(int index, long size) {
    return StoredFile.newBuilder().setSha256("pack" + index).setSize(size).build();
  }

  @Example
  void reportsABacklogThatGrowsUntilItHasHalved() {
    Link link = new Link(MIN_WINDOW_BYTES);
    List<Boolean> flags = new ArrayList<>();
    Predicate<Effect> recordFlag =
        effect ->
            !(effect instanceof Effect.Deliver deliver)
                || flags.add(deliver.header().getFallingBehind());
    IntStream.range(0, 100).forEach(_ -> link.addFile(1, 1_000_000, /* live= */ false));

    for (int round = 0; round < 200; round++) {
      link.addFile(1, 1_000_000, /* live= */ true);
      link.runRoundTrips(1, recordFlag);
    }
    assertThat(flags).startsWith(false).endsWith(true);

    link.runRoundTrips(2000, recordFlag);
    assertThat(link.listPendingProjects()).isEmpty();
    assertThat(flags).endsWith(false);
  }

  @Example
  void boundsTheRecordsThatAllStreamsRetain() {
    Link link = new Link();
    for (int index = 0; index < 20; index++) {
      link.site.addLargeRecord(1 + index % 10, 4 << 20);
    }
    link.addFile(11, 0, /* live= */ false);
    Set<Long> retainingProjects = new HashSet<>();
    Predicate<Effect> checkRetention =
        effect -> {
          if (effect instanceof Effect.SendPart part) {
            retainingProjects.add(part.projectId());
          } else if (effect instanceof Effect.Deliver deliver) {
            retainingProjects.remove(deliver.projectId());
          }
          assertThat(retainingProjects).as("retained records").hasSizeLessThanOrEqualTo(4);
          return true;
        };

    link.runRoundTrips(10, checkRetention);
    assertThat(link.listPendingProjects()).isNotEmpty().doesNotContain(11L);
    link.runRoundTrips(1, _ -> false);
    link.replicator.recordDisconnection();
    retainingProjects.clear();
    link.runRoundTrips(1000, checkRetention);

    assertThat(link.listPendingProjects()).isEmpty();
  }

  @Example
  void largeRecordDelaysNoOrdinaryBatchOfAnotherProject() {
    Link link = new Link(MIN_WINDOW_BYTES);
    link.site.addLargeRecord(1, 17 << 20);
    link.runRoundTrips(2, _ -> true);

    link.site.addLargeRecord(2, 300_000);
    link.runRoundTrips(15, _ -> true);

    assertThat(link.listPendingProjects()).containsExactly(1L);
  }

  @Example
  void repeatsSnapshotThatAnotherSenderAbandoned() {
    Link link = new Link();
    link.addFile(1, 0, /* live= */ true);
    link.snapshotIncomplete = true;

    link.runRoundTrips(40, _ -> true);

    assertThat(link.snapshotIncomplete).isFalse();
    assertThat(link.listPendingProjects()).isEmpty();
  }

  @Example
  void sendsAClosureWhileTheDeliveriesThatNeedItFillTheWindow() {
    Link link = new Link();
    for (int index = 0; index < 1000; index++) {
      link.addFile(1, 0, /* live= */ false);
    }
    link.runRoundTrips(3, _ -> true);
    List<Request> deliveries = new ArrayList<>();
    for (int round = 0; round < 20; round++) {
      link.poll(200);
      for (Request request : link.inFlight) {
        if (request.effect() instanceof Effect.Deliver) {
          deliveries.add(request);
        } else {
          request.completion().accept(link.answer(request.effect()));
        }
      }
      link.inFlight.clear();
    }
    DeliveryResult missing =
        DeliveryResult.newBuilder()
            .setApplied(((Effect.Deliver) deliveries.getFirst().effect()).batch().after())
            .setMissing(MissingContent.getDefaultInstance())
            .build();

    // A late reply shrinks the window by the room that it makes.
    deliveries.getFirst().completion().accept(new Reply.Delivered(missing));
    link.runRoundTrips(40, _ -> true);

    assertThat(link.listPendingProjects()).isEmpty();
  }

  @Example
  void startsNoSecondSnapshotWhileOneOutlastsACut() {
    Link link = new Link();
    link.addFile(1, 0, /* live= */ true);
    link.snapshotIncomplete = true;
    List<Request> snapshots = new ArrayList<>();
    for (int round = 1; round <= 60; round++) {
      link.poll(200);
      for (Request request : link.inFlight) {
        if (request.effect() instanceof Effect.SendSnapshot) {
          snapshots.add(request);
        } else {
          request.completion().accept(link.answer(request.effect()));
        }
      }
      link.inFlight.clear();
      if (round % 20 == 0) {
        link.replicator.recordDisconnection();
      }
    }
    assertThat(snapshots).hasSize(1);

    snapshots.getFirst().completion().accept(new Reply.Failed("the link is down", false));
    link.runRoundTrips(40, _ -> true);

    assertThat(link.listPendingProjects()).isEmpty();
  }

  @Example
  void failingProjectDelaysNoOther() {
    Link link = new Link();
    link.addFile(1, 5_000_000, /* live= */ false);
    link.addFile(2, 1_000_000, /* live= */ false);

    link.runRoundTrips(
        40, effect -> !(effect instanceof Effect.SendChunk chunk && chunk.projectId() == 1));

    assertThat(link.listPendingProjects()).containsExactly(1L);
  }

  @Example
  void fileResumesAtOffsetThatPeerReports() {
    Link link = new Link();
    link.storedBytes.put(link.addFile(1, 10_000_000, /* live= */ true), 9_000_000L);

    link.runRoundTrips(20, _ -> true);

    assertThat(link.listPendingProjects()).isEmpty();
    assertThat(link.receivedBytes).isLessThan(2_000_000);
  }

  @Example
  void interruptedRecordRepeatsOnlyOneStoredPart() {
    Link link = createLinkWithLargeWindow();
    link.site.addLargeRecord(1, 4 << 20);
    link.storedPartCount = 40;
    List<Integer> sentIndexes = new ArrayList<>();

    link.runRoundTrips(
        20,
        effect -> {
          if (effect instanceof Effect.SendPart part) {
            sentIndexes.add(part.part().getIndex());
          }
          return true;
        });

    assertThat(link.listPendingProjects()).isEmpty();
    assertThat(sentIndexes).containsExactly(0, 40, 41);
  }

  @Example
  void interruptedFileRepeatsOnlyOneStoredChunk() {
    Link link = createLinkWithLargeWindow();
    link.storedBytes.put(link.addFile(1, 5_000_000, /* live= */ false), 4_900_000L);
    List<Long> sentOffsets = new ArrayList<>();

    link.runRoundTrips(
        20,
        effect -> {
          if (effect instanceof Effect.SendChunk chunk) {
            sentOffsets.add(chunk.offset());
          }
          return true;
        });

    assertThat(link.listPendingProjects()).isEmpty();
    assertThat(sentOffsets).containsExactly(0L, 4_900_000L);
  }

  private static Link createLinkWithLargeWindow() {
    Link link = new Link();
    link.addFile(2, 10_000_000, /* live= */ true);
    link.runRoundTrips(5, _ -> true);
    return link;
  }

  @Example
  void projectThatUserWaitsForGetsHalfOfTheWindow() {
    Link link = new Link(MIN_WINDOW_BYTES);
    for (int projectId = 1; projectId <= 10; projectId++) {
      link.addFile(projectId, 2_000_000, /* live= */ false);
    }
    link.replicator.expedite(10, Long.MAX_VALUE);
    link.runRoundTrips(15, _ -> true);

    assertThat(link.listPendingProjects()).hasSize(9).doesNotContain(10L);
  }

  /** A primary's state machine and replicator, and a peer that keeps only positions and sizes. */
  private static final class Link implements Replicator.Environment {
    final MemorySite site = new MemorySite(MemorySite.PRIMARY);
    final ByteBudget budget;
    final Replicator replicator;
    final List<Request> inFlight = new ArrayList<>();
    final Map<StoredFile, Long> storedBytes = new HashMap<>();
    final Map<Long, VersionVector> positions = new HashMap<>();
    long nowMillis;
    long receivedBytes;
    int storedPartCount;
    boolean snapshotIncomplete;

    Link() {
      this(/* maxWindowBytes= */ 48 << 20);
    }

    Link(long maxWindowBytes) {
      budget = new ByteBudget(maxWindowBytes);
      replicator =
          new Replicator(
              new Replicator.Settings(PEER, CHUNK_BYTES, Duration.ofMillis(250)),
              this,
              new AdaptiveWindow(MIN_WINDOW_BYTES, List.of(budget)),
              new StreamProgress(Duration.ofMinutes(1)));
    }

    @CanIgnoreReturnValue
    StoredFile addFile(long projectId, long size, boolean live) {
      long position = readLog(projectId).state().getPosition() + 1;
      StoredFile file = site.addFile(projectId, size);
      if (live) {
        replicator.recordAppend(projectId, position);
      }
      return file;
    }

    void poll(long elapsedMillis) {
      nowMillis += elapsedMillis;
      replicator.setTime(nowMillis);
      listPendingProjects().forEach(replicator::addOutbox);
      inFlight.addAll(replicator.poll());
    }

    void runRoundTrips(int count, Predicate<Effect> succeeds) {
      for (int index = 0; index < count; index++) {
        poll(200);
        inFlight.forEach(request ->
            request
                .completion()
                .accept(
                    succeeds.test(request.effect())
                        ? answer(request.effect())
                        : new Reply.Failed("disk full", false)));
        inFlight.clear();
      }
    }

    List<Long> listPendingProjects() {
      return site.listPendingProjects();
    }

    Reply answer(Effect effect) {
      return switch (effect) {
        case Effect.SendChunk chunk -> storeChunk(chunk);
        case Effect.SendPart part ->
            new Reply.Stored(Math.max(storedPartCount, part.part().getIndex() + 1));
        case Effect.Deliver deliver -> applyDelivery(deliver);
        case Effect.StoreAcknowledgements acknowledgements -> {
          assertThat(acknowledgements.positions().values()).noneMatch(Acknowledge::getRewind);
          acknowledgements
              .positions()
              .forEach((projectId, acknowledge) ->
                  site.commit(
                      projectId,
                      Command.newBuilder().setAcknowledge(acknowledge.toBuilder().setPeer(PEER))));
          yield new Reply.Done();
        }
        case Effect.SendSnapshot(long projectId) -> {
          snapshotIncomplete = false;
          positions.put(projectId, readLog(projectId).getApplied());
          yield new Reply.Delivered(
              DeliveryResult.newBuilder().setApplied(positions.get(projectId)).build());
        }
        case Effect.BuildClosure build -> new Reply.Built(build.payload());
      };
    }

    @Override
    public void readLog(long projectId, Consumer<LogView> reader) {
      reader.accept(readLog(projectId));
    }

    private LogView readLog(long projectId) {
      return site.readLog(projectId);
    }

    @Override
    public boolean isReachedThroughPeer(String site) {
      return site.equals(PEER);
    }

    @Override
    public boolean isPeerPrimary() {
      return false;
    }

    @Override
    public void countBytes(long costBytes) {
      receivedBytes += costBytes;
    }

    private Reply storeChunk(Effect.SendChunk chunk) {
      return chunk.offset() > storedBytes.getOrDefault(chunk.file(), 0L)
          ? new Reply.Failed("an earlier chunk did not arrive", false)
          : new Reply.Stored(
              storedBytes.merge(chunk.file(), chunk.offset() + chunk.length(), Math::max));
    }

    private Reply applyDelivery(Effect.Deliver deliver) {
      deliver.enclosedPacks().forEach(pack -> storedBytes.put(pack, pack.getSize()));
      List<StoredFile> missingFiles =
          deliver.batch().records().stream()
              .flatMap(
                  logged -> readLog(deliver.projectId()).getPayload(logged).getFilesList().stream())
              .filter(file -> storedBytes.getOrDefault(file, -1L) < file.getSize())
              .toList();
      assertThat(missingFiles).isSubsetOf(deliver.header().getFilesInFlightList());
      VersionVector applied =
          positions.getOrDefault(deliver.projectId(), VersionVector.getDefaultInstance());
      DeliveryResult.Builder result =
          DeliveryResult.newBuilder().setSnapshotIncomplete(snapshotIncomplete);
      if (!snapshotIncomplete
          && missingFiles.isEmpty()
          && VersionVectors.covers(applied, deliver.batch().after())) {
        result.setApplied(
            positions.merge(
                deliver.projectId(), deliver.batch().computeEnd(), VersionVectors::merge));
      } else {
        result.setApplied(applied).getRefusalBuilder().setCode(Code.STREAM_GAP);
      }
      return new Reply.Delivered(result.build());
    }
  }
}
