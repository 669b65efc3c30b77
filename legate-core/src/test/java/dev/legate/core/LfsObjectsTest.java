package dev.legate.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.Command;
import dev.legate.core.proto.StoredFile;
import org.junit.jupiter.api.Test;

class LfsObjectsTest extends TwoSiteFixture {
  private static final String SHA256 = "a".repeat(64);

  @Test
  void uploadThroughLfsPrevailsOverAnAssetInEitherOrder() {
    frankfurt.accept(buildUpload().setAddsAssetContent(true));
    assertThat(isAssetOnly(frankfurt)).isTrue();

    bangalore.accept(buildUpload());
    bangalore.deliverTo(frankfurt);
    frankfurt.deliverTo(bangalore);

    assertThat(isAssetOnly(frankfurt)).isFalse();
    assertThat(isAssetOnly(bangalore)).isFalse();
  }

  private static Command.Builder buildUpload() {
    Command.Builder upload = Command.newBuilder().setAddLfsObjects(true);
    upload.getObjectsBuilder().addFilesBuilder().setKind(StoredFile.Kind.LFS).setSha256(SHA256);
    return upload;
  }

  private static boolean isAssetOnly(TestSite site) {
    return site.view().findLfsObject(SHA256).orElseThrow().getAssetOnly();
  }
}
