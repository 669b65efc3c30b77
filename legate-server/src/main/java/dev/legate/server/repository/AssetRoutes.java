package dev.legate.server.repository;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.legate.server.repository.RepositoryRequest.PATH;
import static dev.legate.server.repository.RepositoryRequest.READ;
import static dev.legate.server.repository.RepositoryRequest.WRITE;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Release;
import dev.legate.core.proto.ReleaseAsset;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.release.AssetNames;
import dev.legate.core.release.FieldStamps;
import dev.legate.core.release.ReleaseAssets;
import dev.legate.core.release.Releases;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.lfs.LfsService;
import dev.legate.server.pulls.ReviewLinks;
import dev.legate.server.review.ReviewStore;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** GitHub's endpoints for the files of a release. */
record AssetRoutes(ReviewStore store, LfsService lfs) {
  private static final int HEAP_BYTES_PER_ASSET = 8 << 10;

  private record AssetInput(@Nullable String name, @Nullable String label) {}

  void register(Routes routes, RepositoryRequest.Opener opener) {
    String listPath = PATH + "/releases/{id}/assets";
    routes.get(listPath, READ, opener.wrap(AssetRoutes::listAssets));
    routes.forUploads().post(listPath, WRITE, opener.wrap(this::uploadAsset));
    String path = PATH + "/releases/assets/{id}";
    routes.get(path, READ, opener.wrap(AssetRoutes::getAsset));
    routes.patch(path, WRITE, opener.wrap(this::updateAsset));
    routes.delete(path, WRITE, opener.wrap(this::deleteAsset));
  }

  static ObjectNode renderAsset(RepositoryRequest request, Release release, ReleaseAsset asset) {
    return renderAsset(request, release, asset, getUniqueName(request, asset));
  }

  private static String getUniqueName(RepositoryRequest request, ReleaseAsset asset) {
    return new ReleaseAssets(request.view()).getUniqueName(asset);
  }

  private static ObjectNode renderAsset(
      RepositoryRequest request, Release release, ReleaseAsset asset, String name) {
    RequestContext context = request.context();
    context.task().getWorkingSet().reserveResult(HEAP_BYTES_PER_ASSET);
    return Json.object()
        .put("id", asset.getId())
        .put("node_id", GitHubJson.formatNodeId("ReleaseAsset", asset.getId()))
        .put("url", request.getApiUrl() + "/releases/assets/" + asset.getId())
        .put(
            "browser_download_url",
            request.getHtmlUrl()
                + "/releases/download/"
                + CommitJson.escapePath(release.getTagName() + "/" + name)
                + "?id="
                + asset.getId())
        .put("name", name)
        .put("label", asset.getLabel())
        .put("state", "uploaded")
        .put("content_type", asset.getContentType())
        .put("size", asset.getSize())
        .put("digest", "sha256:" + asset.getSha256())
        .put("download_count", 0)
        .put("created_at", ReviewLinks.formatTime(asset.getCreated()))
        .put("updated_at", ReviewLinks.formatTime(asset.getUpdated()))
        .set(
            "uploader",
            new ReviewLinks(GitHubJson.from(context), context.access().project())
                .renderUser(asset.getUploader()));
  }

  private static void listAssets(RepositoryRequest request) {
    Release release = ReleaseRoutes.requireVisible(request, ReleaseRoutes.findById(request));
    request
        .context()
        .respondCountedPage(
            new ReleaseAssets(request.view()).streamAssets(release.getId()),
            asset -> renderAsset(request, release, asset));
  }

  private static void getAsset(RepositoryRequest request) throws IOException {
    ReleaseAsset asset = requireAsset(request);
    if (nullToEmpty(request.context().http().header("Accept"))
        .contains("application/octet-stream")) {
      LfsService.sendAttachment(
          request.context(), request.project(), asset.getSha256(), getUniqueName(request, asset));
    } else {
      request.context().respond(renderAsset(request, requireRelease(request, asset), asset));
    }
  }

  private void uploadAsset(RepositoryRequest request) throws IOException {
    RequestContext context = request.context();
    long size = context.http().req().getContentLengthLong();
    if (size < 0) {
      throw new HttpError(411, "length_required", "An asset needs the header Content-Length");
    }
    ReleaseAsset.Builder asset =
        ReleaseAsset.newBuilder()
            .setReleaseId(
                ReleaseRoutes.requireVisible(request, ReleaseRoutes.findById(request)).getId())
            .setName(AssetNames.normalizeName(context.queryParam("name").orElse("")))
            .setLabel(context.queryParam("label").orElse(""))
            .setContentType(
                requireNonNullElse(
                    context.http().header("Content-Type"), "application/octet-stream"))
            .setSize(size);
    if (request.view().log().findResult(context.requestId()).isEmpty()) {
      new ReleaseAssets(request.view()).checkAsset(asset.build());
    }
    LfsService.beginUpload(context.task());
    asset.setSha256(lfs.storeContent(context.access(), size, context.openBody()));
    context.respond(201, putAsset(request, asset));
  }

  private void updateAsset(RepositoryRequest request) {
    AssetInput input = request.context().readBody(AssetInput.class);
    ReleaseAsset original = requireAsset(request);
    ReleaseAsset.Builder asset = original.toBuilder().clearFieldStamps();
    String name = input.name();
    FieldStamps.editField(
        asset,
        "name",
        name == null || name.equals(original.getName()) ? name : AssetNames.normalizeName(name));
    FieldStamps.editField(asset, "label", input.label());
    storeUniqueNames(request, original);
    request.context().respond(putAsset(request, asset));
  }

  private void deleteAsset(RepositoryRequest request) {
    if (request.view().log().findResult(request.context().requestId()).isEmpty()) {
      ReleaseAsset original = requireAsset(request);
      storeUniqueNames(request, original);
      putAsset(request, markEdits(original, original.toBuilder().setDeleted(true)));
    }
    request.context().respondNoContent();
  }

  /** Keeps the namesakes of {@code asset} from inheriting its name. No client sees a change. */
  private void storeUniqueNames(RepositoryRequest request, ReleaseAsset asset) {
    RequestContext context = request.context();
    for (ReleaseAsset other :
        new ReleaseAssets(request.view()).streamNamesakes(asset).skip(1).toList()) {
      if (other.getId() != asset.getId()) {
        var _ =
            store.execute(
                context.access(),
                ReviewCommand.newBuilder()
                    .setPutAsset(
                        markEdits(other, other.toBuilder().setName(getUniqueName(request, other)))),
                context.requestId() + "/name/" + other.getId());
      }
    }
  }

  private static ReleaseAsset.Builder markEdits(
      ReleaseAsset original, ReleaseAsset.Builder edited) {
    return edited.clearFieldStamps().putAllFieldStamps(FieldStamps.markEdits(original, edited));
  }

  @CanIgnoreReturnValue
  private ObjectNode putAsset(RepositoryRequest request, ReleaseAsset.Builder asset) {
    ProjectAccess access = request.context().access();
    CommandResult result =
        store.execute(
            access, ReviewCommand.newBuilder().setPutAsset(asset), request.context().requestId());
    return store.readResult(
        access.projectId(),
        snapshot -> {
          ReleaseAssets assets = new ReleaseAssets(snapshot.project());
          ReleaseAsset stored =
              assets.findAsset(result.getReviews(0).getCreatedIds(0)).orElseThrow();
          return renderAsset(
              request, requireRelease(request, stored), stored, assets.getUniqueName(stored));
        });
  }

  private static ReleaseAsset requireAsset(RepositoryRequest request) {
    ReleaseAsset asset =
        new ReleaseAssets(request.view())
            .findAsset(request.context().pathParamAsLong("id"))
            .filter(found -> !found.getDeleted())
            .orElseThrow(() -> HttpError.notFound("No such asset"));
    requireRelease(request, asset);
    return asset;
  }

  @CanIgnoreReturnValue
  private static Release requireRelease(RepositoryRequest request, ReleaseAsset asset) {
    return ReleaseRoutes.requireVisible(
        request, new Releases(request.view()).findRelease(asset.getReleaseId()));
  }
}
