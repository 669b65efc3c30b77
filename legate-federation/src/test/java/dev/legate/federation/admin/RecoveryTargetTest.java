package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import dev.legate.federation.proto.ProjectDigest;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecoveryTargetTest implements Recovery.Environment {
  private static final String PEER = "frankfurt";

  private final Recovery recovery = new Recovery(this);
  private List<Long> projectIds = List.of(CATALOG_ID);

  @BeforeEach
  void learnTarget() {
    assertThat(tryFinish(0, createDigest(10, 0))).isFalse();
  }

  @Test
  void keepsTargetAfterFailureWhilePeerTakesWrites() {
    assertThat(tryFinish(9, createDigest(20, 0))).isFalse();
    assertThat(tryFinish(10, createDigest(30, 0))).isTrue();
  }

  @Test
  void doesNotWaitForRecordsThatRestoredPeerHasLost() {
    assertThat(tryFinish(5, createDigest(5, 0))).isTrue();
  }

  @Test
  void replacesTargetOfPeersEarlierIncarnation() {
    assertThat(tryFinish(10, createDigest(12, 1))).isFalse();
    assertThat(tryFinish(12, createDigest(20, 1))).isTrue();
  }

  @Test
  void finishesAlthoughOnlyOnePageOfProjectsFitsBetweenCuts() {
    projectIds =
        LongStream.range(CATALOG_ID, DigestExchange.PROJECTS_PER_PAGE + 10).boxed().toList();

    assertThat(tryFinishBeforeCut(createDigest(10, 0))).isFalse();
    assertThat(tryFinishBeforeCut(createDigest(10, 1))).as("after the peer's restore").isFalse();
    assertThat(tryFinishBeforeCut(createDigest(10, 1))).isTrue();
  }

  @Override
  public List<String> listRequiredPeers() {
    return List.of(PEER);
  }

  @Override
  public List<String> listAbandonedPeers() {
    return List.of();
  }

  @Override
  public List<Long> listProjectIds() {
    return projectIds;
  }

  @Override
  public boolean hasRescuedHistories() {
    return false;
  }

  @Override
  public boolean isPurged(long projectId) {
    return false;
  }

  /** Starts the recovery again, and returns whether it finishes without a pause. */
  private boolean tryFinish(long localSequence, ProjectDigest remote) {
    recovery.start(1, /* adopted= */ true);
    while (true) {
      RecoveryEffect effect = recovery.poll().orElseThrow();
      if (effect instanceof RecoveryEffect.ExchangeDigests exchange) {
        exchange
            .completion()
            .accept(
                List.of(new DigestPair(createDigest(localSequence, 0), remote, Optional.empty())));
      } else if (effect instanceof RecoveryEffect.Pause
          || effect instanceof RecoveryEffect.Finish) {
        return effect instanceof RecoveryEffect.Finish;
      }
    }
  }

  /** Starts the recovery again, and answers the exchanges of the catalog and of one page. */
  private boolean tryFinishBeforeCut(ProjectDigest template) {
    recovery.start(1, /* adopted= */ true);
    int exchangeCount = 0;
    for (var effect = recovery.poll(); effect.isPresent(); effect = recovery.poll()) {
      if (effect.get() instanceof RecoveryEffect.ExchangeDigests exchange) {
        if (++exchangeCount > 2) {
          return false;
        }
        exchange
            .completion()
            .accept(
                exchange.projectIds().stream()
                    .map(id -> template.toBuilder().setProjectId(id).build())
                    .map(digest -> new DigestPair(digest, digest, Optional.empty()))
                    .toList());
      }
    }
    return true;
  }

  private static ProjectDigest createDigest(long sequence, int incarnation) {
    return ProjectDigest.newBuilder()
        .setProjectId(CATALOG_ID)
        .setIncarnation(incarnation)
        .setApplied(
            VersionVector.newBuilder()
                .putHeads(PEER, StreamHead.newBuilder().setSequence(sequence).build()))
        .build();
  }
}
