package dev.legate.federation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Message;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.policy.NumberReserve;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.federation.admin.PrimaryAuthorizer;
import dev.legate.federation.admin.SiteMembership;
import dev.legate.federation.failover.Copies;
import dev.legate.federation.failover.CopyReconciler;
import dev.legate.federation.failover.DeliveredVectors;
import dev.legate.federation.failover.MissingProjects;
import dev.legate.federation.failover.OrphanedCopies;
import dev.legate.federation.failover.PrimaryRelay;
import dev.legate.federation.failover.PromotionDriver;
import dev.legate.federation.failover.PromotionService;
import dev.legate.federation.failover.RejoinDriver;
import dev.legate.federation.failover.RejoinService;
import dev.legate.federation.failover.ReusedIdPruner;
import dev.legate.federation.failover.SubscriptionDriver;
import dev.legate.federation.failover.SwitchoverDriver;
import dev.legate.federation.failover.SwitchoverService;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.monitor.SiteMonitor;
import dev.legate.federation.placement.ActivityObserver;
import dev.legate.federation.placement.BranchClaimer;
import dev.legate.federation.placement.Delegator;
import dev.legate.federation.placement.LeaseDefaults;
import dev.legate.federation.placement.LeaseReconciler;
import dev.legate.federation.placement.PersonalScopes;
import dev.legate.federation.project.ProjectReconciler;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.repair.ContentRepairer;
import dev.legate.federation.rescue.DeferredRescues;
import dev.legate.federation.rescue.OrphanReceiver;
import dev.legate.federation.rescue.OrphanUploader;
import dev.legate.federation.rescue.RescueNotifier;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.ProjectWatcher;
import dev.legate.federation.stream.EarlyDelivery;
import dev.legate.federation.stream.StreamReceiver;
import dev.legate.federation.stream.StreamScheduler;
import dev.legate.federation.upgrade.StreamResumer;
import dev.legate.federation.verify.ContentVerifier;
import dev.legate.federation.verify.DigestExchange;
import dev.legate.federation.verify.SiteVerifier;
import dev.legate.federation.write.CallOrdering;
import dev.legate.federation.write.CommandRouter;
import dev.legate.federation.write.ForwardReceiver;
import dev.legate.federation.write.HandoffLimiter;
import dev.legate.federation.write.LeaseSteps;
import dev.legate.federation.write.SiteCalls;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.scheduler.Scheduler;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Assembles one node's share of the work between sites. Construct it before the cluster starts. */
public final class FederationNode implements Federation, AutoCloseable {
  private final SiteCluster cluster;
  private final Admission admission;
  private final Scheduler scheduler;
  private final Clock clock;
  private final LocalSite site;
  private final Links links;
  private final StreamScheduler streams;
  private final SiteCalls calls;
  private final PrimaryAuthorizer authorizer;
  private final HandoffLimiter handoffs;
  private final ProjectReconciler reconciler;
  private final CommandRouter router;
  private final CutRefusals cutRefusals;
  private final Delegator delegator;
  private final PersonalScopes personalScopes;
  private final BranchClaimer claimer;
  private final ActivityObserver activity;
  private final LeaseDefaults leaseDefaults;
  private final LeaseReconciler leaseReconciler;
  private final SiteMonitor monitor;
  private final PrimaryRelay primaryRelay;
  private final Copies copies;
  private final OrphanedCopies orphanedCopies;
  private final SiteVerifier verifier;
  private final ContentVerifier contentVerifier;
  private final RejoinDriver rejoinDriver;
  private final SubscriptionDriver subscriptionDriver;
  private final RejoinService rejoins;
  private final PromotionDriver promotionDriver;
  private final PromotionService promotions;
  private final SwitchoverDriver switchoverDriver;
  private final SwitchoverService switchovers;
  private final SiteMembership membership;
  private final ContentRepairer repairer;

  public FederationNode(
      FederationConfig config,
      SiteCluster cluster,
      Scheduler nodeScheduler,
      Admission admission,
      MeterRegistry meters,
      Clock clock) {
    this.cluster = cluster;
    this.admission = admission;
    this.scheduler = nodeScheduler.openScope();
    this.clock = clock;
    this.cutRefusals = new CutRefusals(meters);
    site = new LocalSite(cluster, config, clock);
    links = new Links(site, cluster, config, scheduler, clock, meters);
    ProjectWatcher watcher = new ProjectWatcher(cluster);
    SiteTransport transport = new SiteTransport(site, cluster, config, links);
    streams =
        new StreamScheduler(site, cluster, config, scheduler, clock, links, transport, meters);
    StreamReceiver receiver = new StreamReceiver(site, cluster, config, scheduler);
    receiver.registerMethods(transport);
    calls =
        new SiteCalls(
            site,
            cluster,
            config,
            scheduler,
            transport,
            new CallOrdering(
                cluster,
                streams,
                new EarlyDelivery(site, cluster, scheduler, clock, transport, receiver, meters),
                admission),
            watcher,
            this::servesProject);
    authorizer = new PrimaryAuthorizer(site, cluster, transport, calls);
    handoffs = new HandoffLimiter(site, cluster, config, scheduler, links, meters);
    LeaseSteps leaseSteps = new LeaseSteps(site, cluster, config, links, handoffs, streams, calls);
    router =
        new CommandRouter(
            site,
            cluster,
            config,
            scheduler,
            clock,
            links,
            transport,
            calls,
            leaseSteps,
            this::reconcileForRouter,
            admission,
            meters);
    reconciler = new ProjectReconciler(site, cluster, scheduler, links, calls, router);
    new ForwardReceiver(site, cluster, config, scheduler, router, handoffs).registerMethods(calls);

    repairer = new ContentRepairer(site, cluster, scheduler, transport, router);
    cluster.addRecordListener(repairer);
    new OrphanReceiver(cluster, router).registerMethods(transport);
    delegator = new Delegator(site, cluster, config, scheduler, links, calls, reconciler);
    personalScopes = new PersonalScopes(site, cluster, scheduler, clock, links, router);
    claimer = new BranchClaimer(site, cluster, scheduler, clock, links, router, watcher);
    activity = new ActivityObserver(site, cluster, scheduler, meters);
    leaseDefaults = new LeaseDefaults(site, cluster, scheduler, links, calls, router);

    leaseReconciler =
        new LeaseReconciler(
            site, cluster, config, scheduler, clock, links, leaseSteps, router, activity);

    monitor = new SiteMonitor(site, cluster, config, scheduler, clock, links, streams, meters);
    DigestExchange digests = new DigestExchange(site, cluster, config, transport, monitor);
    contentVerifier = new ContentVerifier(site, cluster, scheduler, transport, digests);
    verifier = new SiteVerifier(site, cluster, scheduler, links, digests, monitor, meters);
    membership = new SiteMembership(site, cluster, config, scheduler, links, reconciler, delegator);
    primaryRelay = new PrimaryRelay(site, cluster, links, transport, calls, meters);
    copies =
        new Copies(
            site,
            cluster,
            config,
            new ReusedIdPruner(site, cluster, scheduler, transport),
            new DeferredRescues(cluster, transport));
    rejoins = new RejoinService(site, cluster, config, links, transport, streams);
    orphanedCopies =
        new OrphanedCopies(
            site, cluster, scheduler, transport, new OrphanUploader(cluster, scheduler, transport));
    CopyReconciler copyReconciler = new CopyReconciler(site, transport, copies, orphanedCopies);
    rejoinDriver = new RejoinDriver(site, cluster, scheduler, calls, copies, copyReconciler);
    subscriptionDriver = new SubscriptionDriver(site, cluster, scheduler, copyReconciler);
    promotionDriver =
        new PromotionDriver(site, cluster, config, scheduler, links, transport, copies);
    promotions = new PromotionService(site, cluster, config, links, transport, streams, copies);
    switchoverDriver = new SwitchoverDriver(site, cluster, scheduler, transport, copies);
    switchovers = new SwitchoverService(site, cluster, links, transport, calls, copies);
    cluster.setDeliveredVectorSource(
        new DeliveredVectors(site, cluster, config, transport)::fetchVectors);

    List.of(watcher, streams, receiver, handoffs, activity, leaseReconciler, claimer)
        .forEach(cluster::addRecordListener);
    cluster.addLeadershipListener(leaseReconciler::onLeadershipChanged);
    cluster.addLeadershipListener((_, _) -> streams.startScans());
  }

  /** Starts the background work, after the cluster has started. */
  public void start() {
    links.start();

    streams.start();
    handoffs.start();
    reconciler.start();
    activity.start();
    delegator.start();
    leaseDefaults.start();
    leaseReconciler.start();
    claimer.start();
    monitor.start();
    verifier.start();
    membership.start();
    rejoinDriver.start();
    subscriptionDriver.start();
    promotionDriver.start();
    switchoverDriver.start();
    repairer.start(scheduler);
    new RescueNotifier(site, cluster, scheduler, router).start();
    scheduler.repeat("advance-format-levels", Duration.ofSeconds(1), site::advanceFormatLevels);
    new StreamResumer(site, cluster).start(scheduler);
  }

  @Override
  public String site() {
    return site.name();
  }

  @Override
  public String primary() {
    return site.topology().getPrimary();
  }

  @Override
  public List<String> sites() {
    return site.topology().listActiveSites();
  }

  @Override
  public List<PeerState> peers() {
    return site.topology().listPeers().stream().map(links::getState).toList();
  }

  @Override
  public PeerState getLinkTo(String otherSite) {
    return links.getState(otherSite);
  }

  @Override
  public boolean isDetached(String otherSite) {
    return links.isDetached(otherSite);
  }

  @Override
  public SiteStatus getStatus() {
    return monitor.getStatus();
  }

  @Override
  public void requireReadable() {
    site.requireReadable();
  }

  /** See {@link LocalSite#requireComplete} and {@link MissingProjects#requireInitialCopy}. */
  public void requireComplete() {
    site.requireComplete();
    MissingProjects.requireInitialCopy(cluster.catalog(), copies);
  }

  @Override
  public boolean servesProject(long projectId) {
    switchoverDriver.expediteProject(projectId);
    cluster.setErasureGuard(projectId, false);
    boolean served =
        promotionDriver.servesProject(projectId)
            && rejoinDriver.servesProject(projectId)
            && subscriptionDriver.servesProject(projectId);
    cluster.setErasureGuard(projectId, served);
    return served;
  }

  @Override
  public boolean writesProject(long projectId) {
    return servesProject(projectId) && !subscriptionDriver.isReadOnly(projectId);
  }

  @Override
  public SubscriptionMode getSubscriptionMode(long projectId) {
    return site.getSubscriptionMode(site.name(), projectId);
  }

  @Override
  public boolean mayLackProjects() {
    return !site.topology().isPrimary()
        && (site.identity().hasRejoin() || site.catalog().subscriptions().hasRules(site.name()));
  }

  @Override
  public boolean servesCopy(ProjectView project) {
    SiteIdentity identity = site.identity();
    return project.isServed()
        && (!identity.hasRejoin() || copies.isServable(project, identity.getIncarnation()));
  }

  @Override
  public void setErasureHold(Function<ProjectView, Optional<String>> hold) {
    copies.setErasureHold(hold);
  }

  @Override
  public void setInheritedEntries(Function<ProjectView, List<LocalMutation>> reader) {
    orphanedCopies.setInheritedEntries(reader);
  }

  @Override
  public void promoteSite(Actor actor, Set<String> lostSites, boolean keepsCredentials) {
    var _ =
        promotions.promote(
            actor,
            new PromotionService.Options(
                lostSites,
                keepsCredentials,
                /* renewsNumbers= */ false,
                /* allowsMissingProjects= */ false));
  }

  @Override
  public Optional<Switchover> findSwitchover() {
    return site.findSwitchover();
  }

  @Override
  public PrimaryRelay primaryRelay() {
    return primaryRelay;
  }

  @Override
  public List<SiteSummary> summarizeSites() {
    return membership.listSites().stream().map(monitor::summarizeSite).toList();
  }

  @Override
  public SiteRole getRole() {
    return site.getRole();
  }

  @Override
  public boolean isReadable() {
    return site.isReadable();
  }

  @Override
  public List<NumberReserve> listLowestReserves(int limit) {
    return activity.listLowestReserves(limit);
  }

  @Override
  public CommandResult execute(Command command) {
    admission.getCurrentTask().beginCommand();
    if (isSiteLocal(command)) {
      CommandResult result =
          cluster.submit(command.toBuilder().setTimeMillis(clock.millis()).build());
      if (!result.hasRefusal()) {
        admission.getCurrentTask().recordEffect();
      }
      return result;
    }
    try {
      if (command.getObjects().getObjectsCount() + command.getObjects().getFilesCount() > 0) {
        monitor.requireOutboxSpace(command.getProjectId());
      }
    } catch (RefusedException e) {
      return e.toResult(site.name());
    }
    CommandResult result = recordEffect(router.execute(command));
    cutRefusals.countRefusal(command, result.getRefusal());
    return result;
  }

  @Override
  public void borrowLease(long projectId, String scope, Set<String> answeredSites) {
    admission.getCurrentTask().beginCommand();
    router.borrowLease(projectId, scope, answeredSites);
  }

  @CanIgnoreReturnValue
  @Override
  public boolean reconcileProject(long projectId) {
    admission.getCurrentTask().beginCommand();
    return reconciler.reconcileProject(projectId);
  }

  @Override
  public boolean awaitClaims(ProjectView snapshot, Predicate<BranchAlias> filter) {
    return claimer.awaitClaims(snapshot, filter);
  }

  @Override
  public List<BranchAlias> listRecentClaims(ProjectView view) {
    return claimer.listRecentClaims(view);
  }

  @Override
  public ProjectHandle readAfterClaims(long projectId, Predicate<BranchAlias> filter) {
    return claimer.readAfterClaims(projectId, filter);
  }

  @Override
  public void recordUserActivity(long projectId, String login) {
    personalScopes.recordUserActivity(projectId, login);
  }

  @Override
  public <Q extends Message, R extends Message> R call(
      String callee, long projectId, SiteMethod<Q, R> method, Q request, String... subjects) {
    admission.getCurrentTask().beginCommand();
    return calls.call(callee, projectId, method, request, subjects);
  }

  @Override
  public <Q extends Message> CommandResult callToWrite(
      String callee,
      long projectId,
      String requestId,
      SiteMethod<Q, CommandResult> method,
      Q request,
      String... subjects) {
    admission.getCurrentTask().beginCommand();
    return recordEffect(
        router.callSite(
            callee,
            projectId,
            requestId,
            attempt -> calls.call(callee, projectId, attempt, method, request, subjects)));
  }

  @Override
  public void requireAnswered(long projectId, String requestId, Refusal refusal) {
    router.requireAnswered(projectId, requestId, refusal);
  }

  @Override
  public void closePush(Command push, String reason) {
    router.closeRequest(push, reason);
  }

  @Override
  public <Q extends Message, R extends Message> void register(
      SiteMethod<Q, R> method, SiteMethod.Handler<Q, R> handler) {
    calls.register(method, handler);
  }

  @Override
  public void synchronize(String otherSite, long projectId, String... subjects) {
    calls.synchronize(otherSite, projectId, subjects);
  }

  @Override
  public void receiveRecords(String otherSite, long projectId, String... subjects) {
    calls.receiveRecords(otherSite, projectId, subjects);
  }

  public LeaseDefaults leaseDefaults() {
    return leaseDefaults;
  }

  public SiteVerifier verifier() {
    return verifier;
  }

  @Override
  public boolean isRevokedAtPrimary(Actor actor) {
    return authorizer.isRevoked(actor);
  }

  public ContentVerifier getContentVerifier() {
    return contentVerifier;
  }

  public RejoinService rejoins() {
    return rejoins;
  }

  public SwitchoverService switchovers() {
    return switchovers;
  }

  public PromotionService promotions() {
    return promotions;
  }

  public SiteMembership membership() {
    return membership;
  }

  @Override
  public void close() {
    scheduler.close();
  }

  /** Returns whether {@code command} changes only data that never leaves this site. */
  private CommandResult recordEffect(CommandResult result) {
    if (result.getSequence() > 0) {
      admission.getCurrentTask().recordEffect();
    }
    return result;
  }

  private static boolean isSiteLocal(Command command) {
    return command.hasLocalWrite() || command.hasPurgeProject() || command.hasClearStreamFault();
  }

  /** The router and the reconciler call each other, so the router is constructed with this. */
  private void reconcileForRouter(long projectId) {
    reconciler.reconcileProject(projectId);
  }
}
