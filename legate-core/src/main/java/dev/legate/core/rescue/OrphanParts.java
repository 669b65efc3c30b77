package dev.legate.core.rescue;

import com.google.protobuf.ByteString;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.ApplyRecord;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.OrphanBatch;
import dev.legate.core.proto.RecordHeader;
import dev.legate.core.proto.RecordPart;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredOrphans;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.RecordParts;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes a batch of any size in commands of a bounded size. Its parts are stored like those of a
 * record, under an origin that no site can have as its name.
 */
public final class OrphanParts {
  /** The stages of one batch. The rescue deletes the parts of its own stage and of earlier ones. */
  public enum Stage {
    /** As the rejoining site has sent it. */
    UPLOADED(1),
    /** With the primary's decisions. */
    AUTHORIZED(2);

    private final long sequence;

    Stage(long sequence) {
      this.sequence = sequence;
    }
  }

  /** Leaves a command the room for its list of objects. */
  private static final int MAX_INLINE_BYTES = 2 * RecordParts.PART_BYTES;

  private OrphanParts() {}

  /**
   * Returns {@code batch} if it is small. Otherwise passes its parts to {@code storePart}, and
   * returns a batch that refers to them.
   */
  public static OrphanBatch storeIfLarge(
      OrphanBatch batch, String sender, Stage stage, Consumer<RecordPart> storePart) {
    if (batch.getSerializedSize() <= MAX_INLINE_BYTES) {
      return batch;
    }
    ByteString encoded = batch.toByteString();
    StoredOrphans stored =
        StoredOrphans.newBuilder()
            .setOrigin("orphans/" + sender)
            .setHead(
                StreamHead.newBuilder()
                    .setSequence(stage.sequence)
                    .setHash(LoggedRecord.computeHash(encoded)))
            .addAllNewBranches(Rescue.listNewBranches(batch))
            .build();
    RecordParts.splitBytes(createHeader(stored), encoded, RecordParts.PART_BYTES)
        .forEach(storePart);
    return batch.toBuilder().clearOrphans().setStored(stored).build();
  }

  /** Returns the orphans of {@code batch}, and refuses if {@code primary} lacks a part. */
  public static List<Orphan> readOrphans(ProjectView primary, OrphanBatch batch) {
    WriteBuffer discarded = new WriteBuffer(primary.tables().reader());
    return takeOrphans(new MutableTables(discarded, primary.projectId()), primary.site(), batch);
  }

  /** Like {@link #readOrphans}, and deletes the parts. */
  static List<Orphan> takeOrphans(MutableTables tables, String site, OrphanBatch batch) {
    if (!batch.hasStored()) {
      return batch.getOrphansList();
    }
    ApplyRecord reference =
        ApplyRecord.newBuilder().setStoredRecord(createHeader(batch.getStored())).build();
    ByteString encoded =
        RecordParts.assemble(tables, site, reference)
            .orElseThrow(() -> new RefusedException(Code.INVALID, "the batch names no orphans"))
            .getEncodedRecord();
    return Messages.parse(OrphanBatch.parser(), encoded).getOrphansList();
  }

  private static RecordHeader createHeader(StoredOrphans stored) {
    return RecordHeader.newBuilder()
        .setOrigin(stored.getOrigin())
        .setHead(stored.getHead())
        .build();
  }
}
