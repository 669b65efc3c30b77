package dev.legate.federation.write;

import dev.legate.cluster.SiteLog;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ReserveNumbers;
import dev.legate.core.proto.SiteState;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.link.Links;
import dev.legate.federation.site.Blocking;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Topology;
import dev.legate.storage.scheduler.Scheduler;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Requests review numbers for a command, instead of waiting for the refill in the background. */
final class NumberRefills {
  private final LocalSite site;
  private final SiteLog cluster;
  private final FederationConfig config;
  private final Scheduler scheduler;
  private final Links links;
  private final Consumer<Command> executor;

  NumberRefills(
      LocalSite site,
      SiteLog cluster,
      FederationConfig config,
      Scheduler scheduler,
      Links links,
      Consumer<Command> executor) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.scheduler = scheduler;
    this.links = links;
    this.executor = executor;
  }

  /** Spares {@code command} the long overflow numbers, if the primary answers promptly. */
  void refillIfShort(Command command) {
    int count = countPossibleReviews(command);
    long projectId = command.getProjectId();
    Topology topology = site.topology();
    if (count > 0
        && !topology.isPrimary()
        && links.isReachable(topology.getPrimary())
        && readBlocks(projectId)
            .filter(blocks -> ReviewNumbers.countReserved(blocks) < count)
            .isPresent()) {
      Blocking.await(
          scheduler
              .runAsync(() -> requestNumbers(projectId, count))
              .exceptionally(_ -> null)
              .completeOnTimeout(
                  null, config.linkTimeout().dividedBy(2).toMillis(), TimeUnit.MILLISECONDS));
    }
  }

  /** Returns whether this site has a number after one request to the primary. */
  boolean tryRefill(long projectId) {
    Preparation.run(() -> requestNumbers(projectId, 0));
    return readBlocks(projectId).filter(ReviewNumbers::hasNumbers).isPresent();
  }

  private void requestNumbers(long projectId, int extraCount) {
    ReserveNumbers.Builder reserve =
        ReserveNumbers.newBuilder()
            .setSite(site.name())
            .setCount(ReviewNumbers.MINIMUM_RESERVE + extraCount);
    executor.accept(
        Command.newBuilder().setProjectId(projectId).setReserveNumbers(reserve).build());
  }

  private Optional<SiteState> readBlocks(long projectId) {
    return cluster.readStale(projectId, view -> view.findSite(site.name()));
  }

  private static int countPossibleReviews(Command command) {
    return command.getReview().hasCreate()
        ? 1
        : command.getPush().getUpdatesList().stream()
            .mapToInt(update -> update.getReviewUpload().getCommitsCount())
            .sum();
  }
}
