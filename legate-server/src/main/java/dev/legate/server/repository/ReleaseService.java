package dev.legate.server.repository;

import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Release;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.ref.RefNames;
import dev.legate.core.release.Releases;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.browse.BrowseService;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.review.ReviewStore;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Creates tags, and stores releases together with their tags. */
public final class ReleaseService {
  private final ReviewStore store;
  private final RefWriter refWriter;
  private final RepositoryRequest.Opener opener;

  public ReleaseService(Federation federation, Catalog catalog, ReviewStore store) {
    this.store = store;
    refWriter = new RefWriter(federation, catalog);
    opener = new RepositoryRequest.Opener(federation, new BrowseService());
  }

  public void createTag(RequestContext context, String name, String revision) throws IOException {
    opener.serve(
        context,
        request -> {
          if (RefWriter.findEarlierChange(request).isPresent()) {
            return;
          }
          if (hasTag(request, name)) {
            throw HttpError.invalid("the tag %s already exists".formatted(name));
          }
          writeTag(
              request,
              context.requestId(),
              name,
              revision,
              ReleaseTargets.findBranch(request.getAliases(), revision));
        });
  }

  /** An empty {@code target} stands for the default branch. */
  public void createRelease(
      RequestContext context,
      String tag,
      String target,
      String name,
      String body,
      boolean prerelease)
      throws IOException {
    ReleaseInput input =
        new ReleaseInput(
            tag, target, name, body, /* draft= */ false, prerelease, /* makeLatest= */ null);
    opener.serve(
        context,
        request -> {
          var _ = putRelease(request, createBase(request), input);
        });
  }

  static Release createBase(RepositoryRequest request) {
    return Release.newBuilder().setTargetCommitish(request.getDefaultBranch()).build();
  }

  Release putRelease(RepositoryRequest request, Release base, ReleaseInput input)
      throws IOException {
    RequestContext context = request.context();
    Release release = ReleaseTargets.bindTarget(request.getAliases(), base, input);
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
    return store.readResult(
        context.access().projectId(),
        snapshot -> new Releases(snapshot.project()).findRelease(id).orElseThrow());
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
    if (release.getDraft() || hasTag(request, release.getTagName())) {
      return false;
    }
    writeTag(
        request,
        request.context().requestId() + "/tag",
        release.getTagName(),
        release.getTargetCommitish(),
        ReleaseTargets.findTarget(request.getAliases(), release));
    return true;
  }

  private static boolean hasTag(RepositoryRequest request, String name) {
    return request.view().refs().find(RefNames.TAG_PREFIX + name).isPresent();
  }

  /** Tags the tip of {@code branch}, or else {@code revision}. */
  private void writeTag(
      RepositoryRequest request,
      String requestId,
      String name,
      String revision,
      Optional<RefState> branch)
      throws IOException {
    ObjectId commitId =
        request.resolveCommit(branch.map(RefState::getObjectId).orElse(revision)).id();
    RefUpdate.Builder update =
        RefUpdate.newBuilder().setName(RefNames.TAG_PREFIX + name).setNewId(commitId.name());
    branch.ifPresent(update::setSourceBranch);
    refWriter.updateRef(
        request.context().access(),
        requestId,
        update,
        request.project().objects().referTo(List.of(commitId)));
  }
}
