package dev.legate.federation.site;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.Term;
import dev.legate.core.site.Terms;
import dev.legate.federation.proto.SiteIdentity;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The sites of the installation, as seen from {@code site}.
 *
 * @param term the primary, or the site whose promotion has begun
 * @param members in the order of joining, including sealed sites
 * @param switchoverUnfinished the former primary of {@code term} still has the role in some
 *     projects, and so keeps its links
 */
public record Topology(
    String site, Term term, List<SiteState> members, boolean switchoverUnfinished) {
  /** Returns the topology to assume until the catalog's first record arrives. */
  static Topology ofConfiguredSites(String site, List<String> sites) {
    checkArgument(
        sites.isEmpty() || sites.contains(site),
        "federation.sites=%s does not list this node's site %s",
        sites,
        site);
    List<String> names = sites.isEmpty() ? List.of(site) : sites;
    return new Topology(
        site,
        Term.newBuilder().setSite(names.getFirst()).build(),
        IntStream.range(0, names.size())
            .mapToObj(
                index -> SiteState.newBuilder().setName(names.get(index)).setIndex(index).build())
            .toList(),
        /* switchoverUnfinished= */ false);
  }

  /** Returns the topology that {@code catalog} describes, or this one while it describes none. */
  public Topology update(ProjectView catalog, SiteIdentity identity) {
    // A joining site replays the catalog from a time when it was not a member.
    boolean member = catalog.exists();
    Term next = member ? catalog.getEffectiveTerm() : term;
    if (identity.hasRejoin() && !catalog.isAdmitted(identity.getFirstIncarnation())) {
      next = identity.getRejoin();
    }
    boolean unfinished =
        catalog.state().getSwitchoverUnfinished() && next.equals(catalog.getTerm());
    return new Topology(site, next, member ? catalog.state().getSitesList() : members, unfinished)
        .followHandover(term);
  }

  /** Follows {@code announced} if it is a later handover, whose record has yet to arrive. */
  public Topology followHandover(Term announced) {
    return Terms.isLaterHandover(announced, term)
        ? new Topology(site, announced, members, /* switchoverUnfinished= */ true)
        : this;
  }

  /** Follows {@code announced} if it is a later promotion. Only for a site without a catalog. */
  Topology followPromotion(Term announced) {
    return !isPrimary() && Terms.PROMOTION_ORDER.compare(announced, term) > 0
        ? new Topology(site, announced, members, /* switchoverUnfinished= */ false)
        : this;
  }

  /** Returns whether this site is the primary of any project. */
  public boolean relaysRecords() {
    return isPrimary() || (switchoverUnfinished && site.equals(term.getFormerSite()));
  }

  /** Returns whether {@code name} can have sent a request on behalf of a third site. */
  public boolean mayRelayRequests(String name) {
    return name.equals(getPrimary()) || name.equals(term.getFormerSite());
  }

  public String getPrimary() {
    return term.getSite();
  }

  public boolean isPrimary() {
    return site.equals(getPrimary());
  }

  public Optional<SiteState> findMember(String name) {
    return members.stream().filter(member -> member.getName().equals(name)).findFirst();
  }

  /** Returns the highest incarnation that {@code name} is known to have taken. */
  public int getIncarnation(String name) {
    SiteState member = findMember(name).orElse(SiteState.getDefaultInstance());
    return Ints.max(
        member.getIncarnation(),
        member.getJoiningIncarnation(),
        name.equals(getPrimary()) ? term.getIncarnation() : 0);
  }

  public List<String> listActiveSites() {
    return members.stream().filter(member -> !member.getRetired()).map(SiteState::getName).toList();
  }

  public List<String> listRetiredSites() {
    return members.stream().filter(SiteState::getRetired).map(SiteState::getName).toList();
  }

  /** Returns the sites that this site exchanges records with. */
  public List<String> listPeers() {
    if (!relaysRecords()) {
      return switchoverUnfinished
          ? List.of(getPrimary(), term.getFormerSite())
          : List.of(getPrimary());
    }
    return members.stream()
        .filter(member -> !member.getRetired() || member.getJoiningIncarnation() > 0)
        .map(SiteState::getName)
        .filter(name -> !name.equals(site))
        .toList();
  }

  /** Returns the peer through which this site reaches {@code destination}. */
  public String getNextHop(String destination) {
    return relaysRecords() || (switchoverUnfinished && destination.equals(term.getFormerSite()))
        ? destination
        : getPrimary();
  }

  /** Omits the number blocks and flags, which differ between projects. */
  public JoinSites toJoinSites() {
    JoinSites.Builder join = JoinSites.newBuilder().setPrimary(getPrimary());
    if (term.getHandoverCount() > 0) {
      join.setTerm(term).setSwitchoverUnfinished(switchoverUnfinished);
    }
    members.forEach(member ->
        join.addMembersBuilder()
            .setName(member.getName())
            .setIndex(member.getIndex())
            .setIncarnation(member.getIncarnation())
            .setAdmissionSequence(member.getAdmissionSequence())
            .setRetired(member.getRetired()));
    return join.build();
  }

  /** Returns the sites as the former primary gives them to a project that it still has. */
  public JoinSites toFormerJoinSites() {
    return new Topology(site, getPreviousTerm(), members, /* switchoverUnfinished= */ false)
        .toJoinSites();
  }

  /** Returns the term that the last handover has ended. */
  public Term getPreviousTerm() {
    return Terms.createPrevious(term, findMember(term.getFormerSite()).orElseThrow());
  }
}
