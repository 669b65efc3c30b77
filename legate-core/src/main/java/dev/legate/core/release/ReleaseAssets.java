package dev.legate.core.release;

import com.google.common.base.Ascii;
import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Release;
import dev.legate.core.proto.ReleaseAsset;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.ReviewEmitter;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.WriteStamps;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Reads and writes the files of releases. Any site changes them, and the latest edit of each field
 * wins.
 */
public final class ReleaseAssets {
  private static final int MAX_ASSET_COUNT = 1000;

  private static final Table<ReleaseAsset> ASSETS = Table.ofMessages(0x3c, ReleaseAsset.parser());

  /** Keyed by (release ID, name, asset ID), without deleted assets. */
  private static final Table<Long> IDS_BY_NAME = Table.ofLongs(0x3d);

  private final Tables tables;
  private final Releases releases;

  public ReleaseAssets(ProjectView project) {
    this.tables = project.tables();
    this.releases = new Releases(project);
  }

  /** Finds an asset by ID, even a deleted one. */
  public Optional<ReleaseAsset> findAsset(long id) {
    return tables.find(ASSETS, Key.of(id));
  }

  /**
   * Returns the name under which clients see {@code asset}. Sites can each upload one name during a
   * cut, and all but the first such asset then have their ID as a prefix.
   */
  public String getUniqueName(ReleaseAsset asset) {
    if (streamNamesakes(asset).limit(1).allMatch(first -> first.getId() == asset.getId())) {
      return asset.getName();
    }
    return Ascii.truncate(asset.getId() + "-" + asset.getName(), ReviewLimits.MAX_NAME_LENGTH, "");
  }

  /** Streams the assets with the name of {@code asset}, in all releases that its tag shows. */
  public Stream<ReleaseAsset> streamNamesakes(ReleaseAsset asset) {
    List<Long> releaseIds =
        releases.findRelease(asset.getReleaseId()).stream()
            .flatMap(release -> releases.listByTag(release.getTagName()).stream())
            .map(Release::getId)
            .toList();
    return (releaseIds.contains(asset.getReleaseId())
            ? releaseIds.stream()
            : Stream.of(asset.getReleaseId()))
        .flatMap(
            releaseId -> tables.list(IDS_BY_NAME, Key.of(releaseId).add(asset.getName())).stream())
        .flatMap(id -> findAsset(id).stream());
  }

  /** Finds an asset by its {@linkplain #getUniqueName unique name}. */
  public Optional<ReleaseAsset> findByName(long releaseId, String name) {
    return streamAssets(releaseId)
        .filter(asset -> name.equals(asset.getName()) || name.startsWith(asset.getId() + "-"))
        .filter(asset -> getUniqueName(asset).equals(name))
        .findFirst();
  }

  public void forEachAsset(Consumer<ReleaseAsset> visitor) {
    tables.forEach(ASSETS, visitor);
  }

  /** Streams the assets of a release by name. */
  public Stream<ReleaseAsset> streamAssets(long releaseId) {
    return tables.stream(IDS_BY_NAME, Key.of(releaseId)).flatMap(id -> findAsset(id).stream());
  }

  /** Refuses an {@code asset} that exceeds a limit, or has the name of another. */
  public void checkAsset(ReleaseAsset asset) {
    String name = asset.getName();
    ReviewLimits.checkNotBlank("name", name);
    ReviewLimits.checkLine("name", name, ReviewLimits.MAX_NAME_LENGTH);
    ReviewLimits.checkLine("label", asset.getLabel(), ReviewLimits.MAX_NAME_LENGTH);
    ReviewLimits.checkLine("content type", asset.getContentType(), ReviewLimits.MAX_NAME_LENGTH);
    if (findAsset(asset.getId()).filter(stored -> stored.getName().equals(name)).isEmpty()
        && streamNamesakes(asset).findAny().isPresent()) {
      throw new RefusedException(
          Code.ALREADY_EXISTS, "the release already has an asset named " + name);
    }
    if (asset.getId() == 0) {
      ReviewLimits.checkCount(
          "assets of a release",
          tables.list(IDS_BY_NAME, Key.of(asset.getReleaseId())).size() + 1,
          MAX_ASSET_COUNT);
    }
  }

  public static void putAsset(CommandContext context, ReleaseAsset input) {
    new ReleaseAssets(context.view()).checkAsset(input);
    // This read also keeps the asset's record from overtaking that of its content.
    if (context.view().findLfsObject(input.getSha256()).isEmpty()) {
      throw new RefusedException(Code.INVALID, "the content of the asset was not uploaded");
    }
    ReleaseAsset.Builder asset = input.toBuilder().setUpdated(WriteStamps.create(context));
    if (input.getId() == 0) {
      asset
          .setId(context.allocateId())
          .setUploader(Reviews.toUser(context.actor()))
          .setCreated(asset.getUpdated());
    }
    ReviewEmitter.emit(context, 0, ReviewChange.newBuilder().setAsset(asset));
    context.result().addReviewsBuilder().addCreatedIds(asset.getId());
  }

  public static void applyAsset(MutableTables tables, ReleaseAsset change) {
    ReleaseAsset stored = tables.find(ASSETS, Key.of(change.getId())).orElse(change);
    ReleaseAsset asset = mergeEdit(stored, change);
    tables.put(ASSETS, Key.of(asset.getId()), asset);
    tables.delete(IDS_BY_NAME, createNameKey(stored));
    tables.putOrDelete(IDS_BY_NAME, createNameKey(asset), asset.getId(), !asset.getDeleted());
  }

  private static Key createNameKey(ReleaseAsset asset) {
    return Key.of(asset.getReleaseId()).add(asset.getName()).add(asset.getId());
  }

  private static ReleaseAsset mergeEdit(ReleaseAsset stored, ReleaseAsset edit) {
    ReleaseAsset.Builder merged = stored.toBuilder();
    Map<String, WriteStamp> stamps =
        FieldStamps.mergeEdit(
            merged, stored.getFieldStampsMap(), edit, edit.getFieldStampsMap().keySet());
    return merged.clearFieldStamps().putAllFieldStamps(stamps).build();
  }
}
