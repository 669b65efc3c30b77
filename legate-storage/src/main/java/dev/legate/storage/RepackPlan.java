package dev.legate.storage;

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

  record None() implements RepackPlan {}

  /** Merges the hot objects and {@code packs} into one pack, without reading their content. */
  record Incremental(List<PackInfo> packs) implements RepackPlan {}

  /** Rewrites everything in traversal order with bitmaps, and drops pruned objects. */
  record Full() implements RepackPlan {}

  /** Without {@code needsBitmaps}, a full repack waits until the project has doubled. */
  static RepackPlan choose(
      ObjectManifest manifest,
      int objectCountThreshold,
      long maxObjectCount,
      boolean needsBitmaps) {
    List<PackInfo> newerPacks = new ArrayList<>();
    long hotWeight = manifest.getHotBytes() + manifest.getHotObjectCount() * WEIGHT_PER_OBJECT;
    long newerWeight = hotWeight;
    long newerObjectCount = manifest.getHotObjectCount();
    long settledWeight = 0;
    for (PackInfo pack : manifest.getPacksList()) {
      if (pack.getKind() == PackInfo.Kind.REACHABLE || pack.getKind() == PackInfo.Kind.REMAINDER) {
        settledWeight += getWeight(pack);
      } else {
        newerPacks.add(pack);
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
    if ((outgrown || manifest.getTombstoneCount() > 0)
        && countObjects(manifest) <= maxObjectCount) {
      return new Full();
    }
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

  private static long getWeight(PackInfo pack) {
    return pack.getSize() + pack.getObjectCount() * WEIGHT_PER_OBJECT;
  }
}
