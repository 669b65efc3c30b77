package dev.legate.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.legate.cli.CommandException;
import dev.legate.cluster.admin.Salvage;
import dev.legate.cluster.backup.BackupDirectory;
import dev.legate.core.RefusedException;
import dev.legate.server.config.NodeConfig;
import dev.legate.storage.NodeStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code legate backup salvage} command. */
@Command(
    name = "salvage",
    description = {
      "Make a backup from the stopped survivors of a site that has lost a majority of its nodes.",
      "Run it on each survivor in turn, with the same new directory. The backup can lack the latest writes, and a survivor cannot start afterwards."
    })
final class SalvageCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;
  @Mixin private final ConfigOption configOption = new ConfigOption();

  @Option(
      names = "--survivors",
      required = true,
      split = ",",
      paramLabel = "NODE",
      description = "All nodes of the site that still have their data, including this one.")
  private Set<String> survivors = new TreeSet<>();

  @Parameters(paramLabel = "DIRECTORY")
  private @Nullable Path path;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = configOption.load();
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    BackupDirectory directory = new BackupDirectory(requireNonNull(path));
    try (NodeStore store = ConfigOption.openStore(config);
        var _ = directory.lock()) {
      Salvage.Result result =
          new Salvage(
                  config.toNodeSettings(), store, directory, loss -> out.println("Omitted " + loss))
              .addNode(survivors);
      result
          .manifestFile()
          .ifPresentOrElse(
              file ->
                  out.printf(
                      "Wrote the backup %s. Move the data directories away, and run `legate backup restore` on each node of the site.%n",
                      file),
              () ->
                  out.printf(
                      "Added %s. Repeat the command with this directory on %s.%n",
                      config.node(), String.join(", ", result.remainingSurvivors())));
    } catch (RefusedException e) {
      throw new CommandException(e.getRefusal().getMessage(), e);
    }
    return 0;
  }
}
