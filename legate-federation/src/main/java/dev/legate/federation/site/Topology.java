package dev.legate.federation.site;

import static com.google.common.base.Preconditions.checkArgument;

import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.SiteState;
import java.util.List;

/**
 * The sites of the installation, as seen from {@code site}.
 *
 * @param members in the order of joining, including retired sites
 */
public record Topology(String site, List<SiteState> members) {
  /** Returns the topology to assume until the catalog's first record arrives. */
  static Topology ofConfiguredSites(String site, List<String> sites) {
    checkArgument(
        sites.isEmpty() || sites.contains(site),
        "federation.sites=%s does not list this node's site %s",
        sites,
        site);
    return new Topology(
        site,
        (sites.isEmpty() ? List.of(site) : sites)
            .stream().map(name -> SiteState.newBuilder().setName(name).build()).toList());
  }

  public String getPrimary() {
    return members.getFirst().getName();
  }

  public boolean isPrimary() {
    return site.equals(getPrimary());
  }

  public List<String> listActiveSites() {
    return members.stream().filter(member -> !member.getRetired()).map(SiteState::getName).toList();
  }

  public List<String> listRetiredSites() {
    return members.stream().filter(SiteState::getRetired).map(SiteState::getName).toList();
  }

  /** Returns the sites that this site has a link to. */
  public List<String> listPeers() {
    return isPrimary() ? listActiveSites().stream().skip(1).toList() : List.of(getPrimary());
  }

  /** Returns the peer through which this site reaches {@code destination}. */
  public String getNextHop(String destination) {
    return isPrimary() ? destination : getPrimary();
  }

  public JoinSites toJoinSites() {
    JoinSites.Builder join = JoinSites.newBuilder();
    members.forEach(member -> join.addSites(member.getRetired() ? "" : member.getName()));
    return join.build();
  }
}
