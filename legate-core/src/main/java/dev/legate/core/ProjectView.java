package dev.legate.core;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.lease.LeaseView;
import dev.legate.core.proto.LfsObject;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ProjectState;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.SnapshotEntry;
import dev.legate.core.proto.Term;
import dev.legate.core.ref.BranchPattern;
import dev.legate.core.ref.RefView;
import dev.legate.core.request.RequestView;
import dev.legate.core.site.Incarnations;
import dev.legate.core.stream.EarlyAcknowledgements;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.Streams;
import dev.legate.core.stream.VersionVectors;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Reads one project at one site. It caches nothing, so it is as consistent as its reader. */
public final class ProjectView {
  /** The catalog is stored and streamed as a project. */
  public static final long CATALOG_ID = 0;

  /** Sorts last among the shared tables, so a project exists only once its snapshot is whole. */
  public static final Table<ProjectState> STATE =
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

  /** Returns the primary and its incarnation, as of the applied records. */
  public Term getTerm() {
    String primary = state().getPrimary();
    return Term.newBuilder()
        .setSite(primary)
        .setIncarnation(findSite(primary).map(SiteState::getIncarnation).orElse(0))
        .build();
  }

  /** Returns whether a promotion has begun whose record this site has yet to apply. */
  public boolean isFenced() {
    LogState log = log().state();
    return log.hasFence() && Incarnations.TERM_ORDER.compare(log.getFence(), getTerm()) > 0;
  }

  /** Returns the term under which this site exchanges records. */
  public Term getEffectiveTerm() {
    return isFenced() ? log().state().getFence() : getTerm();
  }

  /** Returns whether the project names the incarnation that has adopted this copy as current. */
  public boolean isAdmitted() {
    return findSite(site)
        .filter(member -> !member.getRetired())
        .filter(member ->
            !Incarnations.isAfter(log().state().getIncarnation(), member.getIncarnation()))
        .isPresent();
  }

  /** Returns whether disks that continue the streams from {@code incarnation} on may write. */
  public boolean isAdmitted(int incarnation) {
    return log().isAdopted(incarnation) && isAdmitted();
  }

  /** Returns whether {@code name} has joined the project and is not sealed. */
  public boolean isCurrent(String name) {
    return findSite(name).filter(member -> !member.getRetired()).isPresent();
  }

  /**
   * Returns whether the stream that has the record {@code sequence} of {@code origin} has ended.
   */
  public boolean isSealed(String origin, long sequence) {
    return findSite(origin)
        .filter(member ->
            member.getRetired()
                || !Streams.getNameOfIncarnation(origin, member.getIncarnation())
                    .equals(Streams.getName(origin, sequence)))
        .isPresent();
  }

  /**
   * Returns whether {@code origin} may have written records after {@code sequence} that this
   * history lacks. The promotion of a running site ends its stream, but loses none.
   */
  public boolean mayLackLaterRecords(String origin, long sequence) {
    return findSite(origin)
        .filter(member ->
            member.getRetired()
                || sequence
                    < Streams.getBase(
                        Streams.getNameOfIncarnation(origin, member.getFirstIncarnation())))
        .isPresent();
  }

  /** Returns the stream of this site's latest incarnation that the project knows. */
  public String getOwnStream() {
    return Streams.getNameOfIncarnation(
        site, findSite(site).map(SiteState::getIncarnation).orElse(0));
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
    String primary = getEffectiveTerm().getSite();
    // Records of other sites and incarnations arrive only through the primary.
    return site.equals(primary)
        || !Streams.getName(origin, sequence).equals(getOwnStream())
        || VersionVectors.covers(log().getOutbox(primary).getAcknowledged(), origin, sequence)
        || EarlyAcknowledgements.contains(tables(), sequence);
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
