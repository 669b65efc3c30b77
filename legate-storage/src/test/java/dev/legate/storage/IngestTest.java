package dev.legate.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.storage.pack.ObjectTables;
import dev.legate.storage.pack.PackFormat;
import dev.legate.storage.pack.RawIds;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.eclipse.jgit.internal.storage.pack.DeltaIndex;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class IngestTest extends StoreFixture {
  private static final byte[] FIRST = TestHistory.createRandomBytes(1, 1000);
  private static final byte[] SECOND = Arrays.copyOf(FIRST, 1010);

  private final RawPack pack = new RawPack();

  @Test
  void smallPushKeepsDeltasAndRequiresOnlyItsParent() throws IOException {
    ObjectId parent = pushEdits("topic", 5);
    ObjectId tip = history.commitEdit();

    ObjectPayload payload = node.push(history, "topic", tip);

    assertThat(payload.getRequiredIdsList()).containsExactly(RawIds.encode(parent));
    assertThat(payload.getObjectsList()).anyMatch(object -> !object.getBaseId().isEmpty());
    assertThat(node.listFiles()).isEmpty();
    node.verifyClone(tip);
  }

  @Test
  void quarantinedObjectsAreInvisibleToOtherReaders() throws IOException {
    ObjectId tip = commitLargeFile(1);
    try (Quarantine quarantine =
            node.objects.ingest(
                new ByteArrayInputStream(history.createPack(tip, Set.of())), List.of(tip));
        ObjectReader reader = quarantine.newReader()) {
      assertThat(reader.open(tip).getType()).isEqualTo(OBJ_COMMIT);
      assertThat(node.has(tip)).isFalse();
    }
    assertThat(node.listFiles()).isEmpty();
  }

  @Test
  void largeThinPackBecomesSelfContainedFile() throws IOException {
    pushEdits("topic", 3);
    history.commitEdit();
    ObjectId tip = commitLargeFile(1);

    ObjectPayload payload = node.push(history, "topic", tip);

    assertThat(payload.getObjectsList()).isEmpty();
    try (var other = new TestHistory();
        InputStream file = node.objects.files().open(payload.getFiles(0), 0)) {
      byte[] content = file.readAllBytes();
      other.receive(
          Arrays.copyOf(content, (int) ByteBuffer.wrap(content).getLong(content.length - 40)));
    }
    node.verifyClone(tip);
  }

  @Test
  void streamsDeltaChainOfBlobsAboveTheMemoryLimit() throws IOException {
    byte[] first = TestHistory.createRandomBytes(1, PackFormat.MAX_IN_MEMORY_BYTES + 1);
    byte[] second = Arrays.copyOf(first, first.length + 5);
    byte[] small = Arrays.copyOf(first, 500);
    pack.add(OBJ_BLOB, first);
    ObjectId secondId = pack.addBlobDelta(first, second);
    ObjectId smallId = pack.addBlobDelta(second, small);

    store(pack);

    assertThat(Arrays.equals(read(secondId), second)).isTrue();
    assertThat(read(smallId)).isEqualTo(small);
    assertThat(node.listFiles()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revertDoesNotCreateDeltaCycle(boolean originalIsPacked) throws IOException {
    ObjectId firstId = pack.add(OBJ_BLOB, FIRST);
    store(pack);
    if (originalIsPacked) {
      node.repackIncrementally();
    }
    var change = new RawPack();
    ObjectId secondId = change.addBlobDelta(FIRST, SECOND);
    store(change);
    var revert = new RawPack();
    revert.addBlobDelta(SECOND, FIRST);
    store(revert);

    node.close();
    node = new TestNode(node.directory);
    assertThat(read(secondId)).isEqualTo(SECOND);
    node.repackFully();
    assertThat(read(firstId)).isEqualTo(FIRST);
    assertThat(read(secondId)).isEqualTo(SECOND);
  }

  @Test
  void hotDeltaChainsAreBounded() throws IOException {
    ObjectId tip = pushEdits("topic", 4 * ObjectMutation.MAX_HOT_DELTA_DEPTH);

    ObjectTables tables = node.objects.getSource().tables();
    assertThat(
            tables.listHotIds().stream().mapToInt(id -> tables.findHotObject(id).getDepth()).max())
        .hasValue(ObjectMutation.MAX_HOT_DELTA_DEPTH);
    node.verifyClone(tip);
  }

  @Test
  void oneWriteExpandsABoundedSizeOfHotDeltas() throws IOException {
    byte[] content = new byte[8 << 20];
    new Random(1).nextBytes(content);
    ObjectId baseId = pack.add(OBJ_BLOB, content);
    store(pack);
    for (int depth = 1; depth <= ObjectMutation.MAX_HOT_DELTA_DEPTH; depth++) {
      baseId = commitPrefixes(baseId, content, content.length - depth, 1).getFirst();
    }

    List<ObjectId> ids = commitPrefixes(baseId, content, content.length - 100, 12);

    ObjectTables tables = node.objects.getSource().tables();
    assertThat(ids.stream().mapToLong(id -> tables.findHotObject(id).getDeflated().size()).sum())
        .isBetween(1L << 20, 33L << 20);
    try (ObjectReader reader = node.objects.newReader()) {
      assertThat(reader.open(ids.getLast()).getCachedBytes(content.length))
          .isEqualTo(Arrays.copyOf(content, content.length - 111));
    }
  }

  /**
   * Stores {@code count} prefixes of {@code content} in one write, as deltas against a longer one.
   */
  private List<ObjectId> commitPrefixes(ObjectId baseId, byte[] content, int maxLength, int count)
      throws IOException {
    List<ObjectId> ids = new ArrayList<>();
    ObjectPayload.Builder payload = ObjectPayload.newBuilder();
    try (ObjectReader reader = node.objects.newReader()) {
      DeltaIndex index = new DeltaIndex(reader.open(baseId).getCachedBytes(content.length));
      for (int length = maxLength; length > maxLength - count; length--) {
        byte[] prefix = Arrays.copyOf(content, length);
        var delta = new ByteArrayOutputStream();
        index.encode(delta, prefix);
        ByteString.Output deflated = ByteString.newOutput();
        PackFormat.deflate(new ByteArrayInputStream(delta.toByteArray()), deflated);
        ids.add(RawPack.computeId(OBJ_BLOB, prefix));
        payload
            .addObjectsBuilder()
            .setId(RawIds.encode(ids.getLast()))
            .setType(OBJ_BLOB)
            .setBaseId(RawIds.encode(baseId))
            .setInflatedSize(delta.size())
            .setDeflated(deflated.toByteString());
      }
    }
    node.updateBranch("prefix-" + maxLength, ids.getFirst().name(), payload.build());
    return ids;
  }

  @Test
  void refusesDeltaCycleThroughStoredObject() throws IOException {
    pack.add(OBJ_BLOB, FIRST);
    store(pack);
    var cyclic = new RawPack();
    cyclic.addBlobDelta(FIRST, SECOND);
    cyclic.addBlobDelta(SECOND, FIRST);

    assertRefused(cyclic.toByteArray(), "cyclic");
  }

  @Test
  void refusesShallowHistoryWhoseParentIsMissing() throws IOException {
    ObjectId tree = pack.add(OBJ_TREE, new byte[0]);
    pack.add(
        OBJ_COMMIT,
        "tree %s\nparent %s\nauthor A <a> 1 +0000\ncommitter A <a> 1 +0000\n\n"
            .formatted(tree.name(), "1".repeat(40))
            .getBytes(UTF_8));

    assertRefused(pack.toByteArray(), "missing commit " + "1".repeat(40));
  }

  @Test
  void refusesMissingTip() {
    ObjectId tip = RawPack.computeId(OBJ_BLOB, FIRST);

    assertThatThrownBy(() -> node.ingest(pack.toByteArray(), tip))
        .hasMessageContaining("missing object " + tip.name());
  }

  @Test
  void refusesMissingDeltaBase() throws IOException {
    pack.addBlobDelta(FIRST, SECOND);

    assertRefused(pack.toByteArray(), "delta base");
  }

  @Test
  void refusesBlobUsedAsTree() throws IOException {
    pack.add(OBJ_TREE, RawPack.encodeTree("40000", "src", pack.add(OBJ_BLOB, FIRST)));

    assertRefused(pack.toByteArray(), "both as a tree and as a blob");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ".git",
        ".GIT",
        "..",
        "git~1",
        ".git::$INDEX_ALLOCATION",
        ".g\u200cit",
        "a\\.git\\config"
      })
  void refusesDangerousName(String name) throws IOException {
    ObjectId tree =
        pack.add(OBJ_TREE, RawPack.encodeTree("100644", name, pack.add(OBJ_BLOB, FIRST)));

    assertRefused(pack.toByteArray(), "invalid tree " + tree.name());
  }

  @ParameterizedTest
  @CsvSource({"100644, -oProxyCommand=x", "120000, https://example.com/a"})
  void refusesDangerousGitmodules(String mode, String url) throws IOException {
    ObjectId blob =
        pack.add(
            OBJ_BLOB, "[submodule \"a\"]\npath = a\nurl = %s\n".formatted(url).getBytes(UTF_8));
    pack.add(OBJ_TREE, RawPack.encodeTree(mode, ".gitmodules", blob));

    assertRefused(pack.toByteArray(), ".gitmodules");
  }

  @Test
  void refusesDirectoryNamedGitmodules() throws IOException {
    ObjectId blob = pack.add(OBJ_BLOB, new byte[0]);
    ObjectId subtree = pack.add(OBJ_TREE, RawPack.encodeTree("100644", "a", blob));
    pack.add(OBJ_TREE, RawPack.encodeTree("40000", ".gitmodules", subtree));

    assertRefused(pack.toByteArray(), ".gitmodules is a directory");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ".gitattributes",
        ".GitAttributes. ",
        "gitatt~1",
        "gi7d29~1",
        ".git\u200cattributes"
      })
  void refusesDirectoryNamedGitattributes(String name) throws IOException {
    ObjectId blob = pack.add(OBJ_BLOB, new byte[0]);
    ObjectId subtree = pack.add(OBJ_TREE, RawPack.encodeTree("100644", "a", blob));
    pack.add(OBJ_TREE, RawPack.encodeTree("40000", name, subtree));

    assertRefused(pack.toByteArray(), ".gitattributes is not a file");
  }

  @Test
  void refusesGitattributesLineThatGitRejects() throws IOException {
    ObjectId blob = pack.add(OBJ_BLOB, ("*.c text\n" + "a".repeat(2048) + "\n").getBytes(UTF_8));
    pack.add(OBJ_TREE, RawPack.encodeTree("100644", ".gitattributes", blob));

    assertRefused(pack.toByteArray(), ".gitattributes: line 2 is longer than 2047 bytes");
  }

  @Test
  void acceptsTreeThatKeepsAStoredGitattributes() throws IOException {
    byte[] content = "a".repeat(2048).getBytes(UTF_8);
    node.push(history, "topic", history.commit("stored", content));
    ObjectId blob = RawPack.computeId(OBJ_BLOB, content);
    pack.add(OBJ_TREE, RawPack.encodeTree("100644", ".gitattributes", blob));

    assertThatCode(() -> node.ingest(pack.toByteArray())).doesNotThrowAnyException();
  }

  @Test
  void acceptsGitattributesThatGitAccepts() throws IOException {
    ObjectId valid = pack.add(OBJ_BLOB, ("a".repeat(2047) + "\n").repeat(2).getBytes(UTF_8));
    ObjectId longLine = pack.add(OBJ_BLOB, "a".repeat(2048).getBytes(UTF_8));
    pack.add(OBJ_TREE, RawPack.encodeTree("100644", ".gitattributes", valid));
    pack.add(OBJ_TREE, RawPack.encodeTree("120000", ".gitattributes", longLine));
    pack.add(OBJ_TREE, RawPack.encodeTree("100644", ".gitattributes.old", longLine));

    assertThatCode(() -> node.ingest(pack.toByteArray())).doesNotThrowAnyException();
  }

  @Test
  void refusesNulInACommitHeader() throws IOException {
    ObjectId tree = pack.add(OBJ_TREE, new byte[0]);
    pack.add(
        OBJ_COMMIT,
        "tree %s\nauthor A\0B <a> 1 +0000\ncommitter A <a> 1 +0000\n\nText\n"
            .formatted(tree.name())
            .getBytes(UTF_8));

    assertRefused(pack.toByteArray(), "NUL byte in the header");
  }

  @Test
  void acceptsOdditiesOfOldHistories() throws IOException {
    ObjectId subtree =
        pack.add(
            OBJ_TREE, RawPack.encodeTree("100664", "größe:1", pack.add(OBJ_BLOB, new byte[0])));
    ObjectId tree = pack.add(OBJ_TREE, RawPack.encodeTree("040000", "src", subtree));
    ObjectId commit =
        pack.add(
            OBJ_COMMIT,
            "tree %s\nauthor nobody\ncommitter A <a> -5 +051800\n\n"
                .formatted(tree.name())
                .getBytes(UTF_8));
    pack.add(
        OBJ_TAG, "object %s\ntype commit\ntag v1\n\n".formatted(commit.name()).getBytes(UTF_8));

    node.updateBranch("old", commit.name(), node.ingest(pack.toByteArray(), commit));
    node.repackFully();

    node.verifyClone(commit);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "author A <a> 1 +0000\nauthor B <b> 1 +0000\ncommitter A <a> 1 +0000\n",
        "committer A <a> 1 +0000\nauthor A <a> 1 +0000\n",
        "encoding latin1\nauthor A <a> 1 +0000\ncommitter A <a> 1 +0000\n",
        "author A <a> 1 +0000\n",
        "committer A <a> 1 +0000\n",
        ""
      })
  void acceptsCommitWithUnusualHeaders(String headers) throws IOException {
    ObjectId commit = addCommit(pack.add(OBJ_TREE, new byte[0]), headers + "\nText\n");

    node.updateBranch("old", commit.name(), node.ingest(pack.toByteArray(), commit));
    node.repackFully();

    node.verifyClone(commit);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "pgp x\n\nText\n", "parent 123\n\nText\n"})
  void refusesUnparsableCommitEvenIfAllowed(String rest) throws IOException {
    ObjectId commit = addCommit(pack.add(OBJ_TREE, new byte[0]), rest);
    node.store.addAllowList(_ -> true);

    assertRefused(pack.toByteArray(), "invalid commit " + commit.name());
  }

  @Test
  void acceptsMalformedTreeOnlyIfAllowed() throws IOException {
    ObjectId first = pack.add(OBJ_BLOB, FIRST);
    ObjectId second = pack.add(OBJ_BLOB, SECOND);
    ObjectId tree =
        pack.add(
            OBJ_TREE,
            Bytes.concat(
                RawPack.encodeTree("100644", "b", first),
                RawPack.encodeTree("100644", "b", second),
                RawPack.encodeTree("100644", "a", first)));
    ObjectId commit = addCommit(tree, "author A <a> 1 +0000\ncommitter A <a> 1 +0000\n\n");
    byte[] bytes = pack.toByteArray();
    node.store.addAllowList(commit::equals);
    assertRefused(bytes, "a site administrator can allow this object");

    node.store.addAllowList(tree::equals);
    node.updateBranch("old", commit.name(), node.ingest(bytes, commit));
    node.repackFully();

    try (ObjectReader reader = node.objects.newReader()) {
      assertThat(reader.has(first) && reader.has(second)).isTrue();
    }
  }

  @Test
  void requiresOnlyTheNewestCommitForManyTags() throws IOException {
    ObjectId tree = pack.add(OBJ_TREE, new byte[0]);
    RawPack tags = new RawPack();
    String parentLine = "";
    ObjectId tip = tree;
    for (int index = 0; index <= 20_000; index++) {
      tip = addCommit(tree, parentLine + "author A <a> 1 +0000\ncommitter A <a> 1 +0000\n\n");
      parentLine = "parent " + tip.name() + "\n";
      tags.add(OBJ_TAG, "object %s\ntype commit\ntag v\n\n".formatted(tip.name()).getBytes(UTF_8));
    }
    node.updateBranch("builds", tip.name(), node.ingest(pack.toByteArray(), tip));

    assertThat(node.ingest(tags.toByteArray()).getRequiredIdsList())
        .containsExactly(RawIds.encode(tip));
  }

  private ObjectId addCommit(ObjectId tree, String rest) throws IOException {
    return pack.add(OBJ_COMMIT, ("tree " + tree.name() + "\n" + rest).getBytes(UTF_8));
  }

  @Test
  void truncatedOrAlteredLargePackLeavesNothingBehind() throws IOException {
    byte[] bytes = history.createPack(commitLargeFile(1), Set.of());

    assertRefused(Arrays.copyOf(bytes, bytes.length - 30), "truncated");
    bytes[bytes.length - 1] ^= 1;
    assertRefused(bytes, "checksum mismatch");
  }

  @Test
  void mutatedPacksAreAcceptedOrRefusedButNeverCrash() throws IOException {
    ObjectId parent = pushEdits("topic", 3);
    byte[] original = history.createPack(history.commitEdit(), Set.of(parent));
    int refusalCount = 0;
    for (int bit = 0; bit < (original.length - PackFormat.TRAILER_BYTES) * Byte.SIZE; bit++) {
      byte[] body = Arrays.copyOf(original, original.length - PackFormat.TRAILER_BYTES);
      body[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      try {
        node.ingest(RawPack.withTrailer(body));
      } catch (RefusedException _) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isGreaterThan(original.length * 7);
  }

  @ParameterizedTest
  @ValueSource(ints = {OBJ_COMMIT, OBJ_TREE, OBJ_TAG})
  void truncatedObjectsAreRefused(int type) throws IOException {
    String id = "1".repeat(40);
    byte[] content =
        switch (type) {
          case OBJ_COMMIT ->
              "tree %s\nparent %s\nauthor a\ncommitter a\n".formatted(id, id).getBytes(UTF_8);
          case OBJ_TAG -> "object %s\ntype commit\ntag v1\n".formatted(id).getBytes(UTF_8);
          default -> RawPack.encodeTree("100644", "file", ObjectId.fromString(id));
        };
    for (int length = 1; length < content.length; length++) {
      var truncated = new RawPack();
      truncated.add(type, Arrays.copyOf(content, length));
      assertThatThrownBy(() -> node.ingest(truncated.toByteArray()))
          .isInstanceOf(RefusedException.class);
    }
  }

  @Test
  void enforcesPackSizeAndFreeSpaceLimits() throws IOException {
    byte[] bytes = history.createPack(commitLargeFile(1), Set.of());
    node.close();
    node = new TestNode(node.directory, TestNode.createConfig(600_000, 0, 1));
    assertRefused(bytes, "limit of 600000 bytes");

    node.close();
    node = new TestNode(node.directory, TestNode.createConfig(1L << 30, Long.MAX_VALUE, 1));
    assertRefused(bytes, "disk is nearly full");
  }

  private void store(RawPack objects) throws IOException {
    ObjectId tip = history.commitEdit();
    ObjectPayload commit = node.ingest(history.createPack(tip, Set.of()), tip);
    node.updateBranch(
        "topic",
        tip.name(),
        commit.toBuilder().mergeFrom(node.ingest(objects.toByteArray())).build());
  }

  private byte[] read(ObjectId id) throws IOException {
    try (ObjectReader reader = node.objects.newReader();
        InputStream content = reader.open(id).openStream()) {
      return content.readAllBytes();
    }
  }

  private void assertRefused(byte[] bytes, String expectedMessage) throws IOException {
    assertThatThrownBy(() -> node.ingest(bytes))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining(expectedMessage);
    assertThat(node.listFiles()).isEmpty();
  }
}
