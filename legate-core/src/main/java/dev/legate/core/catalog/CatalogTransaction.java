package dev.legate.core.catalog;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.CatalogChange;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Refusal.Code;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** What the handlers of one catalog command read and emit. */
record CatalogTransaction(CommandContext context, CatalogView catalog) {
  /** The most entities that one step of a deletion examines. */
  private static final int STEP_SIZE = 1000;

  CatalogTransaction(CommandContext context) {
    this(context, new CatalogView(context.view()));
  }

  /** Allocates the ID of a new entity and reports it as the command's result. */
  long allocateId() {
    long id = context.allocateId();
    context.result().getCatalogBuilder().setId(id);
    return id;
  }

  long timeMillis() {
    return context.timeMillis();
  }

  void put(CatalogChange.Builder entity) {
    if (Revocations.reducesAccess(catalog, entity.build())) {
      context.result().getCatalogBuilder().setRevocation(true);
    }
    context.emit(Change.newBuilder().setCatalog(entity));
  }

  void remove(CatalogChange.Builder entity) {
    put(
        entity
            .setRemoved(true)
            .setSignInMillis(context.command().getCatalog().getSignIn().getTimeMillis()));
  }

  /** Passes one step's share of {@code entities} to {@code action}, and returns the next one. */
  static <T> Optional<T> runStep(Stream<T> entities, Consumer<T> action) {
    List<T> step = entities.limit(STEP_SIZE + 1).toList();
    step.stream().limit(STEP_SIZE).forEach(action);
    return step.stream().skip(STEP_SIZE).findFirst();
  }

  /** Returns whether all {@code entities} are removed. If not, it requests another step. */
  @CanIgnoreReturnValue
  boolean removeInSteps(Stream<CatalogChange.Builder> entities) {
    boolean complete = runStep(entities, this::remove).isEmpty();
    if (!complete) {
      requestNextStep(/* firstProjectId= */ 0);
    }
    return complete;
  }

  void requestNextStep(long firstProjectId) {
    context
        .result()
        .getCatalogBuilder()
        .setNextStep(context.command().getCatalog().toBuilder().setFirstProjectId(firstProjectId));
  }

  static void requireAbsent(Optional<?> existing, String description) {
    if (existing.isPresent()) {
      throw new RefusedException(Code.ALREADY_EXISTS, description + " already exists");
    }
  }
}
