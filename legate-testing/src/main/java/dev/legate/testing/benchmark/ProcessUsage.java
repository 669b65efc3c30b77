package dev.legate.testing.benchmark;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** The resources that processes have used, including those of their live and exited descendants. */
public record ProcessUsage(Duration cpuTime, long residentBytes) {
  private static final long MILLIS_PER_TICK = 10;
  private static final long PAGE_BYTES = 4096;

  /**
   * Indexes of utime (followed by stime, cutime and cstime) and rss after the name; see proc(5).
   */
  private static final int CPU_FIELD_INDEX = 11;

  private static final int RSS_FIELD_INDEX = 21;

  public static ProcessUsage read(List<ProcessHandle> roots) {
    long ticks = 0;
    long pages = 0;
    for (ProcessHandle process :
        roots.stream()
            .flatMap(root -> Stream.concat(Stream.of(root), root.descendants()))
            .toList()) {
      try {
        String stat = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
        List<String> fields =
            Splitter.on(' ').splitToList(stat.substring(stat.lastIndexOf(')') + 2));
        ticks +=
            fields.subList(CPU_FIELD_INDEX, CPU_FIELD_INDEX + 4).stream()
                .mapToLong(Long::parseLong)
                .sum();
        pages += Long.parseLong(fields.get(RSS_FIELD_INDEX));
      } catch (IOException e) {
        // The process has just exited, and its time now counts at its parent.
      }
    }
    return new ProcessUsage(Duration.ofMillis(ticks * MILLIS_PER_TICK), pages * PAGE_BYTES);
  }

  public double computeCpuMillisPerOperation(ProcessUsage earlier, long operationCount) {
    return (double) cpuTime.minus(earlier.cpuTime).toMillis() / operationCount;
  }
}
