package dev.legate.cluster.shard;

import com.google.common.util.concurrent.RateLimiter;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.topology.Placements;
import dev.legate.storage.LogPosition;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Paces the {@link NonVotingFollower} of the metadata shard, which nearly every node has. */
final class CatalogFollower {
  /** Under sustained writes each read then carries many entries. A short burst is not delayed. */
  private static final int MAX_READS_PER_SECOND = 25;

  private final RateLimiter readLimiter = RateLimiter.create(MAX_READS_PER_SECOND);
  private final NodeContext context;
  private final ShardApplier applier;
  private final ShardDownloads downloads;
  private final Supplier<MemberStatus> sourceFinder;
  private final NonVotingFollower follower;
  private boolean busy;

  /**
   * The source of the last read, if it had no entries. While the refreshes of the {@link
   * CatalogCopy} confirm it as the leader, the next read needs no poll of the voters.
   */
  private Optional<String> idleSource = Optional.empty();

  CatalogFollower(
      NodeContext context,
      ShardDownloads downloads,
      ShardApplier applier,
      Supplier<MemberStatus> sourceFinder) {
    this.context = context;
    this.applier = applier;
    this.downloads = downloads;
    this.sourceFinder = sourceFinder;
    this.follower = new NonVotingFollower(downloads, applier, sourceFinder);
  }

  /** Applies the next entries, and returns whether the topology is then known to be current. */
  boolean advance() throws IOException {
    LogPosition start = applier.getAppliedPosition();
    boolean current = false;
    Optional<String> source = idleSource.filter(downloads::isLastKnownLeader);
    idleSource = Optional.empty();
    if (busy) {
      busy = false;
      readLimiter.acquire();
      followAnyVoter();
    } else if (source.isPresent()) {
      source = follower.follow(source.get()) ? source : Optional.empty();
    } else {
      MemberStatus found = sourceFinder.get();
      current = follower.catchUpWith(found);
      source = current ? Optional.of(found.getNode()) : Optional.empty();
    }
    context.topology().reload();
    // A node that is to become a voter must learn that its topology is current.
    if (!Placements.listHolders(context.topology().getPlacement(SiteCluster.METADATA_SHARD_ID))
        .contains(context.nodeName())) {
      busy = !applier.getAppliedPosition().equals(start);
      idleSource = busy ? Optional.empty() : source;
    }
    return current;
  }

  /** While entries keep coming, healthy voters share the work. */
  private void followAnyVoter() throws IOException {
    List<String> voters =
        context.topology().getPlacement(SiteCluster.METADATA_SHARD_ID).getMembersList().stream()
            .filter(context.consensus().health()::isHealthy)
            .toList();
    if (!voters.isEmpty()) {
      follower.follow(voters.get(Math.floorMod(context.nodeName().hashCode(), voters.size())));
    }
  }
}
