package dev.legate.testing.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The outcome of a finished child process. */
public record ProcessResult(List<String> command, int exitCode, String stdout, String stderr) {
  /** The exit code of a process that was killed at its timeout, as with {@code timeout(1)}. */
  public static final int TIMEOUT_EXIT_CODE = 124;

  /** Runs a process without input, killing it and its descendants after {@code timeout}. */
  public static ProcessResult run(ProcessBuilder builder, Duration timeout) {
    try {
      Process process = builder.start();
      process.getOutputStream().close();
      CompletableFuture<String> stdout = readInBackground(process.getInputStream());
      CompletableFuture<String> stderr = readInBackground(process.getErrorStream());
      int exitCode;
      try {
        exitCode = process.waitFor(timeout) ? process.exitValue() : TIMEOUT_EXIT_CODE;
      } finally {
        if (process.isAlive()) {
          process.descendants().forEach(ProcessHandle::destroyForcibly);
          process.toHandle().destroyForcibly();
        }
      }
      return new ProcessResult(builder.command(), exitCode, stdout.join(), stderr.join());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("Interrupted while running " + builder.command(), e);
    }
  }

  public boolean isSuccessful() {
    return exitCode == 0;
  }

  /** Returns standard output followed by standard error. */
  public String output() {
    return stdout + stderr;
  }

  public ProcessResult requireSuccess() {
    if (!isSuccessful()) {
      throw new AssertionError("%s exited with %d:%n%s".formatted(command, exitCode, output()));
    }
    return this;
  }

  private static CompletableFuture<String> readInBackground(InputStream stream) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (stream) {
            return new String(stream.readAllBytes(), UTF_8);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        task -> Thread.ofPlatform().daemon().start(task));
  }
}
