package dev.legate.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.legate.cluster.proto.Exclusion;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RatisStateMachineTest {
  @Test
  void syncsDirectoryUntilTruncatedEntryIsReplaced(@TempDir Path parent) throws IOException {
    Path directory = Files.createDirectory(parent.resolve("log"));
    RatisStateMachine stateMachine =
        new RatisStateMachine(new EmptyApplier(), new LogSegments(directory, () -> {}), () -> 0);

    // A sync is observable as a failure while the directory is missing.
    stateMachine.truncate(5).join();
    stateMachine.syncAfterTruncation(5);
    Files.delete(directory);
    stateMachine.syncAfterTruncation(6);

    Files.createDirectory(directory);
    stateMachine.truncate(7).join();
    stateMachine.flush(7).join();
    stateMachine.syncAfterTruncation(6);
    Files.delete(directory);
    assertThatThrownBy(() -> stateMachine.syncAfterTruncation(7))
        .isInstanceOf(NoSuchFileException.class);
    assertThat(stateMachine.findFailure()).isPresent();
  }

  @Test
  void evaluatesEntryOfEarlierFormatOnlyIfNoMemberHadAppliedIt(@TempDir Path directory) {
    LogSegments segments = new LogSegments(directory, () -> {});
    RatisStateMachine current = new RatisStateMachine(new EmptyApplier(), segments, () -> 6);
    RatisStateMachine lagging = new RatisStateMachine(new EmptyApplier(), segments, () -> 7);

    current.notifyTermIndexUpdated(1, 7);
    lagging.notifyTermIndexUpdated(1, 7);

    assertThat(current.findFailure()).isEmpty();
    assertThat(lagging.findFailure()).containsInstanceOf(SnapshotRequiredException.class);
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
    public boolean hasEarlierFormat(ByteString content) {
      return true;
    }

    @Override
    public ByteString apply(LogPosition position, ByteString content) {
      return ByteString.EMPTY;
    }
  }
}
