package dev.legate.cli.transfer;

import com.google.common.collect.Lists;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.transfer.HistorySummary.LfsPointer;
import java.io.FileNotFoundException;
import java.io.UncheckedIOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;

/**
 * Checks and uploads a project's LFS objects. It sends the requests itself, because settings such
 * as {@code lfs.allowIncompletePush} make {@code git lfs push} succeed without them.
 */
record LfsCopier(RestClient api, String projectUrl) {
  private static final int MAX_BATCH_SIZE = 1000;
  private static final int CONCURRENT_UPLOAD_COUNT = 8;
  private static final Duration UPLOAD_TIMEOUT = Duration.ofHours(12);

  /** Returns the file of {@code pointer} in the first of {@code gitDirectories} that has it. */
  static Optional<Path> findFile(List<Path> gitDirectories, LfsPointer pointer) {
    String oid = pointer.oid();
    return gitDirectories.stream()
        .map(directory ->
            directory.resolve("lfs", "objects", oid.substring(0, 2), oid.substring(2, 4), oid))
        .filter(Files::isRegularFile)
        .findFirst();
  }

  /** Refuses if {@code gitDirectories} lack one of {@code pointers}. */
  static void requireFiles(List<Path> gitDirectories, List<LfsPointer> pointers, String cause) {
    List<LfsPointer> missing =
        pointers.stream().filter(pointer -> findFile(gitDirectories, pointer).isEmpty()).toList();
    if (!missing.isEmpty()) {
      throw new CommandException(
          "%d LFS objects could not be read, such as %s; --skip-lfs copies only the pointers%s"
              .formatted(
                  missing.size(), missing.getFirst().oid(), cause.isEmpty() ? "" : "\n  " + cause));
    }
  }

  /** Returns those of {@code pointers} whose content the project cannot serve. */
  List<LfsPointer> listMissing(List<LfsPointer> pointers) {
    return Lists.partition(pointers, MAX_BATCH_SIZE).stream()
        .flatMap(batch ->
            api.post(
                    projectUrl + "/info/lfs/objects/batch",
                    Map.of("operation", "upload", "objects", batch))
                .path("objects")
                .valueStream())
        .filter(object -> object.has("actions") || object.has("error"))
        .map(object -> new LfsPointer(object.path("oid").asText(), object.path("size").asLong()))
        .toList();
  }

  /** Uploads those of {@code pointers} that one of {@code gitDirectories} has. */
  void uploadFiles(List<Path> gitDirectories, List<LfsPointer> pointers) {
    pointers.stream()
        .gather(
            Gatherers.mapConcurrent(
                CONCURRENT_UPLOAD_COUNT,
                pointer -> {
                  findFile(gitDirectories, pointer).ifPresent(file -> uploadFile(pointer, file));
                  return pointer;
                }))
        .forEach(_ -> {});
  }

  private void uploadFile(LfsPointer pointer, Path file) {
    String url = "%s/info/lfs/objects/%s/%d".formatted(projectUrl, pointer.oid(), pointer.size());
    try {
      api.send(
              api.withTimeout(UPLOAD_TIMEOUT)
                  .newRequest(url)
                  .header("Content-Type", "application/octet-stream")
                  .PUT(BodyPublishers.ofFile(file))
                  .build())
          .requireSuccess();
    } catch (FileNotFoundException e) {
      throw new UncheckedIOException(e);
    }
  }
}
