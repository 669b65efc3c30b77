package dev.legate.cli.local;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ParentCommand;

/** A command below {@link LocalCommand}, which holds the {@code --dir} option. */
abstract class LocalSubcommand {
  @ParentCommand private @Nullable LocalCommand parent;

  final LocalCommand getParent() {
    return Objects.requireNonNull(parent);
  }
}
