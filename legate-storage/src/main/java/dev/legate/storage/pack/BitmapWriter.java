package dev.legate.storage.pack;

import static java.util.Comparator.comparingInt;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.internal.storage.file.BitmapIndexImpl;
import org.eclipse.jgit.internal.storage.file.PackBitmapIndexBuilder;
import org.eclipse.jgit.internal.storage.file.PackBitmapIndexWriterV1;
import org.eclipse.jgit.internal.storage.pack.BitmapCommit;
import org.eclipse.jgit.internal.storage.pack.ObjectToPack;
import org.eclipse.jgit.lib.BitmapIndex;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.ProgressMonitor;
import org.eclipse.jgit.revwalk.BitmapWalker;
import org.eclipse.jgit.revwalk.ObjectWalk;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevSort;
import org.eclipse.jgit.revwalk.RevWalk;

/**
 * Computes a pack's reachability bitmaps, ancestors first, so that each walk ends at an earlier
 * bitmap. JGit's pack writer instead walks the shared history again for each branch.
 */
final class BitmapWriter {
  /** Bounds the heap: a bitmap can take one bit for each object. */
  private static final int MAX_TIP_COUNT = 256;

  private static final int MIN_GAP = 16;

  /** The gap between bitmaps is this fraction of their distance from the newest commit. */
  private static final int DISTANCE_PER_GAP = 16;

  /** No gap above {@link #MIN_GAP} exceeds this fraction of the history. */
  private static final int MIN_GAP_COUNT = 128;

  private BitmapWriter() {}

  /**
   * Writes a bitmap index in Git's format.
   *
   * @param objects the written objects, sorted by ID: exactly those that {@code tips} reach
   */
  static void writeBitmaps(
      ObjectReader reader,
      List<ObjectToPack> objects,
      Collection<ObjectId> tips,
      byte[] packChecksum,
      ProgressMonitor monitor,
      OutputStream output)
      throws IOException {
    var builder = new PackBitmapIndexBuilder(objects);
    BitmapIndex earlierBitmaps = new BitmapIndexImpl(builder);
    for (ObjectId commit : selectCommits(reader, tips, monitor).reversed()) {
      // A reused walk would skip the trees and blobs that it has seen.
      var walker = new BitmapWalker(new ObjectWalk(reader), earlierBitmaps, monitor);
      builder.processBitmapForWrite(
          BitmapCommit.newBuilder(commit).setAddToIndex(true).build(),
          walker.findObjects(List.of(commit), null, /* ignoreMissing= */ false).build(),
          /* flags= */ 0);
    }
    new PackBitmapIndexWriterV1(output).write(builder, packChecksum);
  }

  /** Returns the newest tips and a sample of the history, descendants first. */
  private static List<ObjectId> selectCommits(
      ObjectReader reader, Collection<ObjectId> tips, ProgressMonitor monitor) throws IOException {
    var walk = new RevWalk(reader);
    walk.setRetainBody(false);
    walk.sort(RevSort.COMMIT_TIME_DESC);
    walk.sort(RevSort.TOPO_KEEP_BRANCH_TOGETHER, true);
    Set<RevCommit> tipCommits = new HashSet<>();
    for (ObjectId tip : tips) {
      if (walk.peel(walk.parseAny(tip)) instanceof RevCommit commit) {
        tipCommits.add(commit);
      }
    }
    walk.markStart(tipCommits);
    List<RevCommit> commits = new ArrayList<>();
    for (RevCommit commit = walk.next(); commit != null; commit = walk.next()) {
      commits.add(commit);
      monitor.update(1);
    }
    Set<RevCommit> newestTips =
        Set.copyOf(
            tipCommits.stream()
                .collect(
                    Comparators.greatest(MAX_TIP_COUNT, comparingInt(RevCommit::getCommitTime))));

    List<ObjectId> selected = new ArrayList<>();
    int maxGap = Math.max(MIN_GAP, commits.size() / MIN_GAP_COUNT);
    int nextSampleIndex = 0;
    for (int index = 0; index < commits.size(); index++) {
      if (index == nextSampleIndex || newestTips.contains(commits.get(index))) {
        selected.add(commits.get(index).copy());
        nextSampleIndex = index + Math.clamp(index / DISTANCE_PER_GAP, MIN_GAP, maxGap);
      }
    }
    return selected;
  }
}
