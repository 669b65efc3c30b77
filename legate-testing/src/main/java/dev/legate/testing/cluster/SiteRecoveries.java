package dev.legate.testing.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.testing.client.ProcessResult;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Runs the runbook's commands for a whole site, each once its preconditions hold. */
final class SiteRecoveries {
  private static final String STATUS_PATH = "/api/legate/v1/status";

  private final ClusterClient cluster;
  private volatile TestSite primary;

  SiteRecoveries(ClusterClient cluster) {
    this.cluster = cluster;
    primary = cluster.primary();
  }

  TestSite getPrimary() {
    return primary;
  }

  void awaitState(TestSite site, String state) {
    awaitStatus(
        site,
        status ->
            status.path("state").asText().equals(state)
                && !status.path("disks").asText().equals("checking"));
  }

  void rejoinSite(TestSite site) {
    runUntilAvailable(primary, "site", "rejoin", site.name(), "--replace");
  }

  void promoteSite(TestSite site, List<TestSite> lostSites) {
    awaitStatus(site, status -> !status.path("disks").asText().equals("checking"));
    List<String> arguments =
        new ArrayList<>(
            List.of("site", "promote", "--keep-credentials", "--confirm=" + site.name()));
    lostSites.forEach(lost -> arguments.add("--lost=" + lost.name()));
    runUntilAvailable(site, arguments.toArray(String[]::new));
    primary = site;
  }

  void switchOver(TestSite target) {
    runUntilAvailable(target, "site", "switchover", target.name());
    primary = target;
  }

  private void awaitStatus(TestSite site, Predicate<JsonNode> isExpected) {
    ClusterClient.awaitResponse(
        site.api(cluster.admin()), STATUS_PATH, ClusterClient.TIMEOUT, isExpected);
  }

  /**
   * A site that has just started, or whose link has just returned, answers with 503 or 504. A node
   * that another fault kills gives no answer.
   */
  private void runUntilAvailable(TestSite site, String... arguments) {
    Deadline deadline = Deadline.after(ClusterClient.TIMEOUT);
    ProcessResult result;
    do {
      result =
          ProcessResult.run(site.prepareCli(cluster.admin(), arguments), ClusterClient.TIMEOUT);
    } while (!result.isSuccessful()
        && result.stderr().matches("(?s).*error: [^\\n]*(\\(HTTP 50[34] from |; outcome unknown).*")
        && !deadline.isExpired());
    result.requireSuccess();
  }
}
