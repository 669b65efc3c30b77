package dev.legate.server.web.admin;

import dev.legate.cluster.ClusterNode;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Project;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteStatus;
import dev.legate.server.auth.Catalog;
import dev.legate.server.cluster.LastBackup;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.admin.StatusHistory.Sample;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The operators' overview of this site and its links. Nothing on it crosses a link. */
public final class SitePages {
  public static final int PROJECT_COUNT = 10;

  private final ClusterNode cluster;
  private final Federation federation;
  private final Catalog catalog;
  private final StatusHistory history;
  private final PageRenderer pages;

  /** A link with the recent history of its backlog, in records, and its lag, in milliseconds. */
  public record LinkView(SiteStatus.Peer peer, Plot backlog, Plot lag) {}

  public SitePages(
      ClusterNode cluster,
      Federation federation,
      Catalog catalog,
      StatusHistory history,
      PageRenderer pages) {
    this.cluster = cluster;
    this.federation = federation;
    this.catalog = catalog;
    this.history = history;
    this.pages = pages;
  }

  public void registerRoutes(Routes routes) {
    routes.get("/-/sites", AccessRule.SITE_ADMIN, this::showSites);
  }

  private void showSites(RequestContext request) {
    Map<String, Object> parameters = new HashMap<>();
    parameters.put("nodes", cluster.administration().describeNodes());
    parameters.put("sites", federation.summarizeSites());
    parameters.put(
        "lastBackup",
        LastBackup.findTime(cluster)
            .map(time -> time.truncatedTo(ChronoUnit.SECONDS).toString())
            .orElse("none"));
    federation.findSwitchover().ifPresent(switchover -> parameters.put("switchover", switchover));
    parameters.put("witnessFailure", cluster.witness().findFailure().orElse(""));
    parameters.put("shards", cluster.listShards());
    parameters.put("reserves", federation.listLowestReserves(PROJECT_COUNT));
    parameters.put("catalog", catalog.view());
    Map<Long, Long> backlogs = new HashMap<>();
    try {
      SiteStatus status = federation.getStatus();
      List<Sample> samples = history.listSamples(status);
      parameters.put("status", status);
      status
          .peers()
          .forEach(peer ->
              peer.largestBacklogs().forEach((id, bytes) -> backlogs.merge(id, bytes, Math::max)));
      parameters.put(
          "links", status.peers().stream().map(peer -> createLinkView(peer, samples)).toList());
    } catch (RefusedException e) {
      // The status needs every shard, and the list of nodes matters most when one is down.
      parameters.put("statusError", e.getRefusal().getMessage());
    }
    parameters.put("backlogs", backlogs);
    parameters.put("projects", findProjects(Form.fromQuery(request).getFilter("q"), backlogs));
    pages.render(request, "admin/sites", parameters);
  }

  /** Returns the largest {@code backlogs} first, and then the other projects by name. */
  private List<Project> findProjects(Predicate<String> query, Map<Long, Long> backlogs) {
    CatalogView view = catalog.view();
    return Stream.concat(
            backlogs.entrySet().stream()
                .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
                .flatMap(backlog -> view.findProject(backlog.getKey()).stream()),
            view.streamProjects().filter(project -> !backlogs.containsKey(project.getId())))
        .filter(project -> query.test(CatalogNames.formatFullName(project)))
        .limit(PROJECT_COUNT + 1)
        .toList();
  }

  private static LinkView createLinkView(SiteStatus.Peer peer, List<Sample> samples) {
    String site = peer.link().site();
    return new LinkView(
        peer,
        Plot.create(samples, site, SiteStatus.Peer::pendingRecords),
        Plot.create(samples, site, sample -> sample.lag().toMillis()));
  }
}
