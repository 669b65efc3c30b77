package dev.legate.storage.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;

import dev.legate.core.RefusedException;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.MutableObjectId;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.util.sha1.SHA1;
import org.eclipse.jgit.util.sha1.Sha1CollisionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CollisionCheckTest {
  private static final int LARGE_BYTES = 8 * CollisionCheck.BATCH_BYTES;

  private final Random random = new Random(1);

  @Test
  void hashesEveryObjectOfAnySizeOnce() {
    var sha1 = new ScriptedSha1(_ -> false);
    List<Integer> sizes = random.ints(3000, 0, 40).boxed().toList();
    try (var check = new CollisionCheck(sha1)) {
      var hasher = new ObjectHasher(check);
      hashBlob(hasher, createContent(LARGE_BYTES));
      sizes.forEach(size -> hashBlob(hasher, createContent(size)));
      for (int shortfall = 0; shortfall < 16; shortfall++) {
        hashBlob(hasher, createContent(CollisionCheck.BATCH_BYTES - shortfall));
        check.awaitCompletion();
      }
    }

    assertThat(sha1.objectCount).isEqualTo(1 + sizes.size() + 16);
  }

  /** The largest size exceeds the queue, so the hasher itself meets the refusal. */
  @ParameterizedTest
  @ValueSource(ints = {0, LARGE_BYTES, 40 << 20})
  void refusesCollisionBeforeOtherObjects(int laterBytes) {
    byte[] colliding = createContent(LARGE_BYTES);
    ObjectId collidingId = computeId(colliding);

    try (var check = new CollisionCheck(new ScriptedSha1(collidingId::equals))) {
      var hasher = new ObjectHasher(check);
      assertThatThrownBy(
              () -> {
                hashBlob(hasher, colliding);
                hashBlob(hasher, createContent(laterBytes));
                check.awaitCompletion();
              })
          .isInstanceOf(RefusedException.class)
          .hasMessageContainingAll("invalid pack", collidingId.name());
    }
  }

  private byte[] createContent(int size) {
    byte[] content = new byte[size];
    random.nextBytes(content);
    return content;
  }

  private static void hashBlob(ObjectHasher hasher, byte[] content) {
    hasher.begin(OBJ_BLOB, content.length);
    hasher.write(content, 0, content.length);
    assertThat(hasher.finish()).isEqualTo(computeId(content));
  }

  private static ObjectId computeId(byte[] content) {
    try (var formatter = new ObjectInserter.Formatter()) {
      return formatter.idFor(OBJ_BLOB, content);
    }
  }

  /** Reports chosen objects as collisions, because no pair of colliding Git objects is public. */
  private static final class ScriptedSha1 extends SHA1 {
    private final SHA1 delegate = SHA1.newInstance();
    private final Predicate<ObjectId> isCollision;
    int objectCount;

    ScriptedSha1(Predicate<ObjectId> isCollision) {
      this.isCollision = isCollision;
    }

    @Override
    public void update(byte value) {
      delegate.update(value);
    }

    @Override
    public void update(byte[] bytes) {
      delegate.update(bytes);
    }

    @Override
    public void update(byte[] bytes, int offset, int length) {
      delegate.update(bytes, offset, length);
    }

    @Override
    public ObjectId toObjectId() {
      objectCount++;
      ObjectId id = delegate.toObjectId();
      if (isCollision.test(id)) {
        throw new Sha1CollisionException(id);
      }
      return id;
    }

    @Override
    public SHA1 reset() {
      var _ = delegate.reset();
      return this;
    }

    @Override
    public byte[] digest() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void digest(MutableObjectId output) {
      throw new UnsupportedOperationException();
    }

    @Override
    public SHA1 setDetectCollision(boolean detects) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean hasCollision() {
      throw new UnsupportedOperationException();
    }
  }
}
