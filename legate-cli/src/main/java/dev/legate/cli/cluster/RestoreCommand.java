package dev.legate.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.legate.cli.CommandException;
import dev.legate.cluster.admin.BackupRestorer;
import dev.legate.cluster.backup.Backup;
import dev.legate.cluster.proto.BackupManifest;
import dev.legate.cluster.witness.DiskIdentities;
import dev.legate.cluster.witness.WitnessDirectory;
import dev.legate.core.ProjectView;
import dev.legate.server.auth.LocalSuspensions;
import dev.legate.server.config.NodeConfig;
import dev.legate.storage.NodeStore;
import dev.legate.storage.io.Disk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code legate backup restore} command. */
@Command(
    name = "restore",
    description = {
      "Fill a node's empty data directory from a backup.",
      "Run it with the same backup on every node that the configuration lists, then start them."
    })
final class RestoreCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private final ConfigOption configOption = new ConfigOption();

  @Option(
      names = "--new-witness",
      description =
          "The site's witness was lost too. Only peers can then exclude the incarnations after the backup.")
  private boolean isNewWitness;

  @Option(
      names = "--confirm-suspensions",
      description =
          "Restore the local suspensions of a backup of format 3, which may have ended since.")
  private boolean confirmsSuspensions;

  @Parameters(
      paramLabel = "BACKUP",
      description = "A backup directory, for its latest backup, or one of its .manifest files.")
  private @Nullable Path file;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = configOption.load();
    if (!Disk.listUserFiles(config.dataDirectory()).isEmpty()) {
      throw new CommandException(
          "The data directory %s is not empty; move its content away first"
              .formatted(config.dataDirectory()));
    }
    try (Backup backup = Backup.open(requireNonNull(file))) {
      BackupManifest manifest = backup.manifest();
      if (!manifest.getSite().equals(config.site())) {
        throw new CommandException(
            "The backup is of site %s, but %s belongs to site %s"
                .formatted(manifest.getSite(), config.node(), config.site()));
      }
      List<Integer> shardIds = restoreShards(backup, config, openWitness(config));
      requireNonNull(spec)
          .commandLine()
          .getOut()
          .printf(
              "Restored shards %1$s on %2$s as of %3$s.%nStart the nodes. Then run `legate site rejoin %4$s` at the primary, or `legate site promote --confirm %4$s` here if no other site can be the primary.%n",
              shardIds,
              config.node(),
              Instant.ofEpochMilli(manifest.getStartedAtMillis()),
              config.site());
    }
    return 0;
  }

  private List<Integer> restoreShards(Backup backup, NodeConfig config, WitnessDirectory witness)
      throws IOException {
    try (NodeStore store = ConfigOption.openStore(config)) {
      List<Integer> shardIds =
          BackupRestorer.restore(
              backup,
              config.toNodeSettings(),
              store,
              catalog -> requireConfirmations(catalog, config, witness));
      if (isNewWitness) {
        witness.initialize(/* ordinal= */ 0);
      }
      return shardIds;
    } catch (IOException | CommandException e) {
      // Leaves the directory as it was, so that the command can be repeated.
      for (Path path : Disk.listUserFiles(config.dataDirectory())) {
        Disk.deleteRecursively(path);
      }
      throw e;
    }
  }

  private void requireConfirmations(
      ProjectView catalog, NodeConfig config, WitnessDirectory witness) {
    if (!isNewWitness && !witness.isInitialized() && DiskIdentities.read(catalog).getWitnessed()) {
      throw new CommandException(
          "cluster.witnessDirectory=%s has no files of site %s. Mount the site's witness, or add --new-witness if it is lost"
              .formatted(config.cluster().witnessDirectory(), config.site()));
    }
    List<String> logins = LocalSuspensions.listLegacyLogins(catalog);
    if (!confirmsSuspensions && !logins.isEmpty()) {
      throw new CommandException(
          "The backup suspends %s at this site, and no peer can tell whether that has ended since. Add --confirm-suspensions, and afterwards end those that no longer hold"
              .formatted(String.join(", ", logins)));
    }
  }

  private static WitnessDirectory openWitness(NodeConfig config) throws IOException {
    Path path = config.cluster().witnessDirectory();
    if (path == null) {
      throw new CommandException(
          "A restored site takes its incarnation from a witness; set cluster.witnessDirectory");
    }
    WitnessDirectory witness = new WitnessDirectory(path, config.site());
    witness.requireWritable();
    return witness;
  }
}
