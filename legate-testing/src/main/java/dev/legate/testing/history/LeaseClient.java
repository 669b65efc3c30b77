package dev.legate.testing.history;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.history.Action.MoveLease;
import dev.legate.testing.history.Action.SetProtection;
import java.util.Map;
import java.util.function.Consumer;
import org.eclipse.jgit.lib.Repository;

/** Grants, recalls and pins scopes, and covers them with protection rules. */
final class LeaseClient {
  private final ClientContext context;
  private final BranchClient branches;
  private final ClusterClient cluster;

  LeaseClient(ClientContext context, BranchClient branches) {
    this.context = context;
    this.branches = branches;
    cluster = context.workspace().cluster();
  }

  /** Returns the pattern of the rule with which a client protects {@code scope}. */
  static String toPattern(String scope) {
    return Repository.shortenRefName(scope) + "/*";
  }

  /** Forces a handoff of a contended branch, or of the right to create such branches. */
  void moveContendedScope() {
    String scope = context.drawPercent(10) ? branches.getSharedPrefix() : branches.drawRef();
    moveLease(context.drawProject(), new MoveLease(scope, "", context.drawSite().name()));
  }

  /**
   * Changes a scope that nobody else uses, and stops at the first request that is not acknowledged.
   * The outcomes therefore determine the final owner.
   */
  void changeUnusedScope() {
    TestProject project = context.drawProject();
    String owner = cluster.primary().name();
    String scope = "refs/heads/%s/%s".formatted(owner, context.drawUniqueName());
    do {
      MoveLease move = new MoveLease(scope, owner, drawSiteOtherThan(owner));
      if (!moveLease(project, move)) {
        return;
      }
      owner = move.site();
    } while (context.drawPercent(40));
    if (context.drawPercent(60)
        && setProtection(project, new SetProtection(scope, /* enabled= */ true))) {
      setProtection(project, new SetProtection(scope, /* enabled= */ false));
    }
  }

  @CanIgnoreReturnValue
  private boolean moveLease(TestProject project, MoveLease move) {
    String moveVerb = move.site().equals(cluster.primary().name()) ? "recall" : "grant";
    String verb = !move.previousSite().isEmpty() && context.drawPercent(25) ? "pin" : moveVerb;
    Map<String, String> body = Map.of("scope", move.scope(), "site", move.site());
    return sendRequest(
        project, move, api -> api.post(project.legateApiPath("/leases/" + verb), body));
  }

  @CanIgnoreReturnValue
  private boolean setProtection(TestProject project, SetProtection change) {
    String path = project.apiPath("/branches/" + toPattern(change.scope()) + "/protection");
    return sendRequest(
        project,
        change,
        change.enabled() ? api -> api.put(path, Map.of()) : api -> api.delete(path));
  }

  private boolean sendRequest(TestProject project, Action action, Consumer<RestClient> request) {
    ClientSession session = context.forkAt(context.drawSite()).openSession(project);
    return session
        .execute(
            action,
            () -> {
              request.accept(session.api(cluster.admin()));
              return action;
            })
        .wasAcknowledged();
  }

  private String drawSiteOtherThan(String site) {
    return context.drawElement(
        cluster.sites().stream().map(TestSite::name).filter(name -> !name.equals(site)).toList());
  }
}
