package dev.legate.server.repository;

import static com.google.common.base.Strings.emptyToNull;
import static dev.legate.server.repository.RepositoryRequest.PATH;
import static dev.legate.server.repository.RepositoryRequest.READ;
import static dev.legate.server.repository.RepositoryRequest.WRITE;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Release;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.ref.RefNames;
import dev.legate.core.release.FieldStamps;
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
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** GitHub's release endpoints. */
final class ReleaseRoutes {
  private record ReleaseInput(
      @Nullable String tagName,
      @Nullable String targetCommitish,
      @Nullable String name,
      @Nullable String body,
      @Nullable Boolean draft,
      @Nullable Boolean prerelease,
      @Nullable String makeLatest) {
    Release applyTo(Release base) {
      Release.Builder release = base.toBuilder();
      Optional.ofNullable(tagName).ifPresent(release::setTagName);
      Release.Builder edit = markEdits(base, release).toBuilder();
      FieldStamps.editField(edit, "draft", draft);
      FieldStamps.editField(edit, "target_commitish", emptyToNull(targetCommitish));
      FieldStamps.editField(edit, "name", name);
      FieldStamps.editField(edit, "body", body);
      FieldStamps.editField(edit, "prerelease", prerelease);
      return edit.build();
    }
  }

  private final ReviewStore store;
  private final RefWriter refWriter;

  ReleaseRoutes(ReviewStore store, RefWriter refWriter) {
    this.store = store;
    this.refWriter = refWriter;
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
        opener.wrap(request ->
            putRelease(
                request,
                Release.newBuilder().setTargetCommitish(request.getDefaultBranch()).build())));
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
    ReleaseInput input = context.readBody(ReleaseInput.class);
    Release release = input.applyTo(base);
    if (base.getId() != 0 && !release.getTagName().equals(base.getTagName())) {
      throw HttpError.invalid("tag_name cannot change; create another release");
    }
    context.markCompoundWrite();
    boolean createdTag = false;
    if (request.view().log().findResult(context.requestId()).isEmpty()) {
      new Releases(request.view()).checkRelease(release);
      requireLatestAsRequested(request, release, input.makeLatest());
      createdTag = (base.getId() == 0 || base.getDraft()) && createMissingTag(request, release);
    }
    long id = storeRelease(context, release, createdTag);
    Release stored =
        store.readResult(
            context.access().projectId(),
            snapshot -> new Releases(snapshot.project()).findRelease(id).orElseThrow());
    context.respond(base.getId() == 0 ? 201 : 200, renderRelease(request, stored));
  }

  private long storeRelease(RequestContext context, Release release, boolean createdTag) {
    try {
      return store
          .execute(
              context.access(),
              ReviewCommand.newBuilder().setPutRelease(release),
              context.requestId())
          .getReviews(0)
          .getCreatedIds(0);
    } catch (RefusedException e) {
      if (!createdTag) {
        throw e;
      }
      // A refusal would claim that the request had no effect.
      throw new OutcomeUnknownException(
          "the tag %s was created, but its release was refused: %s"
              .formatted(release.getTagName(), e.getMessage()),
          e);
    }
  }

  private static void requireLatestAsRequested(
      RepositoryRequest request, Release release, @Nullable String makeLatest) {
    if (makeLatest == null || makeLatest.equals("legacy") || release.getPrerelease()) {
      return;
    }
    Releases releases = new Releases(request.view());
    boolean latest =
        release.getId() == 0
            || releases
                .listReleases(
                    other -> other.getId() == release.getId() || releases.canBeLatest(other), 0, 1)
                .stream()
                .allMatch(newest -> newest.getId() == release.getId());
    if (!makeLatest.equals(Boolean.toString(latest))) {
      throw HttpError.invalid(
          "make_latest=%s is not supported here: the latest release is the last one created"
              .formatted(makeLatest));
    }
  }

  /** Returns whether the tag was created. */
  private boolean createMissingTag(RepositoryRequest request, Release release) throws IOException {
    String refName = RefNames.TAG_PREFIX + release.getTagName();
    if (!release.getDraft() && request.view().refs().find(refName).isEmpty()) {
      ObjectId commitId = request.resolveCommit(release.getTargetCommitish()).id();
      refWriter.updateRef(
          request.context().access(),
          request.context().requestId() + "/tag",
          RefUpdate.newBuilder().setName(refName).setNewId(commitId.name()),
          request.project().objects().referTo(List.of(commitId)));
      return true;
    }
    return false;
  }

  private void deleteRelease(RepositoryRequest request) {
    RequestContext context = request.context();
    if (request.view().log().findResult(context.requestId()).isEmpty()) {
      Release release = requireVisible(request, findById(request));
      store.execute(
          context.access(),
          ReviewCommand.newBuilder()
              .setPutRelease(markEdits(release, release.toBuilder().clearBody().setDeleted(true))),
          context.requestId());
    }
    context.respondNoContent();
  }

  private static Release markEdits(Release original, Release.Builder edited) {
    return edited
        .clearFieldStamps()
        .putAllFieldStamps(FieldStamps.markEdits(original, edited))
        .build();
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
