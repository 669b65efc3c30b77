package dev.legate.server.web.code;

import dev.legate.cluster.ProjectHandle;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Release;
import dev.legate.core.proto.ReleaseAsset;
import dev.legate.core.release.ReleaseAssets;
import dev.legate.core.release.Releases;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.lfs.LfsService;
import dev.legate.server.repository.BranchReads;
import dev.legate.server.repository.ReleaseService;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import dev.legate.server.web.page.Urls;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A project's releases and their files. */
public record ReleasePages(ReleaseService releaseService, PageRenderer pages) {
  private static final int PAGE_SIZE = 10;

  public void registerRoutes(CodeRoutes routes) {
    AccessRule write = AccessRule.project(Permission.WRITE);
    routes.routes().post("/{owner}/{repo}/tags", write, this::createTag);
    routes.routes().post("/{owner}/{repo}/releases", write, this::createRelease);
    routes.get("/releases", (request, view, _) -> showReleases(request, view));
    routes.get(
        "/releases/tag/<tag>",
        (request, view, _) ->
            renderReleases(
                request, view, requireReleases(request, view, request.pathParam("tag"))));
    routes
        .routes()
        .get(
            "/{owner}/{repo}/releases/download/<asset>",
            AccessRule.project(Permission.READ),
            request -> {
              try (ProjectHandle project = BranchReads.readProject(routes.federation(), request)) {
                sendAsset(request, project);
              }
            });
  }

  private void createTag(RequestContext request) throws IOException {
    Form form = Form.fromBody(request);
    releaseService.createTag(request, form.getTrimmed("tag_name"), form.getTrimmed("revision"));
    pages.redirect(request, Urls.toProject(request.access().project()) + "/tags");
  }

  private void createRelease(RequestContext request) throws IOException {
    Form form = Form.fromBody(request);
    releaseService.createRelease(
        request,
        form.getTrimmed("tag_name"),
        form.getTrimmed("revision"),
        form.getTrimmed("title"),
        form.getText("body"),
        form.has("prerelease"));
    pages.redirect(request, Urls.toProject(request.access().project()) + "/releases");
  }

  private void showReleases(RequestContext request, ProjectView view) {
    renderReleases(
        request,
        view,
        new Releases(view)
            .listReleases(
                release -> isVisible(request, release),
                (request.page().number() - 1) * PAGE_SIZE,
                PAGE_SIZE + 1));
  }

  private void renderReleases(RequestContext request, ProjectView view, List<Release> releases) {
    Slice<Release> page =
        Slice.of(request, releases.stream().limit(PAGE_SIZE).toList(), releases.size() > PAGE_SIZE);
    pages.render(
        request,
        "code/releases",
        Map.of("releases", page, "assets", new ReleaseAssets(view), "project", view));
  }

  private static void sendAsset(RequestContext request, ProjectHandle project) throws IOException {
    ReleaseAsset asset =
        findAsset(request, project.view())
            .filter(found ->
                !found.getDeleted()
                    && new Releases(project.view())
                        .findRelease(found.getReleaseId())
                        .filter(release -> isVisible(request, release))
                        .isPresent())
            .orElseThrow(() -> HttpError.notFound("This release has no such file"));
    LfsService.sendAttachment(
        request,
        project,
        asset.getSha256(),
        new ReleaseAssets(project.view()).getUniqueName(asset));
  }

  /** Links carry the ID, because an upload at another site can take over the name. */
  private static Optional<ReleaseAsset> findAsset(RequestContext request, ProjectView view) {
    Form query = Form.fromQuery(request);
    if (query.has("id")) {
      return new ReleaseAssets(view).findAsset(query.getLong("id"));
    }
    String tagAndName = request.pathParam("asset");
    int separator = tagAndName.lastIndexOf('/');
    String name = tagAndName.substring(separator + 1);
    return requireReleases(request, view, tagAndName.substring(0, Math.max(0, separator))).stream()
        .flatMap(release -> new ReleaseAssets(view).findByName(release.getId(), name).stream())
        .findFirst();
  }

  private static List<Release> requireReleases(
      RequestContext request, ProjectView view, String tag) {
    List<Release> releases =
        new Releases(view)
            .listByTag(tag).stream().filter(release -> isVisible(request, release)).toList();
    if (releases.isEmpty()) {
      throw HttpError.notFound("This project has no release for the tag " + tag);
    }
    return releases;
  }

  private static boolean isVisible(RequestContext request, Release release) {
    return Releases.isVisible(release, request.access().has(Permission.WRITE));
  }
}
