package dev.legate.cli.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** File operations on a cluster directory. Failures are {@link UncheckedIOException}s. */
public final class LocalFiles {
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .registerModule(new JavaTimeModule())
          .disable(SerializationFeature.WRITE_DURATIONS_AS_TIMESTAMPS);

  private LocalFiles() {}

  static <T> T readJson(Path file, Class<T> type) {
    try {
      return JSON.readValue(file.toFile(), type);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void writeJson(Path file, Object value) {
    writeText(file, JSON.valueToTree(value).toPrettyString() + "\n");
  }

  /** Replaces {@code file} atomically with one that only its owner can read. */
  static void writeText(Path file, String text) {
    try {
      Path directory = Files.createDirectories(file.toAbsolutePath().getParent());
      Path temporaryFile = Files.createTempFile(directory, null, null);
      Files.move(Files.writeString(temporaryFile, text), file, ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Copies a file or a directory to {@code target}, which must not exist. */
  public static void copyRecursively(Path source, Path target) {
    try (Stream<Path> paths = Files.walk(source)) {
      MoreFiles.createParentDirectories(target);
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path).toString()), COPY_ATTRIBUTES);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes {@code path} if it exists. */
  public static void deleteRecursively(Path path) {
    try {
      if (Files.exists(path)) {
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
