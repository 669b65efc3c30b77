package dev.legate.testing.benchmark.link;

import static com.google.common.base.Preconditions.checkArgument;

import dev.legate.cli.local.LocalCluster;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects a {@link PacketLink} instead of the local cluster's TCP proxies. */
public final class PacketLinkOptions {
  @Option(
      names = "--packets",
      description = "Sends 1,500-byte packets between the sites, in a new network namespace.")
  private boolean isEnabled;

  @Option(names = "--loss", description = "With --packets, the percentage lost in each direction.")
  private double lossPercent;

  @Option(
      names = "--congestion-control",
      description = "With --packets, the algorithm of the link's route, such as cubic or bbr.")
  private @Nullable String congestionControl;

  /** Connects the sites of {@code cluster}, which has not started yet, until this JVM exits. */
  public void connectSites(LocalCluster cluster) {
    checkArgument(
        isEnabled || (lossPercent == 0 && congestionControl == null),
        "--loss and --congestion-control need --packets");
    checkArgument(
        lossPercent >= 0 && lossPercent < 100, "--loss=%s is not a percentage", lossPercent);
    if (isEnabled) {
      PacketLink.start(cluster, lossPercent / 100, Optional.ofNullable(congestionControl));
    }
  }
}
