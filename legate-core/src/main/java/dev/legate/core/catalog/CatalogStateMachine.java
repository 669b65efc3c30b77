package dev.legate.core.catalog;

import dev.legate.core.ChangeContext;
import dev.legate.core.CommandContext;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CatalogCommand;

/** Evaluates catalog commands at the primary and applies catalog changes at every site. */
public final class CatalogStateMachine {
  private CatalogStateMachine() {}

  public static void handle(CommandContext context, CatalogCommand command) {}

  public static void apply(ChangeContext context, CatalogChange change) {}
}
