package dev.legate.cli.local;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.legate.cli.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reserves port ranges for clusters that start at the same time.
 *
 * <p>A reservation is a byte-range lock on a shared file, held until its release or this JVM's
 * exit. By then, the listeners of a cluster that still runs show that the range is in use.
 */
public final class PortAllocator {
  // Ephemeral ranges start as low as 16384, and a client socket must not take a killed node's port.
  private static final int FIRST_PORT = 10_100;
  private static final int BLOCK_SIZE = 50;
  private static final int BLOCK_COUNT = 120;

  private static final Map<Integer, FileLock> locksByBasePort = new HashMap<>();
  private static @Nullable FileChannel lockChannel;

  private PortAllocator() {}

  /** Returns the first of {@code portCount} free ports. One {@code seed} prefers one range. */
  public static synchronized int reserveRange(int portCount, int seed) {
    for (int attempt = 0; attempt < BLOCK_COUNT; attempt++) {
      int basePort = FIRST_PORT + Math.floorMod(seed + attempt, BLOCK_COUNT) * BLOCK_SIZE;
      if (tryReserve(basePort, portCount)) {
        return basePort;
      }
    }
    throw new CommandException("No %d consecutive ports are free".formatted(portCount));
  }

  /** Ends this JVM's reservation at {@code basePort}, if it has one. */
  static synchronized void releaseRange(int basePort) {
    FileLock lock = locksByBasePort.remove(basePort);
    try {
      if (lock != null) {
        lock.release();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static OptionalInt findUsedPort(int basePort, int portCount) {
    return IntStream.range(basePort, basePort + portCount)
        .filter(port -> !isFree(port))
        .findFirst();
  }

  private static boolean tryReserve(int basePort, int portCount) {
    try {
      if (lockChannel == null) {
        String fileName = "legate-ports-%s.lock".formatted(System.getProperty("user.name"));
        Path file = Path.of(System.getProperty("java.io.tmpdir"), fileName);
        lockChannel = FileChannel.open(file, CREATE, WRITE, NOFOLLOW_LINKS);
      }
      FileLock lock = lockChannel.tryLock(basePort, portCount, /* shared= */ false);
      if (lock == null) {
        return false;
      }
      if (findUsedPort(basePort, portCount).isPresent()) {
        lock.release();
        return false;
      }
      locksByBasePort.put(basePort, lock);
      return true;
    } catch (OverlappingFileLockException e) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(ClusterLayout.toAddress(port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
