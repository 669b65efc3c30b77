package dev.legate.core;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import dev.legate.core.catalog.Authorizations;
import dev.legate.core.catalog.ProjectSpecs;
import dev.legate.core.kv.LimitedReader;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.lease.Delegations;
import dev.legate.core.lease.TemporaryRows;
import dev.legate.core.number.UniqueIds;
import dev.legate.core.placement.ProjectPlacements;
import dev.legate.core.proto.ApplyRecord;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.request.RequestTable;
import dev.legate.core.rescue.OrphanBatchHandler;
import dev.legate.core.rescue.RescueContext;
import dev.legate.core.review.merge.LentReviews;
import dev.legate.core.review.merge.ReviewLoans;
import dev.legate.core.site.Membership;
import dev.legate.core.site.Promotions;
import dev.legate.core.site.Rejoins;
import dev.legate.core.site.SavedCopies;
import dev.legate.core.site.Subscribers;
import dev.legate.core.status.MissedStatuses;
import dev.legate.core.stream.ArrivalStamp;
import dev.legate.core.stream.Divergence;
import dev.legate.core.stream.LogRetention;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LogWriter;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.ProjectSnapshots;
import dev.legate.core.stream.RecordParts;
import dev.legate.core.stream.RecordReceiver;
import dev.legate.core.stream.Records;
import dev.legate.core.stream.Senders;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The deterministic state machine of one shard: the same commands in the same order give the same
 * mutations and results on every node.
 */
public final class ShardStateMachine {
  private final String site;
  private final int shardId;

  public ShardStateMachine(String site, int shardId) {
    checkArgument(
        shardId >= 0 && shardId < UniqueIds.MAX_SHARD_COUNT, "shardId=%s is out of range", shardId);
    this.site = site;
    this.shardId = shardId;
  }

  /** Evaluates {@code command} and adds all of its mutations to {@code buffer}, or none. */
  public Outcome apply(WriteBuffer buffer, Command command) {
    // Other commands must not be refused, and bound their own work.
    boolean limited =
        command.hasPush()
            || command.hasReview()
            || command.hasImportReviews()
            || command.hasCatalog()
            || command.hasProtect()
            || command.hasClaimBranch();
    WriteBuffer transaction = new WriteBuffer(limited ? new LimitedReader(buffer) : buffer);
    try {
      Outcome outcome = endLoans(transaction, command, evaluate(transaction, command));
      transaction.writeTo(buffer);
      return outcome;
    } catch (RefusedException e) {
      if (e.getCode() == Code.NOT_OWNER && command.hasAttemptOffer()) {
        RequestTable requests =
            new RequestTable(new MutableTables(buffer, command.getProjectId()), site);
        return refuse(new RefusedException(requests.acceptOffer(command, e.getRefusal())));
      }
      return refuse(e);
    } catch (UncheckedIOException e) {
      // This node's storage has failed, and other nodes may evaluate the command differently.
      throw e;
    } catch (RuntimeException e) {
      // A defect recurs on every node and every replay. Propagating it would stop the whole shard.
      Outcome refusal =
          command.hasApplyRecord()
              ? stopStream(buffer, command, requireNonNullElse(e.getMessage(), e.toString()), false)
              : refuse(new RefusedException(Code.INTERNAL_ERROR, "internal error: " + e));
      return refusal.withDefect(e);
    }
  }

  private Outcome evaluate(WriteBuffer buffer, Command command) {
    if (command.hasPlacementStep()) {
      ProjectPlacements.applyStep(buffer, command);
      return accept(List.of(), /* storesObjects= */ true);
    }
    ProjectPlacements.requireActive(buffer, command.getProjectId());
    MutableTables tables = new MutableTables(buffer, command.getProjectId());
    LogWriter log = new LogWriter(tables, site);
    RequestTable requests = new RequestTable(tables, site);
    switch (command.getKindCase()) {
      case APPLY_RECORD -> {
        return receiveRecord(tables, command);
      }
      case APPLY_EARLY -> {
        return receiveEarlyRecords(tables, command);
      }
      case ACKNOWLEDGE -> {
        Optional<Divergence> divergence =
            Divergence.find(new ProjectView(tables, site), command.getAcknowledge());
        if (divergence.isPresent()) {
          // A rolled-back peer must not stop the project for the other sites.
          if (divergence.get().origin().equals(command.getAcknowledge().getPeer())) {
            throw new RefusedException(Code.STREAM_FAULT, divergence.get().description());
          }
          return stopStream(
              buffer,
              command,
              divergence.get().description(),
              divergence.get().origin().equals(site));
        }
        log.acknowledge(command.getAcknowledge());
      }
      case STORE_RECORD_PART -> RecordParts.store(tables, site, command.getStoreRecordPart());
      case TRIM_LOG -> LogRetention.trim(tables, site, command.getTrimLog());
      case PRUNE_OBJECTS -> {
        if (command.getPruneObjects().getLostPacksCount() == 0
            && SavedCopies.mayReturn(new ProjectView(tables, site))) {
          throw new RefusedException(
              Code.CONFLICT, "a saved copy of the project may need the objects");
        }
        log.advancePruneEpoch(command.getPruneObjects());
      }
      case LOCAL_WRITE -> {
        if (command.hasObjects() && command.getLocalWrite().getMutationsCount() == 0) {
          return storeLocalObjects(tables, command);
        }
        if (requests.admitLocalWrite(command)) {
          LocalView.write(tables, command.getLocalWrite());
        }
      }
      case REQUEST_STEP -> {
        return requests
            .applyStep(command)
            .map(ShardStateMachine::repeatResult)
            .orElseGet(() -> accept(List.of(), false));
      }
      case EXPIRE_REQUESTS -> requests.deleteExpired(command.getTimeMillis());
      case INSTALL_SNAPSHOT -> {
        return installSnapshot(buffer, command);
      }
      case DEQUEUE_RESCUE_NOTICE ->
          RescueContext.dequeueNotice(tables, command.getDequeueRescueNotice());
      case FENCE_DELEGATIONS -> Delegations.raiseFence(tables, command);
      case CLEAR_STREAM_FAULT -> log.resumeStreams();
      case PURGE_PROJECT -> LogRetention.purge(buffer, site, command);
      case ERASE_COPY -> Subscribers.eraseCopy(buffer, site, command);
      case ADOPT_HISTORY -> Rejoins.adoptHistory(tables, site, command);
      case FENCE -> Promotions.storeFence(tables, site, command);
      case PROMOTE -> {
        return runHandler(tables, command, Promotions::promote);
      }
      case DISCARD_HISTORY -> SavedCopies.discardHistory(buffer, site, command);
      case SETTLE_SAVED_COPY -> SavedCopies.settle(buffer, site, command);
      case RESCUE_ORPHANS -> {
        return rescueOrphans(buffer, command);
      }
      default -> {
        return writeRecord(tables, command);
      }
    }
    return accept(
        List.of(),
        command.hasPruneObjects() || command.hasPurgeProject() || command.hasEraseCopy());
  }

  /** Stores objects at this site only. No record refers to them, so the next prune drops them. */
  private Outcome storeLocalObjects(MutableTables tables, Command command) {
    ProjectView view = new ProjectView(tables, site);
    if (!view.isServed()) {
      throw new RefusedException(
          Code.UNAVAILABLE, "%s has stopped serving the project; try again".formatted(site));
    }
    requireCurrentPruneEpoch(view.log(), command.getObjects());
    new LogWriter(tables, site).countLocalPayload();
    return accept(List.of(), /* storesObjects= */ true);
  }

  private Outcome writeRecord(MutableTables tables, Command command) {
    LogView log = new LogView(tables);
    Optional<CommandResult> earlierResult = new RequestTable(tables, site).admitCommand(command);
    if (earlierResult.isPresent()) {
      return repeatResult(earlierResult.get());
    }
    // After the request table, so that the repeat of a committed request is not refused.
    Authorizations.requireUnrevoked(new ProjectView(tables, site), command.getActor());
    requireCurrentPruneEpoch(log, command.getObjects());
    RecordParts.requireDeliverable(command.getObjects());
    return runHandler(tables, ProjectSpecs.admitVersion(tables, command), CommandHandlers::handle);
  }

  private Outcome receiveRecord(MutableTables tables, Command command) {
    Senders.requireAdopted(tables, site, command);
    Optional<ApplyRecord> delivery = RecordParts.assemble(tables, site, command.getApplyRecord());
    if (delivery.isEmpty()) {
      return accept(List.of(), false);
    }
    RecordReceiver receiver = new RecordReceiver(tables, site, delivery.get());
    if (receiver.isDuplicate()) {
      return accept(List.of(), false);
    }
    receiver.requireApplicable(command);
    requireCurrentPruneEpoch(new LogView(tables), command.getObjects());
    ProjectRecord record = receiver.record();
    Command.Builder response =
        newResponse(command, Math.max(command.getTimeMillis(), record.getTimeMillis()));

    List<LoggedRecord> records = new ArrayList<>();
    records.add(receiver.apply(command.getObjects(), ArrivalStamp.of(command)));
    if (receiver.needsResponse()) {
      records.addAll(runHandler(tables, response.build(), receiver::respond).records());
    }
    return accept(records, command.hasObjects());
  }

  private Outcome rescueOrphans(WriteBuffer buffer, Command batch) {
    requireCurrentPruneEpoch(
        new ProjectView(buffer, site, batch.getProjectId()).log(), batch.getObjects());
    OrphanBatchHandler handler = new OrphanBatchHandler(buffer, site, batch, this::runRescue);
    List<LoggedRecord> records = handler.rescueOrphans();
    Outcome outcome = accept(records, batch.hasObjects() && !records.isEmpty());
    return handler.findDefect().map(outcome::withDefect).orElse(outcome);
  }

  private List<LoggedRecord> runRescue(
      MutableTables tables, Command command, Consumer<CommandContext> rescue) {
    Consumer<CommandContext> check = CommandHandlers::checkCommand;
    return runHandler(tables, command, check.andThen(rescue)).records();
  }

  /** A snapshot can contain a close request or a merge, whose record this site will never apply. */
  private static void answerSnapshot(CommandContext context) {
    MissedStatuses.flagDeferredMerges(context.tables(), context);
    Membership.confirmClosed(context);
  }

  private Outcome installSnapshot(WriteBuffer buffer, Command command) {
    ProjectSnapshots.install(buffer, site, command);
    MutableTables tables = new MutableTables(buffer, command.getProjectId());
    boolean mayRespond =
        command.getInstallSnapshot().getLast() && new ProjectView(tables, site).mayRespond();
    Command response = newResponse(command, command.getTimeMillis()).build();
    return accept(
        mayRespond
            ? runHandler(tables, response, ShardStateMachine::answerSnapshot).records()
            : List.of(),
        command.hasObjects());
  }

  private Outcome receiveEarlyRecords(MutableTables tables, Command command) {
    Outcome outcome = writeRecord(tables, command);
    List<Change> changes =
        outcome.records().stream()
            .flatMap(logged -> Records.flatten(logged.record()))
            .flatMap(record -> record.getChangesList().stream())
            .toList();
    Command response = newResponse(command, command.getTimeMillis()).build();
    List<LoggedRecord> records = new ArrayList<>(outcome.records());
    records.addAll(
        runHandler(tables, response, context -> RecordReceiver.respondToChanges(context, changes))
            .records());
    return accept(records, outcome.storesObjects());
  }

  /** Adds records that reunite returned reviews and scopes with what they were separated from. */
  private Outcome endLoans(WriteBuffer buffer, Command command, Outcome outcome) {
    boolean changesOwners =
        outcome.records().stream()
            .flatMap(logged -> logged.record().getChangesList().stream())
            .anyMatch(change ->
                change.hasLease()
                    || change.hasPin()
                    || change.hasProtection()
                    || change.hasSite()
                    || change.hasEarlyRecord());
    ProjectView view = new ProjectView(buffer, site, command.getProjectId());
    // A reopening and an admission both end with a change of a site.
    if (!changesOwners || !view.mayRespond() || view.isClosed()) {
      return outcome;
    }
    List<LoggedRecord> records = new ArrayList<>(outcome.records());
    long timeMillis =
        Math.max(
            command.getTimeMillis(),
            records.isEmpty() ? 0 : records.getLast().record().getTimeMillis());
    Optional<RuntimeException> defect = outcome.defect();
    for (Review review : LentReviews.listReturnedReviews(view)) {
      Command response =
          newResponse(command, timeMillis)
              .setActor(ReviewLoans.getEndingActor(view, review))
              .build();
      WriteBuffer ending = new WriteBuffer(buffer);
      try {
        records.addAll(
            runHandler(
                    new MutableTables(ending, command.getProjectId()),
                    response,
                    context -> ReviewLoans.endLoan(context, review))
                .records());
        ending.writeTo(buffer);
      } catch (RefusedException e) {
        // One review stays on loan, instead of blocking the record that returned it for good.
        defect = Optional.of(e);
      }
    }
    MutableTables tables = new MutableTables(buffer, command.getProjectId());
    List<String> scopes = TemporaryRows.listReturnedScopes(new ProjectView(tables, site));
    if (!scopes.isEmpty()) {
      Command response = newResponse(command, timeMillis).build();
      records.addAll(
          runHandler(tables, response, context -> TemporaryRows.deleteRows(context, scopes))
              .records());
    }
    return new Outcome(outcome.result(), records, outcome.storesObjects(), defect);
  }

  /** Returns the command under which this site writes its response to a peer's records. */
  private static Command.Builder newResponse(Command received, long timeMillis) {
    return Command.newBuilder()
        .setProjectId(received.getProjectId())
        .setFormatVersion(received.getFormatVersion())
        .setTimeMillis(timeMillis);
  }

  private Outcome runHandler(
      MutableTables tables, Command command, Consumer<CommandContext> handler) {
    CommandContext context =
        new CommandContext(tables, site, shardId, command, ChangeAppliers::apply);
    handler.accept(context);
    return context.commit();
  }

  private static void requireCurrentPruneEpoch(LogView log, ObjectPayload payload) {
    boolean hasGitObjects =
        payload.getObjectsCount() > 0
            || payload.getRequiredIdsCount() > 0
            || payload.getFilesList().stream()
                .anyMatch(file -> file.getKind() != StoredFile.Kind.LFS);
    if (hasGitObjects && payload.getPruneEpoch() != log.state().getPruneEpoch()) {
      throw new RefusedException(
          Code.PRUNE_EPOCH_CHANGED,
          "unreachable objects were pruned during the request; try again");
    }
  }

  private Outcome stopStream(
      WriteBuffer buffer, Command command, String reason, boolean rolledBack) {
    new LogWriter(new MutableTables(buffer, command.getProjectId()), site)
        .stopStreams(command, reason, rolledBack);
    return refuse(new RefusedException(Code.STREAM_FAULT, reason));
  }

  private static Outcome repeatResult(CommandResult earlierResult) {
    return new Outcome(earlierResult, List.of(), false);
  }

  private Outcome accept(List<LoggedRecord> records, boolean storesObjects) {
    return new Outcome(CommandResult.newBuilder().setSite(site).build(), records, storesObjects);
  }

  private Outcome refuse(RefusedException refused) {
    return new Outcome(refused.toResult(site), List.of(), false);
  }
}
