package dev.legate.core;

import static dev.legate.core.InvariantViolationException.checkInvariant;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.LastHandover;
import dev.legate.core.proto.ProjectRecordOrBuilder;
import dev.legate.core.proto.ProjectState;
import dev.legate.core.proto.SiteState;
import dev.legate.core.stream.VersionVectors;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * What applying a change may read and write. The origin and every receiver apply a change with the
 * same code, so shared tables must depend only on the record, never on the local site.
 */
public final class ChangeContext {
  private final MutableTables tables;
  private final ProjectView view;
  private final ProjectRecordOrBuilder record;
  private final BiConsumer<ChangeContext, Change> applier;
  private boolean settingsChanged;

  /** {@code applier} is passed in because all appliers depend on this class. */
  public ChangeContext(
      MutableTables tables,
      String site,
      ProjectRecordOrBuilder record,
      BiConsumer<ChangeContext, Change> applier) {
    this.applier = applier;
    this.tables = tables;
    this.view = new ProjectView(tables, site);
    this.record = record;
  }

  /** Returns the context of a record that is embedded in this one. */
  public ChangeContext withRecord(ProjectRecordOrBuilder embedded) {
    return new ChangeContext(tables, view.site(), embedded, applier);
  }

  public MutableTables tables() {
    return tables;
  }

  public ProjectView view() {
    return view;
  }

  /** Returns the record's header. At the origin its changes and result are still incomplete. */
  public ProjectRecordOrBuilder record() {
    return record;
  }

  /**
   * Applies one change of the record.
   *
   * @throws InvariantViolationException if the record's origin could not have written the change
   */
  public void apply(Change change) {
    applier.accept(this, change);
  }

  /** Changes project-wide settings, on which every later command depends. */
  public void updateState(Consumer<ProjectState.Builder> update) {
    settingsChanged = true;
    updateCounters(update);
  }

  boolean hasChangedSettings() {
    return settingsChanged;
  }

  /** Changes checksums, times or number blocks, which does not order records. */
  public void updateCounters(Consumer<ProjectState.Builder> update) {
    ProjectState.Builder state = view.state().toBuilder();
    update.accept(state);
    tables.put(ProjectView.STATE, Key.EMPTY, state.build());
  }

  public void updateSite(String name, Consumer<SiteState.Builder> update) {
    updateCounters(state ->
        update.accept(
            state.getSitesBuilderList().stream()
                .filter(member -> member.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> new InvariantViolationException("unknown site " + name))));
  }

  /** Checks that the record's origin owns {@code name}, a ref name or a scope. */
  public void checkFromOwner(String name) {
    String owner = view.leases().getOwner(name);
    checkInvariant(
        owner.equals(record.getOrigin()),
        "%s wrote %s, which %s owns",
        record.getOrigin(),
        name,
        owner);
  }

  /** Returns false also for a record that the primary wrote before it learned of its role. */
  public boolean isFromPrimary() {
    LastHandover handover = view.state().getHandover();
    return view.state().getPrimary().equals(record.getOrigin())
        && VersionVectors.dependsOn(
            record, handover.getTerm().getFormerSite(), handover.getSequence());
  }

  public void checkFromPrimary(String description) {
    checkInvariant(
        view.state().getPrimary().equals(record.getOrigin()),
        "%s came from %s, which is not the primary",
        description,
        record.getOrigin());
  }
}
