package dev.legate.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.legate.cli.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * A JVM that outlives the command that started it. Its directory holds its arguments, process ID
 * and log, so any later command can control it.
 */
public final class ManagedProcess {
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration REAP_TIMEOUT = Duration.ofSeconds(5);
  private static final int LOG_TAIL_LINES = 25;

  private final Path directory;

  ManagedProcess(Path directory) {
    this.directory = directory;
  }

  /** Applies {@code action} to all {@code processes} at the same time, and waits for it. */
  public static void forEachConcurrently(
      List<ManagedProcess> processes, Consumer<ManagedProcess> action) {
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    for (ManagedProcess process : processes) {
      tasks.add(
          CompletableFuture.runAsync(() -> action.accept(process), Thread::startVirtualThread));
    }
    tasks.forEach(CompletableFuture::join);
  }

  public String getName() {
    return String.valueOf(directory.getFileName());
  }

  public Path getLogFile() {
    return directory.resolve("output.log");
  }

  public boolean isRunning() {
    return findHandle().isPresent();
  }

  /** Returns the running process. Its arguments are compared because process IDs are reused. */
  public Optional<ProcessHandle> findHandle() {
    if (!Files.exists(getPidFile())) {
      return Optional.empty();
    }
    Optional<List<String>> expectedArguments = Optional.of(List.of("@" + getArgumentFile()));
    return ProcessHandle.of(LocalFiles.readJson(getPidFile(), Long.class))
        .filter(handle -> handle.info().arguments().map(List::of).equals(expectedArguments));
  }

  public String readLogTail() {
    try {
      List<String> lines = new String(Files.readAllBytes(getLogFile()), UTF_8).lines().toList();
      return lines.stream().skip(Math.max(0, lines.size() - LOG_TAIL_LINES)).collect(joining("\n"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean hasEverStarted() {
    return Files.exists(getPidFile());
  }

  /** Runs {@code java} with {@code arguments}, unless the process is running already. */
  void start(List<String> arguments, Map<String, String> environment) {
    if (isRunning()) {
      return;
    }
    Path temporaryDirectory = getTemporaryDirectory();
    LocalFiles.deleteRecursively(temporaryDirectory);
    LocalFiles.writeText(
        getArgumentFile(),
        Stream.concat(Stream.of("-Djava.io.tmpdir=" + temporaryDirectory), arguments.stream())
            .map(ManagedProcess::quote)
            .collect(joining("\n")));
    try {
      Files.createDirectory(temporaryDirectory);
      ProcessBuilder builder =
          new ProcessBuilder(NodeRuntime.JAVA_COMMAND, "@" + getArgumentFile())
              .directory(directory.toFile())
              .redirectErrorStream(true)
              .redirectOutput(Redirect.appendTo(getLogFile().toFile()));
      builder.environment().putAll(environment);
      Process process = builder.start();
      process.getOutputStream().close();
      LocalFiles.writeJson(getPidFile(), process.pid());
      var _ = process.onExit().thenAccept(this::logExit);
      // The arguments are not visible until exec has finished.
      Polling.waitUntil(REAP_TIMEOUT, () -> isRunning() || !process.isAlive());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill() {
    ProcessHandle handle = findHandle().orElse(null);
    if (handle != null && handle.destroyForcibly() && !awaitExit(handle, SHUTDOWN_TIMEOUT)) {
      throw new CommandException("Process %d survived SIGKILL".formatted(handle.pid()));
    }
    // A killed JVM leaves its extracted native libraries behind.
    LocalFiles.deleteRecursively(getTemporaryDirectory());
  }

  /** Sends SIGTERM and waits for the exit, resorting to SIGKILL after a timeout. */
  public void stop() {
    stop(SHUTDOWN_TIMEOUT);
  }

  void stop(Duration timeout) {
    ProcessHandle handle = findHandle().orElse(null);
    if (handle != null && !isPaused() && handle.destroy()) {
      awaitExit(handle, timeout);
    }
    kill();
  }

  public void pause() {
    sendSignal(requireHandle(), "STOP");
    LocalFiles.writeText(getPauseMarker(), "");
  }

  public void resume() {
    sendSignal(requireHandle(), "CONT");
    LocalFiles.deleteRecursively(getPauseMarker());
  }

  public boolean isPaused() {
    return Files.exists(getPauseMarker()) && isRunning();
  }

  /** A process that a signal ends logs nothing itself. */
  private void logExit(Process process) {
    String line =
        "time=%s pid=%d exit_status=%d%n"
            .formatted(Instant.now(), process.pid(), process.exitValue());
    try {
      Files.writeString(getLogFile(), line, StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ProcessHandle requireHandle() {
    return findHandle().orElseThrow(() -> new CommandException(getName() + " is not running"));
  }

  private boolean awaitExit(ProcessHandle handle, Duration timeout) {
    if (!Polling.waitUntil(timeout, () -> !isRunning())) {
      return false;
    }
    // A process loses its arguments before it releases its ports. The wait for that is bounded
    // separately, because a container without an init process never reaps it.
    Polling.waitUntil(REAP_TIMEOUT, () -> !handle.isAlive());
    return true;
  }

  private static void sendSignal(ProcessHandle handle, String signal) {
    String command = "kill -%s %d".formatted(signal, handle.pid());
    try {
      new ProcessBuilder("sh", "-c", command).start().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String quote(String argument) {
    return '"' + argument.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  private Path getArgumentFile() {
    return directory.resolve("java.args");
  }

  private Path getTemporaryDirectory() {
    return directory.resolve("tmp");
  }

  private Path getPauseMarker() {
    return getTemporaryDirectory().resolve("paused");
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }
}
