package dev.legate.core;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.lease.LeaseView;
import dev.legate.core.proto.LfsObject;
import dev.legate.core.proto.ProjectState;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.SnapshotEntry;
import dev.legate.core.ref.BranchPattern;
import dev.legate.core.ref.RefView;
import dev.legate.core.request.RequestView;
import dev.legate.core.stream.EarlyAcknowledgements;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.VersionVectors;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Reads one project at one site. It caches nothing, so it is as consistent as its reader. */
public final class ProjectView {
  /** The catalog is stored and streamed as a project. */
  public static final long CATALOG_ID = 0;

  /** Sorts last among the shared tables, so a project exists only once its snapshot is whole. */
  static final Table<ProjectState> STATE =
      Table.ofMessages(Table.FIRST_LOCAL_ID - 1, ProjectState.parser());

  static final Table<LfsObject> LFS_OBJECTS = Table.ofMessages(0x07, LfsObject.parser());

  private final Tables tables;
  private final String site;

  public ProjectView(KeyValueReader reader, String site, long projectId) {
    this(new Tables(reader, projectId), site);
  }

  public ProjectView(Tables tables, String site) {
    this.tables = tables;
    this.site = site;
  }

  public long projectId() {
    return tables.projectId();
  }

  /** Returns the name of the local site. */
  public String site() {
    return site;
  }

  public Tables tables() {
    return tables;
  }

  public ProjectState state() {
    return tables.find(STATE, Key.EMPTY).orElse(ProjectState.getDefaultInstance());
  }

  public RefView refs() {
    return new RefView(tables);
  }

  public LeaseView leases() {
    return new LeaseView(tables, state());
  }

  public LogView log() {
    return new LogView(tables);
  }

  public RequestView requests() {
    return new RequestView(tables);
  }

  public LocalView local() {
    return new LocalView(tables);
  }

  /** Returns whether the local site has applied the record that joined it to the project. */
  public boolean exists() {
    return findSite(site).isPresent();
  }

  public boolean isPrimary() {
    return state().getPrimary().equals(site);
  }

  /** Returns whether the primary has asked every site to stop writing. */
  public boolean isClosed() {
    return findSite(state().getPrimary()).filter(SiteState::getClosed).isPresent();
  }

  /** Returns whether every site that is not retired has confirmed that it stopped writing. */
  public boolean isClosedEverywhere() {
    return exists()
        && state().getSitesList().stream()
            .allMatch(member -> member.getClosed() || member.getRetired());
  }

  public Optional<SiteState> findSite(String name) {
    for (SiteState member : state().getSitesList()) {
      if (member.getName().equals(name)) {
        return Optional.of(member);
      }
    }
    return Optional.empty();
  }

  /** Returns whether the primary is known to have applied a record that this site has applied. */
  public boolean isFinal(String origin, long sequence) {
    String primary = state().getPrimary();
    // Records of other sites arrive only through the primary.
    return site.equals(primary)
        || !origin.equals(site)
        || sequence
            <= VersionVectors.getSequence(log().getOutbox(primary).getAcknowledged(), origin)
        || EarlyAcknowledgements.contains(tables(), sequence)
        || EarlyAcknowledgements.isRecovered(tables(), site, sequence);
  }

  /** Returns the rules that protect the fully qualified {@code refName}. */
  public List<ProtectionRule> listProtectionRules(String refName) {
    return state().getProtectionRulesList().stream()
        .filter(rule -> new BranchPattern(rule.getPattern()).matches(refName))
        .toList();
  }

  public boolean isProtected(String refName) {
    return !listProtectionRules(refName).isEmpty();
  }

  public Optional<LfsObject> findLfsObject(String sha256) {
    return tables.find(LFS_OBJECTS, Key.of(sha256));
  }

  /** Returns the LFS object whose row {@code entry} is, if it is one. */
  public static Optional<LfsObject> decodeLfsRow(SnapshotEntry entry) {
    return LFS_OBJECTS.decodeIfOwnRow(entry.getKey().toByteArray(), entry.getValue().toByteArray());
  }

  public void scanLfsObjects(Predicate<LfsObject> visitor) {
    tables.scan(LFS_OBJECTS, Key.EMPTY, ScanOrder.ASCENDING, visitor);
  }
}
