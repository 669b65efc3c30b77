package dev.legate.core.release;

import dev.legate.core.CommandContext;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.kv.Table;
import dev.legate.core.kv.Tables;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Release;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.ReviewEmitter;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.WriteStamps;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads and writes a project's releases. */
public final class Releases {
  private static final int MAX_BODY_LENGTH = 125_000;

  /** (release ID), including deleted releases, which the two indexes omit. */
  private static final Table<Release> RELEASES = Table.ofMessages(0x39, Release.parser());

  /** (tag name, release ID). */
  private static final Table<Long> RELEASE_IDS_BY_TAG = Table.ofLongs(0x3a);

  /** (logical time of creation, release ID). */
  private static final Table<Long> RELEASE_IDS_BY_TIME = Table.ofLongs(0x3b);

  private final Tables tables;

  public Releases(ProjectView project) {
    this.tables = project.tables();
  }

  /** Finds a release by ID, even a deleted one. */
  public Optional<Release> findRelease(long id) {
    return tables.find(RELEASES, Key.of(id));
  }

  /** Visits all releases, including deleted ones. */
  public void forEachRelease(Consumer<Release> visitor) {
    tables.forEach(RELEASES, visitor);
  }

  /** Returns the release that stands for the tag at every site. */
  public Optional<Release> findByTag(String tagName) {
    return listByTag(tagName).stream().findFirst();
  }

  /**
   * Returns the tag's published releases, or else its drafts. There are several if sites each
   * created one during a cut.
   */
  public List<Release> listByTag(String tagName) {
    List<Release> all =
        tables.list(RELEASE_IDS_BY_TAG, Key.of(tagName)).stream()
            .flatMap(id -> findRelease(id).stream())
            .toList();
    List<Release> published = all.stream().filter(release -> !release.getDraft()).toList();
    return published.isEmpty() ? all : published;
  }

  /** Returns when a release that is not a draft was published. */
  public static WriteStamp getPublication(Release release) {
    return release.hasPublished()
        ? release.getPublished()
        : release.getFieldStampsOrDefault("draft", release.getCreated());
  }

  /** Only writers see drafts. */
  public static boolean isVisible(Release release, boolean isWriter) {
    return !release.getDeleted() && (isWriter || !release.getDraft());
  }

  public Optional<Release> findLatest() {
    return listReleases(this::canBeLatest, 0, 1).stream().findFirst();
  }

  /**
   * Returns whether {@code release} stands for its tag, and is neither a draft nor a prerelease.
   */
  public boolean canBeLatest(Release release) {
    return !release.getDraft()
        && !release.getPrerelease()
        && findByTag(release.getTagName()).filter(release::equals).isPresent();
  }

  /** Returns up to {@code limit} releases that match {@code filter}, newest first. */
  public List<Release> listReleases(Predicate<Release> filter, int offset, int limit) {
    List<Release> releases = new ArrayList<>();
    AtomicInteger matchCount = new AtomicInteger();
    tables.scan(
        RELEASE_IDS_BY_TIME,
        Key.EMPTY,
        ScanOrder.DESCENDING,
        id -> {
          findRelease(id)
              .filter(release -> filter.test(release) && matchCount.incrementAndGet() > offset)
              .ifPresent(releases::add);
          return releases.size() < limit;
        });
    return releases;
  }

  /** Refuses a {@code release} that exceeds a limit, or is a second one for its tag. */
  public void checkRelease(Release release) {
    ReviewLimits.checkNotBlank("tag_name", release.getTagName());
    ReviewLimits.checkLine("tag_name", release.getTagName(), ReviewLimits.MAX_TITLE_LENGTH);
    ReviewLimits.checkLine(
        "target_commitish", release.getTargetCommitish(), ReviewLimits.MAX_TITLE_LENGTH);
    ReviewLimits.checkLine("name", release.getName(), ReviewLimits.MAX_TITLE_LENGTH);
    ReviewLimits.checkCount("characters in the body", release.getBody().length(), MAX_BODY_LENGTH);
    boolean publishesDraft =
        !release.getDraft() && findRelease(release.getId()).filter(Release::getDraft).isPresent();
    if (findByTag(release.getTagName())
        .filter(other -> release.getId() == 0 || (publishesDraft && !other.getDraft()))
        .isPresent()) {
      throw new RefusedException(
          Code.ALREADY_EXISTS, "the tag %s already has a release".formatted(release.getTagName()));
    }
  }

  public static void putRelease(CommandContext context, Release input) {
    new Releases(context.view()).checkRelease(input);
    Release.Builder release = input.toBuilder().setUpdated(WriteStamps.create(context));
    if (input.getId() == 0) {
      release
          .setId(context.allocateId())
          .setAuthor(Reviews.toUser(context.actor()))
          .setCreated(release.getUpdated());
    } else if (input.containsFieldStamps("draft") && !input.getDraft()) {
      // Repeating draft=false is an edit, but no new publication.
      FieldStamps.editField(
          release,
          "published",
          new Releases(context.view())
              .findRelease(input.getId())
              .filter(stored -> !stored.getDraft())
              .map(Releases::getPublication)
              .orElse(release.getUpdated()));
    }
    ReviewEmitter.emit(context, 0, ReviewChange.newBuilder().setRelease(release));
    context.result().addReviewsBuilder().addCreatedIds(release.getId());
  }

  public static void applyRelease(MutableTables tables, Release change) {
    long id = change.getId();
    Release release = mergeEdit(tables.find(RELEASES, Key.of(id)).orElse(change), change);
    tables.put(RELEASES, Key.of(id), release);
    tables.putOrDelete(
        RELEASE_IDS_BY_TAG, Key.of(release.getTagName()).add(id), id, !release.getDeleted());
    tables.putOrDelete(
        RELEASE_IDS_BY_TIME,
        Key.of(release.getCreated().getLogicalTime()).add(id),
        id,
        !release.getDeleted());
  }

  private static Release mergeEdit(Release stored, Release edit) {
    Release.Builder merged = stored.toBuilder();
    Map<String, WriteStamp> stamps =
        FieldStamps.mergeEdit(
            merged, stored.getFieldStampsMap(), edit, edit.getFieldStampsMap().keySet());
    return merged.clearFieldStamps().putAllFieldStamps(stamps).build();
  }
}
