package dev.legate.server.git;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.legate.core.FormatVersion;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.ShardStateMachine;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.stream.ProjectSnapshots;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.eclipse.jgit.internal.storage.dfs.DfsRepositoryDescription;
import org.eclipse.jgit.internal.storage.dfs.InMemoryRepository;
import org.junit.jupiter.api.Test;

class RefListingCacheTest {
  private static final long PROJECT_ID = 7;

  private record Site(String name, MemoryStore store) {
    ProjectView getView() {
      return new ProjectView(store, name, PROJECT_ID);
    }

    void applyCommand(Command.Builder command) {
      WriteBuffer buffer = new WriteBuffer(store);
      command.setProjectId(PROJECT_ID).setFormatVersion(FormatVersion.CURRENT);
      RefusedException.requireAccepted(
          new ShardStateMachine(name, 1).apply(buffer, command.build()).result());
      buffer.writeTo(store);
    }

    List<ByteString> listMissingRecords(Site receiver) {
      List<ByteString> records = new ArrayList<>();
      getView()
          .log()
          .scanMissing(
              receiver.getView().log().getApplied(), logged -> records.add(logged.encoded()));
      return records;
    }

    void deliverRecord(Site receiver, ByteString record) {
      Command.Builder command = Command.newBuilder();
      command.getApplyRecordBuilder().setSender(name).setEncodedRecord(record);
      receiver.applyCommand(command);
    }
  }

  @Test
  void listsTheStoredRefsAfterEarlyRecordsStreamedRecordsAndSnapshots() throws IOException {
    try (var repository = new InMemoryRepository(new DfsRepositoryDescription())) {
      for (int seed = 0; seed < 100; seed++) {
        Random random = new Random(seed);
        Site primary = new Site("frankfurt", new MemoryStore());
        Site replica = new Site("bangalore", new MemoryStore());
        Command.Builder join = Command.newBuilder();
        join.getJoinSitesBuilder().addSites(primary.name()).addSites(replica.name());
        primary.applyCommand(join);
        primary.deliverRecord(replica, primary.listMissingRecords(replica).getFirst());
        RefListingCache cache = new RefListingCache(1 << 20);

        for (int step = 1; step <= 200; step++) {
          runStep(random, step, primary, replica);
          if (random.nextInt(3) == 0) {
            assertThat(cache.get(replica.getView(), repository::newObjectReader).list(""))
                .as("listing of seed=%d, step=%d", seed, step)
                .map(ListedRef::formatIdAndName)
                .isEqualTo(
                    replica.getView().refs().stream("")
                        .map(ref -> ref.getObjectId() + " " + ref.getName())
                        .toList());
          }
        }
      }
    }
  }

  private static void runStep(Random random, int step, Site primary, Site replica) {
    List<ByteString> missing = primary.listMissingRecords(replica);
    Command.Builder command = Command.newBuilder();
    int percentile = random.nextInt(100);
    if (percentile < 40 || missing.isEmpty()) {
      String name = "refs/heads/topic" + random.nextInt(4);
      command
          .getPushBuilder()
          .addUpdatesBuilder()
          .setName(name)
          .setOldId(primary.getView().refs().getObjectId(name))
          .setNewId(random.nextInt(5) == 0 ? "" : "%040x".formatted(step));
      primary.applyCommand(command);
    } else if (percentile < 70) {
      command.getForwardingBuilder().setSite(primary.name());
      command.getApplyEarlyBuilder().addAllEncodedRecords(missing);
      replica.applyCommand(command);
    } else if (percentile < 97) {
      primary.deliverRecord(replica, missing.getFirst());
    } else {
      replica.listMissingRecords(primary).forEach(record -> replica.deliverRecord(primary, record));
      replica.applyCommand(
          command.setInstallSnapshot(
              ProjectSnapshots.readChunk(
                  primary.getView(),
                  primary.getView().log().getApplied(),
                  null,
                  Integer.MAX_VALUE)));
    }
  }
}
