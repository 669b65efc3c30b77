package dev.legate.core.catalog;

import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.CatalogResult;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Refusal.Code;
import java.util.Optional;

/** What the handlers of one catalog command read and emit. */
record CatalogTransaction(CommandContext context, CatalogView catalog) {
  CatalogTransaction(CommandContext context) {
    this(context, new CatalogView(context.view()));
  }

  /** Allocates the ID of a new entity and reports it as the command's result. */
  long allocateId() {
    long id = context.allocateId();
    context.result().setCatalog(CatalogResult.newBuilder().setId(id));
    return id;
  }

  long timeMillis() {
    return context.timeMillis();
  }

  void put(CatalogChange.Builder entity) {
    context.emit(Change.newBuilder().setCatalog(entity));
  }

  void remove(CatalogChange.Builder entity) {
    put(entity.setRemoved(true));
  }

  static void requireAbsent(Optional<?> existing, String description) {
    if (existing.isPresent()) {
      throw new RefusedException(Code.ALREADY_EXISTS, description + " already exists");
    }
  }
}
