package dev.legate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.legate.core.proto.LfsObject;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens a store that format version 1 wrote. Never regenerate it: add one for each new version. */
class StoredFormatTest {
  private static final String TIP = "ccc26c8a39537c4a63f197a90e2d1c04c7335ed8";

  @Test
  void readsRefsPacksHotObjectsAndLfsFiles(@TempDir Path directory) throws IOException {
    try (var zip = new ZipInputStream(getClass().getResourceAsStream("store-format-1.zip"))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        MoreFiles.createParentDirectories(directory.resolve(entry.getName()));
        Files.copy(zip, directory.resolve(entry.getName()));
      }
    }

    try (var node = new TestNode(directory)) {
      assertThat(node.getView().refs().getObjectId("refs/heads/main")).isEqualTo(TIP);
      assertThat(node.getView().refs().listHistory("refs/heads/main", 1, 100)).hasSize(6);
      node.verifyClone(ObjectId.fromString(TIP));
      LfsObject object =
          node.getView()
              .findLfsObject(Hashing.sha256().hashString("large content", UTF_8).toString())
              .orElseThrow();
      try (InputStream content =
          node.objects
              .files()
              .open(FileStore.describeLfsObject(object.getSha256(), object.getSize()), 0)) {
        assertThat(content).hasContent("large content");
      }
      node.updateBranch("topic", TIP, node.objects.referTo(List.of(ObjectId.fromString(TIP))));
    }
  }
}
