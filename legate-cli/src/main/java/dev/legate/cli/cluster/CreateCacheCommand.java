package dev.legate.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.legate.cli.CommandException;
import dev.legate.cli.local.AotCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(
    name = "create-cache",
    description = {
      "Create the JVM's AOT cache, which shortens a node's start.",
      "Run it after installing or upgrading Legate or Java. It runs a temporary local cluster."
    })
final class CreateCacheCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    AotCache cache =
        AotCache.forCurrentJvm()
            .orElseThrow(() -> new CommandException("An AOT cache needs a class path of jars"));
    Path directory = requireNonNull(cache.getFile().getParent());
    if (!Files.isWritable(directory)) {
      throw new CommandException(
          "Cannot write to %s. Run this command as its owner.".formatted(directory));
    }
    cache.createIfStale();
    requireNonNull(spec).commandLine().getOut().println(cache.getFile() + " is up to date.");
    return 0;
  }
}
