package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.storage.proto.ObjectManifest;
import dev.legate.storage.proto.PackInfo;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;

class RepackPlanTest {
  /** Guards against a plan that would run forever, or leave an unbounded number of packs. */
  @Property(seed = "1")
  void repackingConverges(
      @ForAll @Size(max = 60) List<@LongRange(min = 100, max = 1L << 36) Long> packSizes) {
    ObjectManifest.Builder manifest = ObjectManifest.newBuilder();
    for (long size : packSizes) {
      manifest.addPacks(
          PackInfo.newBuilder()
              .setSize(size)
              .setObjectCount(1)
              .setSha256("pack-" + manifest.getPacksCount()));
    }
    if (RepackPlan.choose(manifest.build(), 512, Long.MAX_VALUE, /* needsBitmaps= */ false)
        instanceof RepackPlan.Incremental(List<PackInfo> merged)) {
      List<PackInfo> kept =
          manifest.getPacksList().stream().filter(pack -> !merged.contains(pack)).toList();
      manifest
          .clearPacks()
          .addAllPacks(kept)
          .addPacks(
              PackInfo.newBuilder()
                  .setObjectCount(merged.size())
                  .setSize(merged.stream().mapToLong(PackInfo::getSize).sum()));
    }

    assertThat(RepackPlan.choose(manifest.build(), 512, Long.MAX_VALUE, /* needsBitmaps= */ false))
        .isEqualTo(new RepackPlan.None());
    assertThat(manifest.getPacksCount()).isLessThanOrEqualTo(20);
  }
}
