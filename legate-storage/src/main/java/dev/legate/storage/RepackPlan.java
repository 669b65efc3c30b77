package dev.legate.storage;

import com.google.common.collect.Lists;
import dev.legate.storage.proto.ObjectManifest;
import dev.legate.storage.proto.PackInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What to repack. Pack weights form a geometric progression, so a project has a logarithmic number
 * of packs and each object is rewritten a logarithmic number of times.
 */
sealed interface RepackPlan {
  /** Fetches pay for each object as well as for each byte. */
  long WEIGHT_PER_OBJECT = 1 << 10;

  /** Each object outside the bitmaps justifies rewriting this weight: about four small objects. */
  long REWRITTEN_WEIGHT_PER_OBJECT = 5 << 10;

  /**
   * Times the object count threshold: the least newer weight that is worth a delta search alone.
   */
  long UNREAD_WEIGHT_FACTOR = 32 << 10;

  int MAX_PACK_COUNT = 12;
  long MAX_HOT_BYTES = 8 << 20;

  /**
   * Times the object count threshold: the objects outside its bitmaps that a large project may
   * have.
   */
  long UNINDEXED_OBJECT_FACTOR = 32;

  /** Times the object count threshold: the hot objects that a busy project may accumulate. */
  int BUSY_OBJECT_FACTOR = 4;

  record None() implements RepackPlan {}

  /** Merges the hot objects and {@code packs} into one pack, without reading their content. */
  record Incremental(List<PackInfo> packs) implements RepackPlan {}

  /** Rewrites everything in traversal order with bitmaps, and drops pruned objects. */
  record Full() implements RepackPlan {}

  /** Copies only the packs that have pruned objects, without those. */
  record Purge() implements RepackPlan {}

  /** Extends the bitmaps to the present packs, and rewrites none of those. */
  record Bitmaps() implements RepackPlan {}

  /**
   * Without {@code needsBitmaps}, a full repack waits until the project has doubled. A project
   * above {@code maxObjectCount} gets {@link Purge} and {@link Bitmaps} instead.
   */
  static RepackPlan choose(
      ObjectManifest manifest,
      int objectCountThreshold,
      long maxObjectCount,
      boolean needsBitmaps) {
    if (countObjects(manifest) > maxObjectCount) {
      return chooseForLargeProject(manifest, objectCountThreshold, maxObjectCount);
    }
    long newerWeight = getHotWeight(manifest);
    long newerObjectCount = manifest.getHotObjectCount();
    long settledWeight = 0;
    for (PackInfo pack : manifest.getPacksList()) {
      if (isSettled(pack)) {
        settledWeight += getWeight(pack);
      } else if (pack.getKind() != PackInfo.Kind.BITMAPS) {
        newerWeight += getWeight(pack);
        newerObjectCount += pack.getObjectCount();
      }
    }
    boolean hasDoubled = newerWeight >= settledWeight;
    boolean outgrown =
        newerObjectCount >= objectCountThreshold
            && (needsBitmaps
                ? hasDoubled || newerObjectCount * REWRITTEN_WEIGHT_PER_OBJECT >= settledWeight
                : hasDoubled && newerWeight >= objectCountThreshold * UNREAD_WEIGHT_FACTOR);
    return outgrown || manifest.getTombstoneCount() > 0
        ? new Full()
        : chooseIncremental(manifest, objectCountThreshold, maxObjectCount);
  }

  /** Returns the plan for the objects that are newer than the last full repack. */
  static RepackPlan chooseIncremental(
      ObjectManifest manifest, int objectCountThreshold, long maxObjectCount) {
    List<PackInfo> newerPacks = new ArrayList<>(manifest.getPacksList());
    newerPacks.removeIf(pack -> isSettled(pack) || pack.getKind() == PackInfo.Kind.BITMAPS);
    return chooseIncremental(manifest, newerPacks, objectCountThreshold, maxObjectCount);
  }

  /** Returns whether an incremental repack that is due can wait for more objects. */
  static boolean hasSmallHotTier(ObjectManifest manifest, int objectCountThreshold) {
    return manifest.getHotObjectCount() < (long) BUSY_OBJECT_FACTOR * objectCountThreshold
        && manifest.getHotBytes() < MAX_HOT_BYTES;
  }

  /** Returns the packs of the last full repack. */
  static List<PackInfo> listSettledPacks(ObjectManifest manifest) {
    return manifest.getPacksList().stream().filter(RepackPlan::isSettled).toList();
  }

  private static boolean isSettled(PackInfo pack) {
    return pack.getKind() == PackInfo.Kind.REACHABLE || pack.getKind() == PackInfo.Kind.REMAINDER;
  }

  private static RepackPlan chooseForLargeProject(
      ObjectManifest manifest, int objectCountThreshold, long maxObjectCount) {
    if (manifest.getTombstoneCount() > 0) {
      return new Purge();
    }
    List<PackInfo> mergeable = new ArrayList<>(manifest.getPacksList());
    mergeable.removeIf(pack ->
        pack.getKind() == PackInfo.Kind.BITMAPS || pack.getObjectCount() > maxObjectCount / 2);
    RepackPlan incremental =
        chooseIncremental(manifest, mergeable, objectCountThreshold, maxObjectCount);
    List<String> indexed =
        manifest.getPacksList().stream()
            .flatMap(pack -> pack.getIndexedPacksList().stream())
            .takeWhile(Lists.transform(manifest.getPacksList(), PackInfo::getSha256)::contains)
            .toList();
    long unindexedCount =
        countObjects(
            manifest.getPacksList().stream()
                .filter(pack -> !indexed.contains(pack.getSha256()))
                .toList());
    // Bitmaps come first, because in a busy project an incremental repack is always due.
    return unindexedCount >= UNINDEXED_OBJECT_FACTOR * objectCountThreshold
        ? new Bitmaps()
        : incremental;
  }

  private static RepackPlan chooseIncremental(
      ObjectManifest manifest,
      List<PackInfo> newerPacks,
      int objectCountThreshold,
      long maxObjectCount) {
    long hotWeight = getHotWeight(manifest);
    if (manifest.getHotObjectCount() < objectCountThreshold
        && manifest.getHotBytes() < MAX_HOT_BYTES
        && newerPacks.size() <= MAX_PACK_COUNT) {
      return new None();
    }
    if (newerPacks.size() < MAX_PACK_COUNT) {
      // Merging many large packs at once rewrites their bytes less often.
      newerPacks.removeIf(pack -> pack.getSize() >= MAX_HOT_BYTES);
    }
    List<PackInfo> merged = selectSmallest(newerPacks, hotWeight, maxObjectCount);
    return merged.isEmpty() && hotWeight == 0 ? new None() : new Incremental(merged);
  }

  /** Returns an upper bound: packs can overlap. */
  static long countObjects(ObjectManifest manifest) {
    return manifest.getHotObjectCount() + countObjects(manifest.getPacksList());
  }

  static long countObjects(List<PackInfo> packs) {
    return packs.stream().mapToLong(PackInfo::getObjectCount).sum();
  }

  /** Returns the fewest packs to merge so that each other pack weighs twice all smaller ones. */
  private static List<PackInfo> selectSmallest(
      List<PackInfo> packs, long hotWeight, long maxObjectCount) {
    List<PackInfo> ascending =
        packs.stream().sorted(Comparator.comparingLong(RepackPlan::getWeight)).toList();
    int count = 0;
    long smallerWeight = hotWeight;
    long objectCount = 0;
    for (int index = 0; index < ascending.size(); index++) {
      PackInfo pack = ascending.get(index);
      objectCount += pack.getObjectCount();
      if (getWeight(pack) < 2 * smallerWeight && objectCount <= maxObjectCount) {
        count = index + 1;
      }
      smallerWeight += getWeight(pack);
    }
    return ascending.subList(0, count);
  }

  private static long getHotWeight(ObjectManifest manifest) {
    return manifest.getHotBytes() + manifest.getHotObjectCount() * WEIGHT_PER_OBJECT;
  }

  private static long getWeight(PackInfo pack) {
    return pack.getSize() + pack.getObjectCount() * WEIGHT_PER_OBJECT;
  }
}
