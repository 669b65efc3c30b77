package dev.legate.testing.benchmark;

import dev.legate.server.config.Units;
import dev.legate.testing.benchmark.fault.FaultLoadBenchmark;
import dev.legate.testing.benchmark.fault.FaultReport;
import dev.legate.testing.benchmark.federation.BacklogBenchmark;
import dev.legate.testing.benchmark.federation.BranchNameBenchmark;
import dev.legate.testing.benchmark.federation.BranchRateBenchmark;
import dev.legate.testing.benchmark.federation.DiskBenchmark;
import dev.legate.testing.benchmark.federation.DrainBenchmark;
import dev.legate.testing.benchmark.federation.HandoffBenchmark;
import dev.legate.testing.benchmark.federation.InstallationLoad;
import dev.legate.testing.benchmark.federation.LinkBenchmark;
import dev.legate.testing.benchmark.federation.ManySitesBenchmark;
import dev.legate.testing.benchmark.federation.NewBranchBenchmark;
import dev.legate.testing.benchmark.federation.NumberBenchmark;
import dev.legate.testing.benchmark.federation.ReplicationBenchmark;
import dev.legate.testing.benchmark.federation.SharedBranchBenchmark;
import dev.legate.testing.benchmark.federation.SiteRoleBenchmark;
import dev.legate.testing.benchmark.overload.OverloadBenchmark;
import dev.legate.testing.benchmark.overload.RestartBenchmark;
import dev.legate.testing.benchmark.push.ComparisonBenchmark;
import dev.legate.testing.benchmark.push.LargePushBenchmark;
import dev.legate.testing.benchmark.push.LatencyBenchmark;
import dev.legate.testing.benchmark.push.MonorepoBenchmark;
import dev.legate.testing.benchmark.push.PeakBenchmark;
import dev.legate.testing.benchmark.push.PushKindsBenchmark;
import dev.legate.testing.benchmark.push.PushSizeBenchmark;
import dev.legate.testing.benchmark.push.ReadLoadBenchmark;
import dev.legate.testing.benchmark.push.ThroughputBenchmark;
import dev.legate.testing.benchmark.push.WarmUpBenchmark;
import dev.legate.testing.benchmark.storage.FetchBenchmark;
import dev.legate.testing.benchmark.storage.IngestBenchmark;
import dev.legate.testing.benchmark.storage.ReadBenchmark;
import dev.legate.testing.benchmark.storage.StoreBenchmark;
import dev.legate.testing.benchmark.web.FeatureBenchmark;
import dev.legate.testing.benchmark.web.PageBenchmark;
import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code scripts/benchmark}. */
@Command(
    name = "benchmark",
    description = "Measures Legate on this machine. Needs Linux.",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    scope = ScopeType.INHERIT,
    subcommands = {
      LatencyBenchmark.class,
      PushKindsBenchmark.class,
      PushSizeBenchmark.class,
      PageBenchmark.class,
      FeatureBenchmark.class,
      ThroughputBenchmark.class,
      ComparisonBenchmark.class,
      IngestBenchmark.class,
      StoreBenchmark.class,
      ReadBenchmark.class,
      FetchBenchmark.class,
      ReviewBenchmark.class,
      WarmUpBenchmark.class,
      PeakBenchmark.class,
      OverloadBenchmark.class,
      RestartBenchmark.class,
      ReadLoadBenchmark.class,
      MonorepoBenchmark.class,
      LargePushBenchmark.class,
      NumberBenchmark.class,
      BacklogBenchmark.class,
      DrainBenchmark.class,
      LinkBenchmark.class,
      DiskBenchmark.class,
      ReplicationBenchmark.class,
      SharedBranchBenchmark.class,
      HandoffBenchmark.class,
      NewBranchBenchmark.class,
      BranchNameBenchmark.class,
      BranchRateBenchmark.class,
      CatalogBenchmark.class,
      ConsensusBenchmark.class,
      FailoverBenchmark.class,
      FaultLoadBenchmark.class,
      FaultReport.class,
      InstallationLoad.class,
      ScaleOutBenchmark.class,
      SiteRoleBenchmark.class,
      ManySitesBenchmark.class,
    })
public final class BenchmarkCommand {
  private BenchmarkCommand() {}

  public static void main(String[] arguments) {
    Locale.setDefault(Locale.ROOT);
    System.exit(
        new CommandLine(new BenchmarkCommand())
            .registerConverter(Duration.class, Units::parseDuration)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }
}
