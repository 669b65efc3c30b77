package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.storage.proto.ObjectManifest;
import dev.legate.storage.proto.PackInfo;
import java.util.Collections;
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

    assertThat(deferral.isDeferred(createManifest(20), 100 * SECOND_NANOS)).isTrue();
    assertThat(deferral.isDeferred(createManifest(0), 100 * SECOND_NANOS)).isFalse();
    assertThat(deferral.isDeferred(createManifest(100), 100 * SECOND_NANOS)).isFalse();
    assertThat(deferral.isDeferred(createManifest(20), 110 * SECOND_NANOS)).isFalse();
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
