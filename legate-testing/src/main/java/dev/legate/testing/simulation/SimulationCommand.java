package dev.legate.testing.simulation;

import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Runs the simulator or the model search from the command line. */
@CommandLine.Command(
    name = "simulate",
    mixinStandardHelpOptions = true,
    description = "Check the protocol between sites without a cluster.")
public final class SimulationCommand {
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulationCommand()).execute(arguments));
  }

  @CommandLine.Command(
      name = "seeds",
      mixinStandardHelpOptions = true,
      description = "Run seeded random schedules.")
  int runSeeds(
      @Option(names = "--first", defaultValue = "0") long firstSeed,
      @Option(names = "--count", defaultValue = "1000") long seedCount) {
    LongAdder writeCount = new LongAdder();
    LongAdder failureCount = new LongAdder();
    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .forEach(seed -> {
          try {
            writeCount.add(
                Simulation.run(seed)
                    + Simulation.runWithSettingsChanges(seed)
                    + Simulation.runWithFailovers(seed)
                    + Simulation.runWithSwitchovers(seed)
                    + Simulation.runWithSubscriptions(seed)
                    + Simulation.runWithProvisionalBranches(seed)
                    + RepeatSimulation.run(seed));
          } catch (Violation e) {
            failureCount.increment();
            System.out.println(e.getMessage());
          }
        });
    System.out.printf(
        "%d seeds, %d committed writes, %d violations%n",
        seedCount, writeCount.sum(), failureCount.sum());
    return failureCount.sum() == 0 ? 0 : 1;
  }

  @CommandLine.Command(
      name = "model",
      mixinStandardHelpOptions = true,
      description = "Search all schedules within bounds.")
  void searchModel(
      @Option(names = "--sites", defaultValue = "2", description = "2 or 3") int siteCount,
      @Option(names = "--operations", defaultValue = "4") int operationCount,
      @Option(names = "--merge", description = "Start with a review, and add the steps of a merge.")
          boolean merge,
      @Option(names = "--failovers", description = "Search promotions, rejoins and restores.")
          boolean failovers,
      @Option(
              names = "--provisional",
              description = "Search provisional branches and their claims instead.")
          boolean provisional) {
    int stateCount =
        failovers
            ? ModelSearch.searchFailovers(siteCount, operationCount)
            : provisional
                ? ModelSearch.searchWithProvisionalBranches(siteCount, operationCount)
                : merge
                    ? ModelSearch.searchWithReview(siteCount, operationCount)
                    : ModelSearch.search(siteCount, operationCount);
    System.out.printf("%d states, no violation%n", stateCount);
  }
}
