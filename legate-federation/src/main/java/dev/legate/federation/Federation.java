package dev.legate.federation;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.Message;
import dev.legate.cluster.ProjectHandle;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.policy.NumberReserve;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.federation.failover.PrimaryRelay;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * One node's access to the installation: the only way for services to write replicated state.
 *
 * <p>Every method blocks for a bounded time. {@code RefusedException} means that the operation had
 * no effect; {@code OutcomeUnknownException} means that it may have had one, or may have one later.
 */
public interface Federation {
  String site();

  String primary();

  default boolean isPrimary() {
    return site().equals(primary());
  }

  /** Returns the sites that are not retired, in the order of joining. */
  List<String> sites();

  /** Returns the sites that can accept a write in {@code project}, in the order of joining. */
  default List<String> listWriters(ProjectView project) {
    return sites().stream().filter(project.listWriters()::contains).toList();
  }

  /** Returns the links of this site: to each replica at the primary, to the primary elsewhere. */
  List<PeerState> peers();

  /** Returns the state of the link through which this site reaches {@code site}. */
  PeerState getLinkTo(String site);

  default boolean isConnected(String site) {
    return site.equals(site()) || getLinkTo(site).connected();
  }

  /** Returns whether another site's last heartbeats say that it awaits its rejoin. */
  boolean isDetached(String site);

  /** Refuses while this site is detached, or has yet to be admitted in the catalog. */
  void requireReadable();

  /** Returns whether {@link #requireReadable} passes by this node's catalog. It never blocks. */
  boolean isReadable();

  /**
   * Returns whether this site is admitted in a project that this node holds. A rejoin or a
   * promotion in progress takes the project next.
   */
  boolean servesProject(long projectId);

  /**
   * Like {@link #servesProject}, but false for a read-only copy, whose writes the primary takes.
   */
  boolean writesProject(long projectId);

  /** Returns what the catalog requires of this site. Its copy of the project follows later. */
  SubscriptionMode getSubscriptionMode(long projectId);

  /** Returns false if {@link #servesProject} holds for every project. It never blocks. */
  boolean mayLackProjects();

  /** Like {@link #servesProject}, for a snapshot. It starts no work. */
  boolean servesCopy(ProjectView project);

  /** Postpones the erasure of a copy that this site has left while {@code hold} gives a reason. */
  void setErasureHold(Function<ProjectView, Optional<String>> hold);

  /**
   * Gives the copy that a rejoin starts the site-local entries which {@code reader} derives from
   * the former one.
   */
  void setInheritedEntries(Function<ProjectView, List<LocalMutation>> reader);

  /** Never waits for another node. */
  SiteRole getRole();

  /**
   * Asks the primary whether {@code actor} has lost its access, even while the catalog's stream
   * lags or is stopped. Throws if the primary does not answer.
   */
  boolean isRevokedAtPrimary(Actor actor);

  PrimaryRelay primaryRelay();

  /** Starts making this site the primary. {@link #getRole} shows the progress. */
  void promoteSite(Actor actor, Set<String> lostSites, boolean keepsCredentials);

  /** Never waits for another node. */
  Optional<Switchover> findSwitchover();

  /** Returns all sites, also this one and the retired ones. Never crosses the link. */
  List<SiteSummary> summarizeSites();

  /** Collects the outboxes of all shards of this site. Never crosses the link. */
  SiteStatus getStatus();

  /** Returns the smallest reserves among the projects on this node that had reviews recently. */
  List<NumberReserve> listLowestReserves(int limit);

  /**
   * Runs {@code command} at the site that owns what it writes.
   *
   * <p>Sets the time, the catalog version, the incarnation and, if absent, a request ID. A command
   * with objects must be executed on a node that holds the project, with its quarantine still open.
   *
   * @return the accepted result, whose record this site has applied, or a refusal. The command was
   *     forwarded if the result's site is not {@link #site()}. A SITE_DISCONNECTED refusal has
   *     {@code owner} and {@code subject} set.
   */
  CommandResult execute(Command command);

  /**
   * Makes this site the owner of {@code scope} for one request, or refuses. The scope returns to
   * its owner in the background.
   *
   * @param answeredSites the peers that have just answered this request, and so need no probe
   */
  void borrowLease(long projectId, String scope, Set<String> answeredSites);

  /**
   * Applies a project's specification at the primary, and returns when this site has the result.
   * Idempotent.
   *
   * @return false while the project's archiving or deletion awaits a replica's confirmation
   */
  @CanIgnoreReturnValue
  boolean reconcileProject(long projectId);

  /**
   * Waits until the new provisional branches of {@code snapshot} that {@code filter} accepts have
   * their names, and returns whether there were any. It does not wait for a disconnected site, nor
   * beyond {@link dev.legate.core.alias.PendingClaims#GRACE_PERIOD}.
   */
  @CanIgnoreReturnValue
  boolean awaitClaims(ProjectView snapshot, Predicate<BranchAlias> filter);

  /** Returns the provisional branches of all sites whose claims can be expected to end soon. */
  List<BranchAlias> listRecentClaims(ProjectView view);

  /** Returns a linearizable snapshot of a project on this node, after {@link #awaitClaims}. */
  ProjectHandle readAfterClaims(long projectId, Predicate<BranchAlias> filter);

  /** Moves the personal scopes of a user with write access to this site. Does not block. */
  void recordUserActivity(long projectId, String login);

  /**
   * Runs the handler of {@code method} on a node of {@code site} that holds the project.
   *
   * <p>The handler starts after {@code site} has applied all that this site had applied of the
   * project. The call returns, or throws the handler's {@code RefusedException}, after this site
   * has applied all that {@code site} had applied when the handler ended. {@code site} may be this
   * site. A call whose reply is lost is repeated, so the handler must be idempotent.
   *
   * @param subjects if any are given, both waits may be limited to the records that these refs,
   *     scopes and reviews depend on
   */
  <Q extends Message, R extends Message> R call(
      String site, long projectId, SiteMethod<Q, R> method, Q request, String... subjects);

  /** A {@link #call} that writes a record under {@code requestId}, and returns its result. */
  <Q extends Message> CommandResult callToWrite(
      String site,
      long projectId,
      String requestId,
      SiteMethod<Q, CommandResult> method,
      Q request,
      String... subjects);

  /**
   * Throws {@code OutcomeUnknownException} in place of {@code refusal} if an earlier attempt under
   * {@code requestId} may still take effect at another site. {@link #execute} does this itself.
   */
  void requireAnswered(long projectId, String requestId, Refusal refusal);

  /**
   * Returns once no command under {@code requestId} or {@code requestId/STEP} has had or can have
   * an effect on the project. Otherwise throws {@code OutcomeUnknownException}.
   */
  default void storeRefusal(long projectId, String requestId, String reason) {
    Command.Builder command = Command.newBuilder().setProjectId(projectId).setRequestId(requestId);
    command.getRequestStepBuilder().setCloseWithReason(reason);
    if (execute(command.build()).hasRefusal()) {
      throw new OutcomeUnknownException(
          "another attempt of this request may take effect, but this one failed: " + reason);
    }
  }

  /**
   * Returns once a request that has succeeded without an effect on the project can have none later.
   * Otherwise throws {@code OutcomeUnknownException}.
   */
  default void storeSuccess(long projectId, String requestId) {
    Command.Builder command = Command.newBuilder().setProjectId(projectId).setRequestId(requestId);
    command.getRequestStepBuilder().setCloseAsUnchanged(true);
    CommandResult result = execute(command.build());
    if (result.hasRefusal()) {
      throw new OutcomeUnknownException(
          "this request changed nothing, but another attempt of it may take effect later: "
              + result.getRefusal().getMessage());
    }
  }

  /**
   * Returns once no command with the {@code push_part} of {@code push} can take effect at any site,
   * and this site has the records of those that did. Later ones are refused with {@code reason}.
   */
  void closePush(Command push, String reason);

  /** A {@link #call} with no handler: both sites apply each other's records so far. */
  void synchronize(String site, long projectId, String... subjects);

  /** Like {@link #synchronize}, but {@code site} need not apply any record of this site. */
  void receiveRecords(String site, long projectId, String... subjects);

  /** Sets the handler of {@code method}. Every node registers the same methods before it starts. */
  <Q extends Message, R extends Message> void register(
      SiteMethod<Q, R> method, SiteMethod.Handler<Q, R> handler);
}
