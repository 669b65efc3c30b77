package dev.legate.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.legate.core.proto.Command;
import dev.legate.core.stream.ProjectSnapshots;
import org.junit.jupiter.api.Test;

class SiteSettingsTest extends TwoSiteFixture {
  @Test
  void changesCacheKeyWhenSnapshotDeliversSetting() {
    long initialKey = new SiteSettings(bangalore.view()).getVersion();
    Command.Builder write = Command.newBuilder();
    write.getWriteSettingBuilder().setKey("purge/1/id").setValue(ByteString.copyFromUtf8("value"));
    frankfurt.accept(write);

    bangalore.accept(
        Command.newBuilder()
            .setInstallSnapshot(
                ProjectSnapshots.readChunk(
                    frankfurt.view(),
                    frankfurt.view().log().getApplied(),
                    null,
                    Integer.MAX_VALUE)));

    SiteSettings settings = new SiteSettings(bangalore.view());
    assertThat(settings.listAtAllSites("purge/")).hasSize(1);
    assertThat(settings.getVersion()).isNotEqualTo(initialKey);
  }
}
