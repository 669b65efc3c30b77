package dev.legate.cluster.shard;

import com.google.common.util.concurrent.RateLimiter;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.ReadLogResponse;
import dev.legate.cluster.topology.Placements;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** Applies the metadata shard's committed entries on a node that is not one of its voters. */
final class CatalogFollower {
  /** Under sustained writes each read then carries many entries. A short burst is not delayed. */
  private static final int MAX_READS_PER_SECOND = 25;

  private final RateLimiter readLimiter = RateLimiter.create(MAX_READS_PER_SECOND);
  private final NodeContext context;
  private final ShardDownloads downloads;
  private final ShardApplier applier;
  private final Supplier<MemberStatus> sourceFinder;
  private boolean busy;

  CatalogFollower(
      NodeContext context,
      ShardDownloads downloads,
      ShardApplier applier,
      Supplier<MemberStatus> sourceFinder) {
    this.context = context;
    this.downloads = downloads;
    this.applier = applier;
    this.sourceFinder = sourceFinder;
  }

  /** Applies the next entries, and returns whether the topology is then known to be current. */
  boolean advance() throws IOException {
    if (busy) {
      busy = false;
      readLimiter.acquire();
      // While entries keep coming, healthy voters share the work, and nobody is asked who leads.
      List<String> voters =
          context.topology().getPlacement(SiteCluster.METADATA_SHARD_ID).getMembersList().stream()
              .filter(context.consensus().health()::isHealthy)
              .toList();
      if (!voters.isEmpty()) {
        applyEntries(
            downloads.readLog(
                voters.get(Math.floorMod(context.nodeName().hashCode(), voters.size())),
                applier.getLineage(),
                applier.getAppliedPosition()));
      }
      return false;
    }
    MemberStatus source = sourceFinder.get();
    ReadLogResponse response =
        downloads.readLog(source.getNode(), source.getLineage(), applier.getAppliedPosition());
    if (response.getSnapshotRequired()) {
      downloads.downloadSnapshot(source, applier);
    }
    // The source's log has the applied entry, and no two lineages share a term.
    applier.setLineage(source.getLineage());
    applyEntries(response);
    return source.getLeading()
        ? applier.covers(applier.getAppliedPosition(), source)
        : applier.getAppliedPosition().index() >= source.getCommitIndex();
  }

  private void applyEntries(ReadLogResponse response) throws IOException {
    for (CommittedEntry entry : response.getEntriesList()) {
      applier.applyEntries(List.of(entry));
    }
    context.topology().reload();
    busy =
        response.getEntriesCount() > 0
            && !Placements.listHolders(
                    context.topology().getPlacement(SiteCluster.METADATA_SHARD_ID))
                .contains(context.nodeName());
  }
}
