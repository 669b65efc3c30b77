package dev.legate.federation.admin;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.legate.core.ProjectView.CATALOG_ID;
import static dev.legate.core.RefusedException.requireAccepted;

import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.core.LocalEntries;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.SubscriptionView;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.EditSubscription;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SiteState;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.link.Links;
import dev.legate.federation.placement.Delegator;
import dev.legate.federation.project.ProjectReconciler;
import dev.legate.federation.proto.SiteAddresses;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Topology;
import dev.legate.storage.scheduler.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Adds and retires replicas. Both commit to the catalog only; {@link ProjectReconciler} then
 * carries the change to every project.
 */
public final class SiteMembership {
  private final LocalSite site;
  private final SiteCluster cluster;
  private final FederationConfig config;
  private final Scheduler scheduler;
  private final Links links;
  private final ProjectReconciler reconciler;
  private final Delegator delegator;

  public SiteMembership(
      LocalSite site,
      SiteCluster cluster,
      FederationConfig config,
      Scheduler scheduler,
      Links links,
      ProjectReconciler reconciler,
      Delegator delegator) {
    this.site = site;
    this.cluster = cluster;
    this.config = config;
    this.scheduler = scheduler;
    this.links = links;
    this.reconciler = reconciler;
    this.delegator = delegator;
  }

  /** Returns all sites in the order of joining, including retired ones. */
  public List<SiteState> listSites() {
    cluster.syncCatalog();
    return site.loadTopology().members();
  }

  /** Returns how many projects have yet to learn of the last change of sites. */
  public long countOutdatedProjects() {
    return reconciler.countOutdatedProjects();
  }

  /**
   * Adds a replica, or replaces the addresses of a site that was added before.
   *
   * @param subscription has no patterns if a new site is to store every project
   */
  public void addSite(
      Actor actor,
      String name,
      Map<String, String> addressesByNode,
      EditSubscription subscription) {
    Topology topology = requirePrimary();
    requireValidAddresses(name, addressesByNode);
    if (name.equals(site.name())) {
      throw new RefusedException(
          Code.ALREADY_EXISTS, "%s names the primary; choose another name".formatted(name));
    }
    site.requireWritable();
    if (!cluster.witness().isConfigured()) {
      throw new RefusedException(
          Code.INVALID,
          "a site with peers needs a witness; set cluster.witnessDirectory on all nodes of %s"
              .formatted(site.name()));
    }
    SiteAddresses addresses =
        SiteAddresses.newBuilder().putAllAddressesByNode(addressesByNode).build();
    site.writeLocal(CATALOG_ID, LocalEntries.putMessage(Links.ADDRESSES_PREFIX + name, addresses));

    commitToCatalog(
        site.newCommand(CATALOG_ID)
            .setActor(actor)
            .setWriteSetting(
                LocalEntries.putMessage(Links.formatAddressesSetting(name), addresses)));
    if (topology.findMember(name).isEmpty()) {
      delegator.revokeForSite(name);
      JoinSites.Builder join = topology.toJoinSites().toBuilder();
      join.addMembersBuilder().setName(name).setIndex(topology.members().getLast().getIndex() + 1);
      if (subscription.getPatternsCount() > 0) {
        // In the same record, so that no project joins the site under the default rule.
        join.addSubscriptionsBuilder()
            .setSite(name)
            .addPatterns(SubscriptionView.ALL_PROJECTS)
            .setMode(SubscriptionMode.UNSUBSCRIBED);
        join.addSubscriptions(subscription);
      }
      commitToCatalog(site.newCommand(CATALOG_ID).setActor(actor).setJoinSites(join));
    } else if (subscription.getPatternsCount() > 0) {
      commitToCatalog(
          site.newCommand(CATALOG_ID).setActor(actor).setEditSubscription(subscription));
    }
  }

  /** Seals a replica, which revokes its leases and number blocks without its consent. */
  public void retireSite(Actor actor, String name) {
    Topology topology = requirePrimary();
    if (name.equals(site.name()) || topology.findMember(name).isEmpty()) {
      throw new RefusedException(Code.NOT_FOUND, "%s is not a replica".formatted(name));
    }
    commitToCatalog(site.newCommand(CATALOG_ID).setActor(actor).setRetireSite(name));
  }

  public void start() {
    scheduler.repeat("publish-addresses", Duration.ofSeconds(5), this::publishAddresses);
  }

  /** Lets replicas reach each other, whose addresses only the primary's configuration has. */
  private void publishAddresses() {
    Topology topology = site.topology();
    if (!site.isCoordinator()
        || !topology.isPrimary()
        || topology.listPeers().size() < 2
        || !site.isSettled()) {
      return;
    }
    for (String peer : topology.listPeers()) {
      Map<String, String> addresses = config.addresses().getOrDefault(peer, Map.of());
      if (!addresses.isEmpty()
          && Links.readAddressesSetting(cluster.catalog(), peer).getAddressesByNodeCount() == 0) {
        commitToCatalog(
            site.newCommand(CATALOG_ID)
                .setWriteSetting(
                    LocalEntries.putMessage(
                        Links.formatAddressesSetting(peer),
                        SiteAddresses.newBuilder().putAllAddressesByNode(addresses).build())));
      }
    }
  }

  private void commitToCatalog(Command.Builder command) {
    site.requireWritable();
    requireAccepted(cluster.submit(command.build()));
    scheduler.start("follow the topology", links::followTopology);
  }

  private Topology requirePrimary() {
    cluster.syncCatalog();
    Topology topology = site.loadTopology();
    if (!topology.isPrimary()) {
      throw new RefusedException(
          Code.INVALID, "sites are added and retired at the primary, " + topology.getPrimary());
    }
    return topology;
  }

  private void requireValidAddresses(String name, Map<String, String> addressesByNode) {
    try {
      NodeIdentity.checkName("site", name);
      checkArgument(
          !addressesByNode.isEmpty() || config.addresses().containsKey(name),
          "site %s needs the address of at least one node",
          name);
      addressesByNode.forEach(
          (node, address) -> FederationConfig.checkAddress(name, node, address));
    } catch (IllegalArgumentException e) {
      throw new RefusedException(Code.INVALID, String.valueOf(e.getMessage()));
    }
  }
}
