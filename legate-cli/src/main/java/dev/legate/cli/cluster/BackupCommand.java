package dev.legate.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.legate.cli.CommandException;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.RestClient;
import dev.legate.cluster.DurableFiles;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.admin.BackupArchive;
import dev.legate.cluster.admin.BackupRestorer;
import dev.legate.cluster.proto.BackupManifest;
import dev.legate.core.ProjectView;
import dev.legate.core.site.Membership;
import dev.legate.federation.site.LocalSite;
import dev.legate.server.config.NodeConfig;
import dev.legate.server.http.Json;
import dev.legate.storage.NodeStore;
import dev.legate.storage.io.Disk;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code legate backup} commands. */
@Command(name = "backup", description = "Back up a site and restore it.")
public final class BackupCommand {
  @Spec private @Nullable CommandSpec spec;

  @Command(
      name = "create",
      description = "Download and verify a backup of the whole site, which keeps serving.")
  void createBackup(@Mixin ClientOptions options, @Parameters(paramLabel = "FILE") Path file)
      throws IOException {
    if (Files.exists(file)) {
      throw new CommandException(file + " already exists");
    }
    RestClient client = options.createClient();
    HttpRequest request =
        client
            .newRequest("/api/legate/v1/backup")
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();
    // A temporary file is readable by its owner only, and the backup holds every secret of the
    // site.
    Path partial = Files.createTempFile(file.toAbsolutePath().getParent(), "backup", ".partial");
    try (InputStream content = client.openStream(request);
        FileOutputStream output = new FileOutputStream(partial.toFile())) {
      long size = content.transferTo(output);
      output.getFD().sync();
      String site;
      try (BackupArchive archive = BackupArchive.open(partial)) {
        site = archive.manifest().getSite();
      }
      DurableFiles.move(partial, file);
      options.printResult(
          Json.object().put("file", file.toString()).put("site", site).put("size", size),
          "Wrote a backup of site %s to %s (%d bytes)".formatted(site, file, size));
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  @Command(
      name = "restore",
      description = {
        "Fill a node's empty data directory from a backup.",
        "Run it with the same file on every node that the configuration lists, then start them."
      })
  void restoreBackup(@Mixin ConfigOption configOption, @Parameters(paramLabel = "FILE") Path file)
      throws IOException {
    NodeConfig config = configOption.load();
    // The data directory may be the root of a file system.
    if (Disk.listDirectory(config.dataDirectory()).stream()
        .anyMatch(path -> !path.endsWith("lost+found"))) {
      throw new CommandException(
          "The data directory %s is not empty; move its content away first"
              .formatted(config.dataDirectory()));
    }
    try (BackupArchive archive = BackupArchive.open(file)) {
      BackupManifest manifest = archive.manifest();
      if (!manifest.getSite().equals(config.site())) {
        throw new CommandException(
            "The backup is of site %s, but %s belongs to site %s"
                .formatted(manifest.getSite(), config.node(), config.site()));
      }
      try (NodeStore store = ConfigOption.openStore(config)) {
        List<Integer> shardIds =
            BackupRestorer.restore(archive, config.toNodeSettings(), store, LocalSite.RESTORED_KEY);
        requireNonNull(spec)
            .commandLine()
            .getOut()
            .printf(
                "Restored shards %s on %s as of %s.%n",
                shardIds, config.node(), Instant.ofEpochMilli(manifest.getStartedAtMillis()));
        ProjectView catalog =
            new ProjectView(
                store.openShard(SiteCluster.METADATA_SHARD_ID).reader(),
                config.site(),
                ProjectView.CATALOG_ID);
        // Checked last, because the restored data can still be read and exported.
        Membership.requireUsableIncarnation(
            config.site(), LocalSite.readIncarnation(catalog, config.site()) + 1);
      }
      if (config.federation().sites().size() <= 1) {
        requireNonNull(spec)
            .commandLine()
            .getOut()
            .println(
                "Without a replica, the site stays read-only until you run `legate site recover --restores-since-backup COUNT`.");
      }
    }
  }
}
