package dev.legate.testing.benchmark.workload;

import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Draws indexes with a probability proportional to {@code 1 / (index + 1)}. */
public final class Zipf {
  private final double[] cumulativeWeights;

  public Zipf(int count) {
    cumulativeWeights = IntStream.rangeClosed(1, count).mapToDouble(rank -> 1.0 / rank).toArray();
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  public int drawIndex() {
    double weight =
        ThreadLocalRandom.current().nextDouble(cumulativeWeights[cumulativeWeights.length - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return index >= 0 ? index : -index - 1;
  }
}
