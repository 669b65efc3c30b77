package dev.legate.core;

import dev.legate.core.kv.Key;
import dev.legate.core.kv.KeyValueReader;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.lease.LeaseView;
import dev.legate.core.proto.LfsObject;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.ProjectState;
import dev.legate.core.proto.ProtectionRule;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.SiteState.CopyState;
import dev.legate.core.proto.SnapshotEntry;
import dev.legate.core.proto.Term;
import dev.legate.core.ref.BranchPattern;
import dev.legate.core.ref.RefView;
import dev.legate.core.request.RequestView;
import dev.legate.core.site.Incarnations;
import dev.legate.core.site.MembershipIds;
import dev.legate.core.site.Terms;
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
    if (state().hasHandover()) {
      return state().getHandover().getTerm();
    }
    String primary = state().getPrimary();
    return Term.newBuilder()
        .setSite(primary)
        .setIncarnation(findSite(primary).map(SiteState::getIncarnation).orElse(0))
        .build();
  }

  /** Returns whether a promotion has begun whose record this site has yet to apply. */
  public boolean isFenced() {
    LogState log = log().state();
    return log.hasFence() && Terms.ORDER.compare(log.getFence(), getTerm()) > 0;
  }

  /** Returns whether this site is the primary, but has promised the role to a candidate. */
  public boolean isSuspended() {
    return isPrimary() && isFenced() && !getEffectiveTerm().getSite().equals(site);
  }

  /** Returns the term under which this site exchanges records. */
  public Term getEffectiveTerm() {
    return isFenced() ? log().state().getFence() : getTerm();
  }

  /** Returns whether the project names the incarnation that has adopted this copy as current. */
  public boolean isAdmitted() {
    return findOwnMembership().filter(member -> !member.getRetired()).isPresent();
  }

  /** Returns this site's row, unless the copy is still replaying the history that precedes it. */
  public Optional<SiteState> findOwnMembership() {
    LogState log = log().state();
    return findSite(site)
        .filter(member -> !Incarnations.isAfter(log.getIncarnation(), member.getIncarnation()))
        .filter(member -> MembershipIds.getId(member) >= log.getMinMembershipId());
  }

  /** Returns whether users may read this copy: it is admitted, or is a complete read-only one. */
  public boolean isServed() {
    return findOwnMembership().filter(ProjectView::isServing).isPresent();
  }

  /** Like {@link #isServed()}, on disks that continue the streams from {@code incarnation} on. */
  public boolean isServed(int incarnation) {
    return log().isAdopted(incarnation) && isServed();
  }

  /** Returns whether {@code name} serves its users itself, once it has this copy's records. */
  public boolean isServedAt(String name) {
    return findSite(name).filter(ProjectView::isServing).isPresent();
  }

  private static boolean isServing(SiteState member) {
    return !member.getRetired() || member.getCopyState() == CopyState.READ_ONLY;
  }

  /** Returns whether the copy began empty, and has yet to reach a time at which it was served. */
  public boolean isReplayingHistory() {
    return findSite(site)
        .filter(member -> member.getCopyState() != CopyState.JOINING)
        .filter(member -> MembershipIds.getId(member) >= log().state().getMinMembershipId())
        .isEmpty();
  }

  /**
   * Returns whether {@code record} is from before this site's subscription, so that its webhooks
   * and email must not announce it. The answer is final once the copy has replayed the history.
   */
  public boolean precedesSubscription(ProjectRecord record) {
    return precedesSubscription(record, site);
  }

  /** Returns whether {@code record} is from before the subscription of the site {@code name}. */
  public boolean precedesSubscription(ProjectRecord record, String name) {
    return findSite(name)
        .filter(member -> record.getLogicalTime() < member.getSubscriptionLogicalTime())
        .isPresent();
  }

  /** Returns whether this site has written its closing record, and awaits the primary's answer. */
  public boolean isLeaving() {
    return findOwnMembership()
        .filter(member -> member.getCopyState() == CopyState.LEAVING)
        .isPresent();
  }

  /**
   * Returns the sites that may have records which the primary lacks. A leaving site counts until
   * the primary has applied its closing record.
   */
  public List<String> listWriters() {
    return state().getSitesList().stream()
        .filter(member -> !member.getRetired())
        .map(SiteState::getName)
        .toList();
  }

  /** Returns the writers, and the sites with a joining or read-only copy. */
  public List<String> listStoringSites() {
    return state().getSitesList().stream()
        .filter(ProjectView::isStoring)
        .map(SiteState::getName)
        .toList();
  }

  /** Returns whether {@code name} has joined the project, and has reported no erasure since. */
  public boolean mayHaveCopyAt(String name) {
    return findSite(name)
        .filter(member -> member.getSubscriptionLogicalTime() != Long.MAX_VALUE)
        .isPresent();
  }

  /** Returns whether {@code member} is among {@link #listStoringSites}. */
  public static boolean isStoring(SiteState member) {
    return !member.getRetired() || member.getCopyState() != CopyState.REGULAR;
  }

  /** Returns whether this site may answer a peer's records with records of its own. */
  public boolean mayRespond() {
    return isAdmitted() && !isSuspended() && !isLeaving();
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
   * history lacks, or has left the project since. The promotion of a running site ends its stream,
   * but loses none.
   */
  public boolean mayLackLaterRecords(String origin, long sequence) {
    return findSite(origin)
        .filter(member ->
            member.getRetired()
                || sequence <= member.getClosingSequence()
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
        || EarlyAcknowledgements.contains(tables(), sequence)
        || (site.equals(getTerm().getFormerSite())
            && sequence <= state().getHandover().getSequence());
  }

  /** Returns the rules that protect the fully qualified {@code refName}. */
  public List<ProtectionRule> listProtectionRules(String refName) {
    return state().getProtectionRulesList().stream()
        .filter(rule -> new BranchPattern(rule.getPattern()).matches(refName))
        .filter(rule ->
            rule.getExcludedPatternsList().stream()
                .noneMatch(pattern -> new BranchPattern(pattern).matches(refName)))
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
