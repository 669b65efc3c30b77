package dev.legate.server.web.project;

import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.proto.Lease;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Which site owns what in a project, and how many review numbers each replica holds. */
public final class LeasePages {
  private final SiteLog cluster;
  private final PageRenderer pages;

  public LeasePages(SiteLog cluster, PageRenderer pages) {
    this.cluster = cluster;
    this.pages = pages;
  }

  public void registerRoutes(Routes routes) {
    routes.get(SettingsPages.PATH + "/leases", SettingsPages.RULE, this::showLeases);
    routes.get(SettingsPages.PATH + "/leases/summary", SettingsPages.RULE, this::showSummary);
  }

  private void showLeases(RequestContext request) {
    try (ProjectHandle project = cluster.read(request.access().projectId())) {
      int lastIndex = Slice.getOffset(request) + Slice.SIZE;
      List<Lease> leases = new ArrayList<>();
      project
          .view()
          .leases()
          .scanRows(
              "",
              lease -> {
                leases.add(lease);
                return leases.size() <= lastIndex;
              });
      pages.render(
          request,
          "project/leases",
          Map.of("view", project.view(), "leases", Slice.of(request, leases.stream())));
    }
  }

  private void showSummary(RequestContext request) {
    try (ProjectHandle project = cluster.read(request.access().projectId())) {
      Map<String, Integer> leaseCounts = new TreeMap<>();
      project
          .view()
          .leases()
          .scanRows(
              "refs/",
              lease -> {
                leaseCounts.merge(lease.getSite(), 1, Integer::sum);
                return true;
              });
      pages.render(
          request,
          "project/leaseSummary",
          Map.of("view", project.view(), "leaseCounts", leaseCounts));
    }
  }
}
