package dev.legate.federation.write;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Lease;
import dev.legate.core.proto.LogState;
import dev.legate.federation.link.Links;
import dev.legate.federation.link.PeerLink;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.stream.StreamScheduler;
import java.util.List;

/** Starts grants, recalls and releases, none of them while the other site is disconnected. */
public final class LeaseSteps {

  private final LocalSite site;
  private final Links links;
  private final HandoffLimiter handoffs;
  private final StreamScheduler streams;
  private final SiteCalls calls;

  public LeaseSteps(
      LocalSite site,
      Links links,
      HandoffLimiter handoffs,
      StreamScheduler streams,
      SiteCalls calls) {
    this.site = site;
    this.links = links;
    this.handoffs = handoffs;
    this.streams = streams;
    this.calls = calls;
  }

  static boolean isStep(Command command) {
    return command.hasGrantLease() || command.hasRecallScope() || command.hasReleaseScope();
  }

  /** Submits a command for which {@link #isStep} holds. */
  CommandResult submit(Command command) {
    long projectId = command.getProjectId();
    String peer = site.read(projectId, view -> findOtherSite(view, command));
    if (!site.loadTopology().listPeers().contains(peer)) {
      return site.cluster().submit(command);
    }
    LogState log = site.readStale(projectId, view -> view.log().state());
    CommandResult result = handoffs.submitStep(peer, command);
    // Nobody can write the scope while the step waits behind the project's backlog.
    streams.expedite(projectId, peer, log);
    return result;
  }

  /** Recalls the scopes to the primary, which this site is, and waits for their release. */
  void recallAll(long projectId, List<String> scopes) {
    ListMultimap<String, String> scopesByOwner =
        site.read(
            projectId,
            view -> ArrayListMultimap.create(Multimaps.index(scopes, view.leases()::getOwner)));
    scopesByOwner.removeAll(site.name());
    scopesByOwner.forEach((owner, scope) -> {
      if (links.findTo(owner).filter(PeerLink::awaitConnected).isEmpty()) {
        throw links.refuseDisconnected(owner, scope);
      }
    });
    for (String scope : scopesByOwner.values()) {
      requireAccepted(submit(site.newCommand(projectId).setRecallScope(scope).build()));
    }
    // A replica releases in the commit that applies the recall.
    for (String owner : scopesByOwner.keySet()) {
      calls.synchronize(owner, projectId, scopesByOwner.get(owner).toArray(String[]::new));
    }
  }

  /** Returns the other party to the step, or this site if the command starts none here. */
  private static String findOtherSite(ProjectView view, Command command) {
    if (!view.isPrimary()) {
      return command.hasReleaseScope() ? view.state().getPrimary() : view.site();
    }
    if (command.hasRecallScope()) {
      return view.leases().getOwner(command.getRecallScope());
    }
    Lease grant = command.getGrantLease();
    return command.hasGrantLease() && view.leases().getOwner(grant.getScope()).equals(view.site())
        ? grant.getSite()
        : view.site();
  }
}
