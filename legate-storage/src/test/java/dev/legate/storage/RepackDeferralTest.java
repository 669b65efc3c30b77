package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.storage.proto.ObjectManifest;
import dev.legate.storage.proto.PackInfo;
import java.util.Collections;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RepackDeferralTest {
  private static final long PACK_BYTES = 12 << 20;
  private static final long SECOND_NANOS = 1_000_000_000;

  private final RepackDeferral deferral = new RepackDeferral();

  @Test
  void defersReceivedPacksOnlyWhileMoreArriveAndUpToALimit() {
    LongStream.range(0, 100)
        .forEach(index -> deferral.recordPack(PACK_BYTES, index * SECOND_NANOS));

    assertThat(findPlan(createManifest(20), 100)).contains(new RepackPlan.None());
    assertThat(findPlan(createManifest(0), 100)).isEmpty();
    assertThat(findPlan(createManifest(200), 100))
        .contains(new RepackPlan.Incremental(createManifest(200).getPacksList()));
    assertThat(findPlan(createManifest(20), 110)).isEmpty();
  }

  @Test
  void backlogDefersEveryRepackButThatOfPrunedObjects() {
    ObjectManifest manifest = ObjectManifest.newBuilder().setHotObjectCount(600).build();
    ObjectManifest pruned = manifest.toBuilder().setTombstoneCount(1).build();

    assertThat(deferral.findInterimPlan(manifest, 1000, /* hasBacklog= */ true, 0))
        .contains(new RepackPlan.None());
    assertThat(deferral.findInterimPlan(pruned, 1000, /* hasBacklog= */ true, 0)).isEmpty();
  }

  private Optional<RepackPlan> findPlan(ObjectManifest manifest, long nowSeconds) {
    return deferral.findInterimPlan(
        manifest, /* maxObjectCount= */ 1000, /* hasBacklog= */ false, nowSeconds * SECOND_NANOS);
  }

  private static ObjectManifest createManifest(int packCount) {
    return ObjectManifest.newBuilder()
        .addAllPacks(
            Collections.nCopies(
                packCount,
                PackInfo.newBuilder().setKind(PackInfo.Kind.RECEIVED).setSize(PACK_BYTES).build()))
        .build();
  }
}
