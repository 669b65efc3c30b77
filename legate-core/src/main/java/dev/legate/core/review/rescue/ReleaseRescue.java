package dev.legate.core.review.rescue;

import dev.legate.core.CommandContext;
import dev.legate.core.proto.Grant.Role;
import dev.legate.core.proto.OrphanReviewChange;
import dev.legate.core.proto.Release;
import dev.legate.core.proto.ReleaseAsset;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.ref.RefNames;
import dev.legate.core.release.ReleaseAssets;
import dev.legate.core.release.Releases;
import dev.legate.core.rescue.RescueContext;
import dev.legate.core.rescue.RescueMarkers;
import dev.legate.core.review.ReviewEmitter;
import java.util.Optional;

/**
 * Keeps an orphan's change of a release or an asset. It publishes nothing that was made for another
 * object than the tag names here, and nothing in place of what this history has published.
 */
final class ReleaseRescue {
  private final RescueContext rescue;
  private final CommandContext context;
  private final Releases releases;
  private final ReleaseAssets assets;
  private final OrphanReviewChange late;

  ReleaseRescue(RescueContext rescue, OrphanReviewChange late) {
    this.rescue = rescue;
    this.context = rescue.context();
    this.releases = new Releases(context.view());
    this.assets = new ReleaseAssets(context.view());
    this.late = late;
  }

  void rescueRelease() {
    Release release = late.getChange().getRelease();
    Optional<Release> stored = releases.findRelease(release.getId());
    if (stored.filter(row -> !isSame(row, release) || !rescue.hasRole(Role.WRITE)).isPresent()) {
      rescue.listUnappliedEdit(
          "release of %s: %s\n\n%s"
              .formatted(release.getTagName(), release.getName(), release.getBody()));
      return;
    }
    Release.Builder kept = release.toBuilder();
    if (publishes(release, stored) && !mayPublish(release)) {
      kept.setDraft(true).clearPublished().removeFieldStamps("published");
      rescue.listUnappliedEdit(
          "publication of the release %d, which is a draft because the tag %s differs or has another release, or its author has lost access"
              .formatted(release.getId(), release.getTagName()));
    }
    if (stored.isEmpty() && kept.getDraft()) {
      RescueMarkers.emit(context, formatMarkerId(release), /* copyId= */ 0);
    }
    ReviewEmitter.emit(context, 0, ReviewChange.newBuilder().setRelease(kept));
  }

  void rescueAsset() {
    ReleaseAsset asset = late.getChange().getAsset();
    Optional<ReleaseAsset> stored = assets.findAsset(asset.getId());
    if (rescue.hasRole(Role.WRITE)
        && stored.stream().allMatch(row -> row.getCreated().equals(asset.getCreated()))
        // A rescue by rows sends an edited release after its assets.
        && releases.findRelease(asset.getReleaseId()).stream()
            .allMatch(release -> acceptsAsset(release, asset, stored))) {
      ReviewEmitter.emit(context, 0, late.getChange().toBuilder());
    } else {
      rescue.listUnappliedEdit(
          "%s %s of the release of %s, which is the LFS object %s"
              .formatted(
                  asset.getDeleted() ? "deletion of the asset" : "asset",
                  asset.getName(),
                  late.getRelease().getTagName(),
                  asset.getSha256()));
    }
  }

  private static boolean publishes(Release release, Optional<Release> stored) {
    return !release.getDraft()
        && !release.getDeleted()
        && stored.stream().allMatch(row -> row.getDraft() && release.containsFieldStamps("draft"));
  }

  private boolean mayPublish(Release release) {
    return rescue.hasRole(Role.WRITE)
        && hasSameTag(release)
        && releases.findByTag(release.getTagName()).stream().allMatch(Release::getDraft);
  }

  private boolean acceptsAsset(Release release, ReleaseAsset asset, Optional<ReleaseAsset> stored) {
    boolean isRescuedDraft =
        release.getDraft() && RescueMarkers.contains(context.view(), formatMarkerId(release));
    boolean takesName =
        !asset.getDeleted()
            && stored.stream().noneMatch(row -> row.getName().equals(asset.getName()))
            && assets.streamNamesakes(asset).findAny().isPresent();
    return isSame(release, late.getRelease())
        && (isRescuedDraft || (hasSameTag(release) && !takesName));
  }

  private boolean hasSameTag(Release release) {
    return context
        .view()
        .refs()
        .getObjectId(RefNames.TAG_PREFIX + release.getTagName())
        .equals(late.getTagObjectId());
  }

  private static boolean isSame(Release stored, Release late) {
    return stored.getCreated().equals(late.getCreated());
  }

  private static String formatMarkerId(Release release) {
    return RescuedReviews.formatMarkerId("draft", release.getId(), release.getCreated());
  }
}
