package dev.legate.storage.pack;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Numbers the entries of several open packs, one pack after another. An object that occurs twice
 * has the position of its first entry, so adding packs at the end changes no position.
 */
record PackSequence(List<PackHandle> packs) {
  /** Returns the position of {@code id}, or -1 if none of the packs has it. */
  int findPosition(AnyObjectId id) {
    int start = 0;
    for (PackHandle pack : packs) {
      int rank = pack.findRank(id);
      if (rank >= 0) {
        return start + rank;
      }
      start += (int) pack.getObjectCount();
    }
    return -1;
  }

  int countPositions() {
    return Math.toIntExact(packs.stream().mapToLong(PackHandle::getObjectCount).sum());
  }

  /** Returns this sequence followed by the others of {@code allPacks}, the largest first. */
  PackSequence appendMissing(List<PackHandle> allPacks) {
    return new PackSequence(
        Stream.concat(
                packs.stream(),
                allPacks.stream()
                    .filter(pack -> !packs.contains(pack))
                    .sorted(Comparator.comparingLong(PackHandle::getObjectCount).reversed()))
            .toList());
  }

  ObjectId getId(int position) {
    int rank = position;
    for (PackHandle pack : packs) {
      if (rank < pack.getObjectCount()) {
        return pack.indexes.reverseIndex.findObjectByPosition(rank);
      }
      rank -= (int) pack.getObjectCount();
    }
    throw new IndexOutOfBoundsException(position);
  }
}
