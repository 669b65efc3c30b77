package dev.legate.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.Exclusion;
import dev.legate.cluster.proto.GroupMembers;
import dev.legate.cluster.proto.RaftEntry;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class EntryApplierTest {
  private static final List<RaftEntry> ENTRIES =
      List.of(RaftEntry.newBuilder().setTerm(1).setIndex(7).build());

  private final List<LogPosition> applied = new ArrayList<>();

  @Test
  void evaluatesEntryOfEarlierFormatOnlyIfNoMemberHadAppliedIt() throws IOException {
    createApplier(/* inheritedIndex= */ 6).applyEntries(ENTRIES);

    assertThatThrownBy(() -> createApplier(/* inheritedIndex= */ 7).applyEntries(ENTRIES))
        .isInstanceOf(SnapshotRequiredException.class);
    assertThat(applied).containsExactly(new LogPosition(1, 7));
  }

  private EntryApplier createApplier(long inheritedIndex) {
    return new EntryApplier(
        new EmptyApplier(), () -> inheritedIndex, (position, _) -> applied.add(position));
  }

  private static final class EmptyApplier implements LogApplier {
    @Override
    public LogPosition getAppliedPosition() {
      return LogPosition.NONE;
    }

    @Override
    public Exclusion getExclusion() {
      return Exclusion.getDefaultInstance();
    }

    @Override
    public GroupMembers getMembership() {
      return GroupMembers.getDefaultInstance();
    }

    @Override
    public void initializeMembership(GroupMembers membership) {}

    @Override
    public boolean hasEarlierFormat(ByteString content) {
      return true;
    }

    @Override
    public List<ByteString> applyEntries(List<CommittedEntry> entries) {
      return Collections.nCopies(entries.size(), ByteString.EMPTY);
    }
  }
}
