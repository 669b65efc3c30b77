package dev.legate.testing.cluster;

import com.google.common.io.Resources;
import dev.legate.testing.client.ProcessResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;

/**
 * Injects a {@link DiskFault} into the process that uses one data directory, through a preloaded
 * library. It needs Linux and a C compiler, but no privileges. A fault outlasts restarts.
 */
public final class DiskFaultInjector {
  private static final String SOURCE_NAME = "disk_faults.c";

  private final Path dataDirectory;
  private final Path controlLink;
  private final Path hitLog;

  public DiskFaultInjector(Path dataDirectory) {
    try {
      // The library compares it with the paths in /proc/self/fd.
      this.dataDirectory = dataDirectory.toFile().getCanonicalFile().toPath();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    controlLink = Path.of(this.dataDirectory + ".fault");
    hitLog = Path.of(this.dataDirectory + ".hits");
  }

  /** Returns the path of the compiled library. */
  public static Path compileLibrary(Path outputDirectory) {
    Path source = outputDirectory.resolve(SOURCE_NAME);
    Path library = outputDirectory.resolve("disk_faults.so").toAbsolutePath();
    try {
      Files.write(
          source, Resources.toByteArray(Resources.getResource(DiskFault.class, SOURCE_NAME)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    var compiler =
        new ProcessBuilder(
            "cc", "-shared", "-fPIC", "-o", library.toString(), source.toString(), "-ldl");
    ProcessResult.run(compiler, ClusterClient.TIMEOUT).requireSuccess();
    return library;
  }

  /** Returns the environment variables with which the process must start. */
  public Map<String, String> getEnvironment(Path library) {
    return Map.of(
        "LD_PRELOAD", library.toString(), "DISK_FAULT_DIRECTORY", dataDirectory.toString());
  }

  public void injectFault(DiskFault fault) {
    injectFault(fault, "*");
  }

  /**
   * Atomically replaces the active fault.
   *
   * @param pathGlob selects absolute paths as {@code fnmatch(3)} does with {@code FNM_EXTMATCH}.
   *     Wildcards match slashes, and the path of a synced directory ends with one.
   */
  public void injectFault(DiskFault fault, String pathGlob) {
    try {
      Files.writeString(hitLog, "");
      // The parentheses keep Path from removing a final slash.
      Path target = Path.of("%s:@(%s)".formatted(fault, pathGlob));
      Path link = Files.createSymbolicLink(Path.of(controlLink + ".new"), target);
      Files.move(link, controlLink, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the path of each call that the last injected fault has failed or blocked. */
  public List<String> listAffectedPaths() {
    try {
      return Files.readAllLines(hitLog);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void clearFault() {
    try {
      Files.deleteIfExists(controlLink);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
