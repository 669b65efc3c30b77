package dev.legate.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.storage.fetch.FetchPlanner;
import dev.legate.storage.fetch.ObjectFilter;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.eclipse.jgit.lib.ObjectId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FetchPlannerTest extends StoreFixture {
  /** Few paths and few contents make many commits revert, copy or move a file. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void packsAreCompleteWhereverTheirObjectsAreStored(int seed) throws IOException {
    Random random = new Random(seed);
    try (var follower = new TestHistory()) {
      List<ObjectId> haves = List.of();
      for (int step = 0; step < 50; step++) {
        ObjectId tip = null;
        for (int remaining = random.nextInt(1, 6); remaining > 0; remaining--) {
          byte[] content = TestHistory.createRandomBytes(random.nextInt(2), 2000);
          content[0] = (byte) random.nextInt(1 + step / 3);
          tip = history.commit("d%d/f%d".formatted(random.nextInt(2), random.nextInt(2)), content);
        }
        if (random.nextInt(12) == 0) {
          tip = commitLargeFile(step);
        }
        node.push(history, "main", tip);
        switch (random.nextInt(10)) {
          case 0 -> node.repackFully();
          case 1, 2 -> node.repackIncrementally();
          default -> {}
        }
        if (random.nextBoolean()) {
          boolean isThin = random.nextBoolean();
          follower.receive(node.fetch(tip, haves, isThin, random.nextBoolean()), isThin);
          follower.verifyComplete(tip);
          haves = List.of(tip);
        } else if (!haves.isEmpty()) {
          node.verifyClone(haves.getFirst());
        }
      }
    }
  }

  /** The history has two commits, each with two trees and one blob. */
  @ParameterizedTest
  @CsvSource({
    "blob:none, 6",
    "blob:limit=1k, 7",
    "object:type=commit, 2",
    "object:type=tree, 5",
    "object:type=tag, 1",
    "combine:object:type=blob+blob:limit=1k, 2"
  })
  void filtersWithBitmaps(String filter, int expectedCount) throws IOException {
    history.commit("d/file", new byte[10]);
    ObjectId tip = history.commit("d/file", new byte[1024]);
    node.push(history, "main", tip);
    node.repackFully();

    try (var reader = node.objects.newReader()) {
      var planner = new FetchPlanner(reader, List.of(tip), List.of(), List.of());
      assertThat(planner.planPack(ObjectFilter.parse(filter), /* isThin= */ false).countObjects())
          .isEqualTo(expectedCount);
    }
  }

  @Test
  void sendsAPushedDeltaToAClientThatHasItsBase() throws IOException {
    ObjectId base = pushEdits("main", 3);
    ObjectId tip = pushEdits("main", 1);

    assertThat(node.fetch(tip, List.of(base), /* isThin= */ true, true)).hasSizeLessThan(1000);
    assertThat(node.fetch(tip, List.of(base), /* isThin= */ false, true)).hasSizeGreaterThan(2000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotSendALargeCopiedFileAgain(boolean hasBitmaps) throws IOException {
    byte[] content = TestHistory.createRandomBytes(1, 2 << 20);
    ObjectId base = history.commit("old/file", content);
    ObjectId tip = history.commit("new/file", content);
    node.push(history, "main", tip);
    if (hasBitmaps) {
      node.repackFully();
    }

    assertThat(node.fetch(tip, List.of(base), false, true)).hasSizeLessThan(1000);
  }
}
