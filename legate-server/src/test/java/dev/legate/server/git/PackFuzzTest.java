package dev.legate.server.git;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.eclipse.jgit.lib.Constants.OBJ_BLOB;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_REF_DELTA;
import static org.eclipse.jgit.lib.Constants.OBJ_TAG;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.common.primitives.Bytes;
import dev.legate.core.RefusedException;
import dev.legate.server.Fuzzer;
import dev.legate.storage.NodeStore;
import dev.legate.storage.Quarantine;
import dev.legate.storage.StorageConfig;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.AdmissionConfig;
import dev.legate.storage.pack.EntryHeader;
import dev.legate.storage.pack.PackFormat;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.TreeFormatter;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Mutates each layer of a pack inside valid outer layers, whose checksums would hide it. */
class PackFuzzTest {
  private static final byte[] BLOB = "0123456789".repeat(30).getBytes(UTF_8);
  private static final String EMPTY_TREE_ID = "4b825dc642cb6eb9a060e54bf8d69288fbee4904";
  private static final String IDENT = "Ada <ada@example.com> 1 +0000\n";

  /** Copies 20 bytes from offset 5 of {@link #BLOB}, and inserts two. */
  private static final byte[] DELTA = HexFormat.of().parseHex("ac0216" + "910514" + "026869");

  @AutoClose private NodeStore store;
  private Admission admission;

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    var meters = new SimpleMeterRegistry();
    admission = new Admission(AdmissionConfig.defaults(), meters);
    store =
        NodeStore.open(
            directory, StorageConfig.defaults(), admission, Scheduler.withSystemClock(), meters);
  }

  @Test
  void parsesFraming() throws Exception {
    createFuzzer(encodePack(OBJ_REF_DELTA, DELTA)).fuzzBytes(this::ingestPack);
  }

  @Test
  void parsesDeltas() throws Exception {
    fuzzEntry(OBJ_REF_DELTA, DELTA);
  }

  @Test
  void parsesTrees() throws Exception {
    var tree = new TreeFormatter();
    tree.append("a~1", FileMode.REGULAR_FILE, computeBlobId());
    tree.append("b", FileMode.TREE, ObjectId.fromString(EMPTY_TREE_ID));
    tree.append("ü", FileMode.GITLINK, computeBlobId());
    fuzzEntry(OBJ_TREE, tree.toByteArray());
  }

  @Test
  void parsesCommitsAndTags() throws Exception {
    fuzzEntry(
        OBJ_COMMIT,
        "tree %s\nauthor %scommitter %s\nText"
            .formatted(EMPTY_TREE_ID, IDENT, IDENT)
            .getBytes(UTF_8));
    fuzzEntry(
        OBJ_TAG,
        "object %s\ntype tree\ntag v1\ntagger %s\nText"
            .formatted(EMPTY_TREE_ID, IDENT)
            .getBytes(UTF_8));
  }

  private void fuzzEntry(int type, byte[] sample) throws Exception {
    createFuzzer(sample).fuzzBytes(input -> ingestPack(encodePack(type, input)));
  }

  private void ingestPack(byte[] body) throws IOException {
    var pack =
        new ByteArrayInputStream(Bytes.concat(body, Constants.newMessageDigest().digest(body)));
    try (var _ = admission.startRequest("asha", 0);
        Quarantine quarantine = store.openShard(1).objects(1).ingest(pack, List.of())) {
      var _ = quarantine.payload();
    }
  }

  /** Returns a pack without its trailer: the blob, the empty tree and one more entry. */
  private static byte[] encodePack(int type, byte[] content) throws IOException {
    var pack = new ByteArrayOutputStream();
    pack.write(PackFormat.encodePackHeader(3));
    writeEntry(OBJ_BLOB, BLOB, pack);
    writeEntry(OBJ_TREE, new byte[0], pack);
    writeEntry(type, content, pack);
    return pack.toByteArray();
  }

  private static void writeEntry(int type, byte[] content, OutputStream pack) throws IOException {
    EntryHeader.writeWhole(type, content.length, pack);
    if (type == OBJ_REF_DELTA) {
      computeBlobId().copyRawTo(pack);
    }
    PackFormat.deflate(new ByteArrayInputStream(content), pack);
  }

  private static ObjectId computeBlobId() {
    return new ObjectInserter.Formatter().idFor(OBJ_BLOB, BLOB);
  }

  private static Fuzzer createFuzzer(byte[] sample) {
    return new Fuzzer(List.of(sample)).allowRefusal(RefusedException.class);
  }
}
