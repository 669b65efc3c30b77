package dev.legate.core.rescue;

import com.google.common.base.Ascii;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LostRevocation;
import dev.legate.core.proto.Orphan;
import dev.legate.core.proto.OrphanBatch;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.site.SavedCopies;
import dev.legate.core.stream.LoggedRecord;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Rescues each orphan of a batch in a transaction of its own. A refused orphan is rescued change by
 * change, and the changes that are still refused are listed as unapplied edits.
 */
public final class OrphanBatchHandler {
  /** Runs {@code handler} as the evaluation of {@code command}, and returns its records. */
  public interface HandlerRunner {
    List<LoggedRecord> runHandler(
        MutableTables tables, Command command, Consumer<CommandContext> handler);
  }

  /** A repeat of the rescue can overcome any other refusal, which so refuses the whole batch. */
  private static final Set<Code> FINAL_CODES =
      Set.of(
          Code.INVALID,
          Code.NOT_FOUND,
          Code.ALREADY_EXISTS,
          Code.CONFLICT,
          Code.FORBIDDEN,
          Code.PROJECT_CLOSED);

  /** In characters. A notice must fit into the command that publishes it. */
  private static final int MAX_DESCRIPTION_LENGTH = 256 << 10;

  private final WriteBuffer buffer;
  private final String site;
  private final Command batch;
  private final HandlerRunner runner;
  private final List<LoggedRecord> records = new ArrayList<>();
  private Optional<RuntimeException> defect = Optional.empty();

  public OrphanBatchHandler(WriteBuffer buffer, String site, Command batch, HandlerRunner runner) {
    this.buffer = buffer;
    this.site = site;
    this.batch = batch;
    this.runner = runner;
  }

  /** Returns the written records. The first carries the objects of all. */
  public List<LoggedRecord> rescueOrphans() {
    MutableTables tables = new MutableTables(buffer, batch.getProjectId());
    OrphanBatch request = batch.getRescueOrphans();
    List<Orphan> orphans = OrphanParts.takeOrphans(tables, site, request);
    if (request.hasDeferredFrom()) {
      SavedCopies.deferOrphans(tables, site, request, orphans);
      return records;
    }
    if (request.getDeletesDeferred()) {
      var _ = DeferredOrphans.deleteSomeOrphans(buffer, tables);
    }
    for (Orphan orphan : orphans) {
      if (Rescue.needsRecord(new ProjectView(tables, site), orphan)
          && tryWriteRecord(orphan).isPresent()) {
        rescueSeparately(orphan);
      }
    }
    return records;
  }

  /** Returns the last unexpected exception of a handler, for the node's log. */
  public Optional<RuntimeException> findDefect() {
    return defect;
  }

  private void rescueSeparately(Orphan orphan) {
    // The request's first result may name something that is only listed.
    Orphan content =
        orphan.toBuilder()
            .clearRequestId()
            .clearResult()
            .clearReplaceable()
            .clearSettings()
            .clearAddedRules()
            .clearRevocations()
            .clearImportedReviews()
            .clearReviewChanges()
            .clearDrafts()
            .build();
    // No list can hold commits or a project, so their refusal keeps the site's copy in place. The
    // ref updates become rescue refs, because the changes that belong to them can be refused.
    writeRecord(content.toBuilder().setWritePermitted(false).build());
    Orphan header =
        content.toBuilder()
            .clearRefChanges()
            .clearAliases()
            .clearLfsObjects()
            .clearNewProjects()
            .clearUnappliedEdits()
            .build();
    rescueEach(
        header,
        orphan.getSettingsList(),
        Orphan.Builder::addSettings,
        // The value can be a secret.
        setting -> "setting " + setting.getSetting().getKey());
    rescueEach(
        header,
        orphan.getAddedRulesList(),
        Orphan.Builder::addAddedRules,
        rule -> "protection rule " + formatFields(rule));
    rescueEach(
        header,
        orphan.getRevocationsList(),
        Orphan.Builder::addRevocations,
        this::describeRevocation);
    rescueEach(
        header,
        orphan.getImportedReviewsList(),
        Orphan.Builder::addImportedReviews,
        review -> "import of the review " + formatFields(review));
    rescueEach(
        header,
        orphan.getReviewChangesList(),
        Orphan.Builder::addReviewChanges,
        change -> "review change " + formatFields(change.getChange()));
    rescueEach(
        header,
        orphan.getDraftsList(),
        Orphan.Builder::addDrafts,
        draft -> "draft " + formatFields(draft.getDraft()));
  }

  private <T> void rescueEach(
      Orphan header,
      List<T> changes,
      BiFunction<Orphan.Builder, T, Orphan.Builder> addChange,
      Function<T, String> describeChange) {
    for (T change : changes) {
      Orphan part = header.toBuilder().setId(header.getId() + "/part" + records.size()).build();
      tryWriteRecord(addChange.apply(part.toBuilder(), change).build())
          .map(reason ->
              "%s (refused: %s)"
                  .formatted(
                      Ascii.truncate(describeChange.apply(change), MAX_DESCRIPTION_LENGTH, "..."),
                      reason))
          .ifPresent(edit -> writeRecord(part.toBuilder().addUnappliedEdits(edit).build()));
    }
  }

  /** Returns the reason of a final refusal, which leaves no effect. */
  private Optional<String> tryWriteRecord(Orphan orphan) {
    try {
      writeRecord(orphan);
      return Optional.empty();
    } catch (RefusedException e) {
      if (!FINAL_CODES.contains(e.getCode())) {
        throw e;
      }
      return Optional.of(e.getRefusal().getMessage());
    } catch (UncheckedIOException e) {
      // This node's storage has failed, and other nodes may evaluate the orphan differently.
      throw e;
    } catch (RuntimeException e) {
      defect = Optional.of(e);
      return Optional.of("internal error: " + e.getClass().getSimpleName());
    }
  }

  private void writeRecord(Orphan orphan) {
    WriteBuffer transaction = new WriteBuffer(buffer);
    MutableTables tables = new MutableTables(transaction, batch.getProjectId());
    Command.Builder command = Rescue.createCommand(batch, orphan);
    if (!records.isEmpty()) {
      command.clearObjects();
    }
    records.addAll(
        runner.runHandler(
            tables, command.build(), context -> Rescue.rescueOrphan(tables, context, orphan)));
    transaction.writeTo(buffer);
  }

  private String describeRevocation(LostRevocation revocation) {
    CatalogView catalog = new CatalogView(new ProjectView(buffer, site, batch.getProjectId()));
    return "revocation of the kind %s: %s"
        .formatted(
            Ascii.toLowerCase(revocation.getKind().name()),
            CatalogEdits.describeEdit(catalog, revocation.getEntity()).orElse(""));
  }

  private static String formatFields(Message change) {
    return TextFormat.printer()
        .emittingSingleLine(true)
        .escapingNonAscii(false)
        .printToString(change);
  }
}
