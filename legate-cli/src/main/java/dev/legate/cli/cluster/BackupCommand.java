package dev.legate.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.legate.cli.CommandException;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cluster.backup.BackupDirectory;
import dev.legate.cluster.backup.BackupSource;
import dev.legate.cluster.backup.BackupWriter;
import dev.legate.server.http.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code legate backup} commands. */
@Command(
    name = "backup",
    description = "Back up a site and restore it.",
    subcommands = {RestoreCommand.class, SalvageCommand.class})
public final class BackupCommand {
  @Spec private @Nullable CommandSpec spec;

  @Command(
      name = "create",
      description = {
        "Add a backup of the whole site, which keeps serving, to a directory.",
        "Rows and files that the directory has from earlier backups are not downloaded again."
      })
  void createBackup(
      @Mixin ClientOptions options,
      @Option(
              names = "--parallel",
              paramLabel = "COUNT",
              defaultValue = "8",
              description = "Concurrent downloads (default: ${DEFAULT-VALUE}).")
          int connectionCount,
      @Option(
              names = "--keep",
              paramLabel = "COUNT",
              description = "Afterwards, delete all but the latest COUNT backups.")
          Optional<Integer> keptCount,
      @Parameters(paramLabel = "DIRECTORY") Path path)
      throws IOException {
    if (connectionCount < 1 || keptCount.orElse(1) < 1) {
      throw new CommandException("--parallel and --keep must be at least 1");
    }
    BackupSource source = new RestBackupSource(options.createClient());
    BackupDirectory directory = new BackupDirectory(path);
    PrintWriter errors = requireNonNull(spec).commandLine().getErr();
    try (var _ = directory.lock()) {
      BackupWriter.Result result =
          new BackupWriter(
                  source,
                  directory,
                  connectionCount,
                  failure -> errors.println(failure + "; retrying"))
              .writeBackup();
      try {
        options.createClient().post("/api/legate/v1/backups/completion", null);
      } catch (CommandException e) {
        errors.println(
            "The backup is complete, but the site's status will not show it: " + e.getMessage());
      }
      if (keptCount.isPresent()) {
        directory.deleteOldBackups(keptCount.get());
      }
      options.printResult(
          Json.object()
              .put("file", result.manifestFile().toString())
              .put("site", result.site())
              .put("size", result.totalBytes())
              .put("addedSize", result.addedBytes()),
          "Wrote a backup of site %s to %s (%d bytes, of which %d were downloaded)"
              .formatted(
                  result.site(), result.manifestFile(), result.totalBytes(), result.addedBytes()));
      if (!result.lostHashes().isEmpty()) {
        throw new CommandException(
            "The backup can be restored, but lacks these LFS objects or assets, which no node has. Upload them again:\n"
                + String.join("\n", result.lostHashes()));
      }
    }
  }

  @Command(
      name = "verify",
      description = "Check that all backups in a directory are complete and undamaged.")
  void verifyBackups(@Parameters(paramLabel = "DIRECTORY") Path path) throws IOException {
    List<String> failedHashes = new BackupDirectory(path).verifyBackups();
    if (!failedHashes.isEmpty()) {
      throw new CommandException(
          "These files are missing or damaged. Run `legate backup create`, which downloads those that the site still has, and names the LFS objects and assets to upload again:\n"
              + String.join("\n", failedHashes));
    }
    requireNonNull(spec).commandLine().getOut().println("All backups in " + path + " are intact.");
  }
}
