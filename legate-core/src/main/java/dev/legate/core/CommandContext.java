package dev.legate.core;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.lease.LeaseView;
import dev.legate.core.number.UniqueIds;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.StreamHead;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.review.merge.LentReviews;
import dev.legate.core.stream.ArrivalStamp;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LogWriter;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.Records;
import dev.legate.core.stream.VersionVectors;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Builds the record of one command. A handler reads the state and emits changes; it throws {@link
 * RefusedException} to discard all of them.
 */
public final class CommandContext {

  private final Command command;
  private final int shardId;
  private final ProjectRecord.Builder record;
  private final CommandResult.Builder result;
  private final ChangeContext changes;

  CommandContext(
      MutableTables tables,
      String site,
      int shardId,
      Command command,
      BiConsumer<ChangeContext, Change> applier) {
    LogState log = new LogView(tables).state();

    this.command = command;
    this.shardId = shardId;
    this.result = CommandResult.newBuilder().setSite(site);
    this.record =
        ProjectRecord.newBuilder()
            .setFormatVersion(command.getFormatVersion())
            .setProjectId(command.getProjectId())
            .setOrigin(site)
            .setCatalogVersion(command.getCatalogVersion())
            .setRequestId(command.getRequestId())
            .setActor(command.getActor().toBuilder().clearAuthorization())
            .setWriterSite(command.hasForwarding() ? command.getForwarding().getSite() : site)
            .setTimeMillis(command.getTimeMillis())
            .setLogicalTime(computeLogicalTime(log, command));
    if (command.hasPushPart()) {
      record.setPushPart(command.getPushPart());
    }
    this.changes = new ChangeContext(tables, site, record, applier);
    appendToStream(changes.view().getOwnStream());
    if (command.getProjectId() == ProjectView.CATALOG_ID && view().isPrimary()) {
      record.setVersionOffset(view().state().getHandover().getVersionOffset());
    }

    if (command.hasPush()) {
      // The state machine cannot see which LFS objects the pushed commits point to.
      tables.tracker().addRead(ProjectView.LFS_OBJECTS, Key.EMPTY, Key.EMPTY);
    }
  }

  private static long computeLogicalTime(LogState log, Command command) {
    return Math.max(log.getLogicalTime() + 1, command.getTimeMillis() * 1000);
  }

  /** Returns the project's state, including the changes emitted so far. */
  public ProjectView view() {
    return changes.view();
  }

  public MutableTables tables() {
    return changes.tables();
  }

  /** Makes the record, which has no change yet, the next one of {@code stream}. */
  public void appendToStream(String stream) {
    VersionVector applied = view().log().getApplied();
    StreamHead head = VersionVectors.getHead(applied, stream);
    record
        .setSequence(head.getSequence() + 1)
        .setPreviousHash(head.getHash())
        .clearVersionOffset()
        .clearDependencies()
        .putAllDependencies(VersionVectors.getOtherSequences(applied, stream));
  }

  public Command command() {
    return command;
  }

  public Actor actor() {
    return record.getActor();
  }

  /** Returns the evaluating site. */
  public String site() {
    return record.getOrigin();
  }

  /** Returns the site where the user made the request. */
  public String writerSite() {
    return record.getWriterSite();
  }

  /** Returns the sequence number that the record will have. */
  public long sequence() {
    return record.getSequence();
  }

  /** Returns the version that the catalog has after this record of its primary. */
  public long catalogVersion() {
    return Records.getVersion(record);
  }

  public long timeMillis() {
    return record.getTimeMillis();
  }

  public long logicalTime() {
    return record.getLogicalTime();
  }

  /** Returns the number of changes emitted so far. */
  public int changeCount() {
    return record.getChangesCount();
  }

  public CommandResult.Builder result() {
    return result;
  }

  /** Makes the record answer the repeats of another history's request with {@code firstResult}. */
  public void answerRequest(String requestId, CommandResult firstResult) {
    record.setRequestId(requestId);
    result.clear().mergeFrom(firstResult).setSite(site());
  }

  /** Adds {@code change} to the record and applies it at once. */
  public void emit(Change change) {
    changes.tables().tracker().runApplication(() -> changes.apply(change));
    record.addChanges(change);
    // The other site answers a handoff in the commit that applies it, so its accesses count too.
    Records.findHandoffScope(record, change)
        .ifPresent(scope -> {
          LeaseView.declareWrite(changes.tables(), scope);
          LentReviews.declareAccesses(changes.tables(), site(), scope);
        });
  }

  public void emit(Change.Builder change) {
    emit(change.build());
  }

  /** Returns an ID below 2^53 that is unique across the installation. */
  public long allocateId() {
    SiteState site = requireSite(site());
    // A project may not know of a restore that a format before 6 has completed.
    if (command.getIncarnation() > site.getIncarnation()) {
      site = site.toBuilder().setIncarnation(command.getIncarnation()).build();
    }
    return UniqueIds.allocate(changes.tables(), site, shardId);
  }

  /** Refuses with {@code NOT_OWNER} unless this site owns {@code name}, a ref name or a scope. */
  public void requireOwner(String name) {
    String owner = view().leases().getOwner(name);
    if (!owner.equals(site())) {
      throw RefusedException.forOtherOwner(name, owner);
    }
  }

  /**
   * Always refuses: as {@code evaluation} would if this site owned {@code scopes}, or else by
   * asking for them. A command that cannot succeed thus borrows nothing.
   */
  public void requestLeases(List<String> scopes, Runnable evaluation) {
    scopes.forEach(scope -> LeaseView.assumeOwner(changes.tables(), scope, site()));
    List<String> requiredScopes = new ArrayList<>(scopes);
    try {
      evaluation.run();
    } catch (RefusedException e) {
      if (e.getCode() != Code.LEASE_REQUIRED) {
        throw e;
      }
      requiredScopes.addAll(e.getRefusal().getRequiredScopesList());
    }
    throw RefusedException.forRequiredLeases(
        requiredScopes, "another site owns %s".formatted(scopes.getFirst()));
  }

  /** Refuses with {@code NOT_OWNER} unless this site is the primary. */
  public void requirePrimary(String subject) {
    if (!view().isPrimary()) {
      throw RefusedException.forOtherOwner(subject, view().state().getPrimary());
    }
  }

  /** Returns the state of a site that has joined the project and is not retired. */
  @CanIgnoreReturnValue
  public SiteState requireSite(String name) {
    return view()
        .findSite(name)
        .filter(member -> !member.getRetired())
        .orElseThrow(() ->
            new RefusedException(
                Code.NOT_FOUND,
                "site %s is unknown or retired, or its subscription does not let it write the project"
                    .formatted(name)));
  }

  /** Appends the record to the log, unless the command changed nothing. */
  Outcome commit() {
    if (record.getChangesCount() == 0) {
      return new Outcome(result.build(), List.of(), false);
    }

    changes
        .tables()
        .tracker()
        .toFootprint(ProjectView.STATE)
        .ifPresent(footprint ->
            record.setFootprint(footprint.setChangesSettings(changes.hasChangedSettings())));
    ProjectRecord finished = record.setResult(result.setSequence(record.getSequence())).build();
    LoggedRecord logged =
        new LogWriter(changes.tables(), site())
            .append(
                finished, finished.toByteString(), command.getObjects(), site(), ArrivalStamp.NONE);
    return new Outcome(finished.getResult(), List.of(logged), command.hasObjects());
  }
}
