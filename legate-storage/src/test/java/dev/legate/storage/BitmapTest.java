package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.eclipse.jgit.lib.BitmapIndex;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.junit.jupiter.api.Test;

class BitmapTest extends StoreFixture {
  @Test
  void eachBitmapHoldsExactlyWhatItsCommitReaches() throws IOException {
    var random = new Random(1);
    List<ObjectId> commits = new ArrayList<>(List.of(pushEdits("root", 1)));
    for (int index = 0; index < 400; index++) {
      List<ObjectId> parents =
          random
              .ints(random.nextInt(1, 3), 0, commits.size())
              .distinct()
              .mapToObj(commits::get)
              .toList();
      // Few distinct contents, so that unrelated commits share trees and blobs.
      byte[] content = {(byte) random.nextInt(4)};
      commits.add(history.commit("directory-%d/file".formatted(index % 3), content, parents));
      node.push(history, "topic-" + index, commits.getLast());
    }

    node.repackFully();

    try (ObjectReader reader = node.objects.newReader()) {
      BitmapIndex bitmaps = reader.getBitmapIndex();
      commits.removeIf(commit -> bitmaps.getBitmap(commit) == null);
      assertThat(commits).hasSizeBetween(256, 300);
      for (ObjectId commit : commits) {
        Set<ObjectId> ids = new HashSet<>();
        bitmaps.getBitmap(commit).forEach(object -> ids.add(object.getObjectId()));
        assertThat(ids).isEqualTo(history.listReachable(commit));
      }
    }
  }
}
