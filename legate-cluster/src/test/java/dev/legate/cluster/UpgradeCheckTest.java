package dev.legate.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.cluster.proto.ShardPlacement;
import dev.legate.cluster.proto.UpgradeReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpgradeCheckTest {
  private static final List<String> NODES = List.of("a", "b", "c");

  /**
   * A copy is "APPLIED_INDEX/LAST_COMMAND_INDEX", "empty" or "silent". "!" marks an oversized
   * claim.
   */
  @ParameterizedTest
  @CsvSource({
    "9/0, 9/0, 9/0, false",
    "9/0, 9/0, silent, false",
    "9/0, 5/9, 3/0, false",
    "9/0, 5/9, 5/9, false",
    "8/9, 8/0, 8/0, false",
    "8/9, 8/9, 8/0, true",
    "8/9, 8/0, silent, true",
    "8/9, 8/0, empty, true",
    "9/0, silent, silent, true",
    "8/9!, 7/9, 7/9, false",
    "7/9!, 8/9, 8/9, true",
  })
  void findsCommandThatAMajorityHoldsAndNobodyApplied(
      String first, String second, String third, boolean expected) {
    List<String> copies = List.of(first, second, third);
    Map<String, UpgradeReport> reports = new HashMap<>();
    for (int index = 0; index < NODES.size(); index++) {
      if (!copies.get(index).equals("silent")) {
        reports.put(NODES.get(index), parseReport(copies.get(index)));
      }
    }
    ShardPlacement shard = ShardPlacement.newBuilder().setId(1).addAllMembers(NODES).build();

    assertThat(UpgradeCheck.mayHaveUnappliedCommit(shard, reports)).isEqualTo(expected);
  }

  private static UpgradeReport parseReport(String copy) {
    if (copy.equals("empty")) {
      return UpgradeReport.getDefaultInstance();
    }
    String[] indexes = copy.replace("!", "").split("/", 2);
    return UpgradeReport.newBuilder()
        .putCopies(
            1,
            UpgradeReport.ShardCopy.newBuilder()
                .setAppliedIndex(Long.parseLong(indexes[0]))
                .setHasOversizedClaim(copy.endsWith("!"))
                .setLastCommandIndex(Long.parseLong(indexes[1]))
                .build())
        .build();
  }
}
