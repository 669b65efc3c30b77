package dev.legate.testing.cluster;

import dev.legate.cli.LegateCommand;
import dev.legate.cli.local.NodeRuntime;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Starts the {@code legate} command with the JVM options of the launch scripts. */
public final class CliProcess {
  private static final NodeRuntime RUNTIME = NodeRuntime.ofCurrentJvm();

  /** The class archive needs packaged modules. Each test JVM has its own, and so one writer. */
  private static final Optional<Path> ARCHIVE =
      RUNTIME
          .locateAotCache()
          .map(
              cache -> cache.resolveSibling("cli-%d.jsa".formatted(ProcessHandle.current().pid())));

  static {
    ARCHIVE.ifPresent(file -> file.toFile().deleteOnExit());
  }

  private CliProcess() {}

  public static ProcessBuilder prepareProcess(List<String> arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-Xlog:disable");
    List<String> command = builder.command();
    ARCHIVE.ifPresent(file ->
        command.addAll(List.of("-XX:+AutoCreateSharedArchive", "-XX:SharedArchiveFile=" + file)));
    command.add(LegateCommand.class.getName());
    command.addAll(arguments);
    builder.environment().put("CLASSPATH", RUNTIME.formatClassPath());
    return builder;
  }
}
