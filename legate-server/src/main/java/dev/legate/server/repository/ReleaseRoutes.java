package dev.legate.server.repository;

import static dev.legate.server.repository.RepositoryRequest.PATH;
import static dev.legate.server.repository.RepositoryRequest.READ;
import static dev.legate.server.repository.RepositoryRequest.WRITE;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.proto.Release;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.release.ReleaseAssets;
import dev.legate.core.release.Releases;
import dev.legate.server.auth.Permission;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.PageRequest;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.pulls.ReviewLinks;
import dev.legate.server.review.ReviewStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** GitHub's release endpoints. */
final class ReleaseRoutes {
  private final ReviewStore store;
  private final ReleaseService releaseService;

  ReleaseRoutes(ReviewStore store, ReleaseService releaseService) {
    this.store = store;
    this.releaseService = releaseService;
  }

  void register(Routes routes, RepositoryRequest.Opener opener) {
    String path = PATH + "/releases";
    routes.get(path, READ, opener.wrap(ReleaseRoutes::listReleases));
    routes.get(
        path + "/latest",
        READ,
        opener.wrap(request -> respondWithTag(request, new Releases(request.view()).findLatest())));
    routes.get(
        path + "/tags/<tag>",
        READ,
        opener.wrap(request ->
            respondWithTag(
                request,
                new Releases(request.view()).findByTag(request.context().pathParam("tag")))));
    routes.get(
        path + "/{id}",
        READ,
        opener.wrap(request -> respondWithRelease(request, findById(request))));
    routes.post(
        path,
        WRITE,
        opener.wrap(request -> putRelease(request, ReleaseService.createBase(request))));
    routes.patch(
        path + "/{id}",
        WRITE,
        opener.wrap(request -> putRelease(request, requireVisible(request, findById(request)))));
    routes.delete(path + "/{id}", WRITE, opener.wrap(this::deleteRelease));
  }

  private static void listReleases(RepositoryRequest request) {
    PageRequest page = request.context().page();
    List<Release> releases =
        new Releases(request.view())
            .listReleases(release -> isVisible(request, release), page.offset(), page.size() + 1);
    request
        .context()
        .respondSlice(
            releases.stream()
                .limit(page.size())
                .map(release -> renderRelease(request, release))
                .toList(),
            releases.size() > page.size());
  }

  private void putRelease(RepositoryRequest request, Release base) throws IOException {
    RequestContext context = request.context();
    Parameters.rejectFields(context, "generate_release_notes", "discussion_category_name");
    Release stored = releaseService.putRelease(request, base, context.readBody(ReleaseInput.class));
    context.respond(base.getId() == 0 ? 201 : 200, renderRelease(request, stored));
  }

  private void deleteRelease(RepositoryRequest request) {
    RequestContext context = request.context();
    if (request.view().log().findResult(context.requestId()).isEmpty()) {
      Release release = requireVisible(request, findById(request));
      store.execute(
          context.access(),
          ReviewCommand.newBuilder()
              .setPutRelease(
                  ReleaseInput.markEdits(
                      release, release.toBuilder().clearBody().setDeleted(true))),
          context.requestId());
    }
    context.respondNoContent();
  }

  static Optional<Release> findById(RepositoryRequest request) {
    return new Releases(request.view()).findRelease(request.context().pathParamAsLong("id"));
  }

  private static boolean isVisible(RepositoryRequest request, Release release) {
    return Releases.isVisible(release, request.context().access().has(Permission.WRITE));
  }

  static Release requireVisible(RepositoryRequest request, Optional<Release> release) {
    return release
        .filter(found -> isVisible(request, found))
        .orElseThrow(() -> HttpError.notFound("No such release"));
  }

  private static void respondWithRelease(RepositoryRequest request, Optional<Release> release) {
    request.context().respond(renderRelease(request, requireVisible(request, release)));
  }

  /** Includes the assets that other sites published for the release's tag during a cut. */
  private static void respondWithTag(RepositoryRequest request, Optional<Release> found) {
    Release release = requireVisible(request, found);
    request
        .context()
        .respond(
            renderRelease(
                request, release, new Releases(request.view()).listByTag(release.getTagName())));
  }

  private static ObjectNode renderRelease(RepositoryRequest request, Release release) {
    return renderRelease(request, release, List.of(release));
  }

  private static ObjectNode renderRelease(
      RepositoryRequest request, Release release, List<Release> assetSources) {
    String url = request.getApiUrl() + "/releases/" + release.getId();
    String tag = CommitJson.escapePath(release.getTagName());
    String publishedAt = ReviewLinks.formatTime(Releases.getPublication(release));
    ObjectNode json =
        Json.object()
            .put("id", release.getId())
            .put("node_id", GitHubJson.formatNodeId("Release", release.getId()))
            .put("url", url)
            .put("html_url", request.getHtmlUrl() + "/releases/tag/" + tag)
            .put("assets_url", url + "/assets")
            .put("upload_url", url + "/assets{?name,label}")
            .put("tarball_url", request.getApiUrl() + "/tarball/refs/tags/" + tag)
            .put("zipball_url", request.getApiUrl() + "/zipball/refs/tags/" + tag)
            .put("tag_name", release.getTagName())
            .put("target_commitish", release.getTargetCommitish())
            .put("name", release.getName())
            .put("body", release.getBody())
            .put("draft", release.getDraft())
            .put("prerelease", release.getPrerelease())
            .put("created_at", ReviewLinks.formatTime(release.getCreated()))
            .put("published_at", release.getDraft() ? null : publishedAt);
    json.putArray("assets")
        .addAll(
            assetSources.stream()
                .map(Release::getId)
                .flatMap(new ReleaseAssets(request.view())::streamAssets)
                .map(asset -> AssetRoutes.renderAsset(request, release, asset))
                .toList());
    return json.set(
        "author",
        new ReviewLinks(GitHubJson.from(request.context()), request.context().access().project())
            .renderUser(release.getAuthor()));
  }
}
