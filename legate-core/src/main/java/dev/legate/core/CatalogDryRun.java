package dev.legate.core;

import dev.legate.core.catalog.CatalogStateMachine;
import dev.legate.core.proto.Command;

/** Evaluates a catalog command at any site, and discards its changes. */
public final class CatalogDryRun {
  private CatalogDryRun() {}

  /** Throws the refusal of the command's handler, if {@code catalog} is the primary's state. */
  public static void requireAcceptable(ProjectView catalog, Command command) {
    CatalogStateMachine.handle(
        new CommandContext(
            ReadSets.openScratchTables(catalog),
            catalog.state().getPrimary(),
            /* shardId= */ 0,
            command.toBuilder().setFormatVersion(FormatVersion.CURRENT).build(),
            ChangeAppliers::apply),
        command.getCatalog());
  }
}
