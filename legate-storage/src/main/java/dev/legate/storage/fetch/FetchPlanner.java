package dev.legate.storage.fetch;

import static org.eclipse.jgit.lib.Constants.OBJ_BAD;
import static org.eclipse.jgit.lib.Constants.OBJ_COMMIT;
import static org.eclipse.jgit.lib.Constants.OBJ_TREE;

import com.google.common.collect.Sets;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.storage.pack.ObjectSet;
import dev.legate.storage.pack.OutgoingPack;
import dev.legate.storage.pack.Reachability;
import dev.legate.storage.pack.TieredObjectReader;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevObject;
import org.eclipse.jgit.revwalk.RevTag;
import org.eclipse.jgit.revwalk.RevTree;
import org.jspecify.annotations.Nullable;

/** Finds what one fetch must send. Wants and haves are the terms of gitprotocol-v2(5). */
public final class FetchPlanner {
  private static final int MAX_SMALL_PACK_COMMITS = 256;
  private static final long MAX_SMALL_PACK_BYTES = 1 << 20;

  /** Bounds the trees that are open at once, whatever the number of parents or haves. */
  private static final int MAX_BASE_COUNT = 4;

  private final TieredObjectReader reader;
  private final Set<RevObject> wants = new LinkedHashSet<>();
  private final SequencedSet<RevCommit> haves;
  private final Set<RevCommit> shallows;
  private final Set<RevCommit> unshallows = new HashSet<>();
  private CommitWalk walk;
  private @Nullable Reachability reachability;

  /**
   * Ignores the haves and shallow commits that the project lacks.
   *
   * @throws RefusedException if the project lacks one of {@code wantIds}
   */
  public FetchPlanner(
      TieredObjectReader reader,
      Collection<ObjectId> wantIds,
      Collection<ObjectId> haveIds,
      Collection<ObjectId> shallowIds)
      throws IOException {
    this.reader = reader;
    walk = new CommitWalk(reader);
    for (ObjectId id : wantIds) {
      // Read permission covers the whole project, so proving reachability would protect nothing.
      int type = reader.findType(id);
      if (type == OBJ_BAD) {
        throw new RefusedException(Code.INVALID, "want %s not valid".formatted(id.name()));
      }
      wants.add(walk.lookupAny(id, type));
    }
    haves = walk.peelToCommits(haveIds);
    shallows = walk.peelToCommits(shallowIds);
  }

  /**
   * Adds to the commits that the client has, and returns those of {@code ids} that the project has
   * too.
   */
  @CanIgnoreReturnValue
  public List<ObjectId> addHaves(Collection<ObjectId> ids) throws IOException {
    Set<RevCommit> commits = walk.peelToCommits(ids);
    haves.addAll(commits);
    return List.copyOf(commits);
  }

  public List<ObjectId> listCommonCommits() {
    return List.copyOf(haves);
  }

  /** Returns whether every requested commit descends from a common one, which ends negotiation. */
  public boolean isReady() throws IOException {
    return !haves.isEmpty() && walk.allReachAny(listRequestedCommits(), haves);
  }

  /** Moves the client's shallow boundary. Call it at most once, before planning a pack. */
  public ShallowUpdate limitHistory(HistoryLimit limit) throws IOException {
    ShallowUpdate update = ShallowUpdate.compute(walk, limit, listRequestedCommits(), shallows);
    shallows.addAll(update.shallow());
    unshallows.addAll(update.unshallow());
    // These stay among the shallow commits, because the client does not yet have their parents.
    for (RevCommit commit : update.unshallow()) {
      haves.addFirst(commit);
      wants.addAll(Arrays.asList(commit.getParents()));
    }
    return update;
  }

  /**
   * Returns the pack if it is small. It compares only equal paths, so a moved or copied file is
   * sent again.
   */
  public Optional<OutgoingPack> planSmallPack(ObjectFilter filter, boolean isThin)
      throws IOException {
    // A shallow clone needs whole trees, which the sets list without reading the size of each file.
    if (haves.isEmpty()
        && canUseSets(filter)
        && (!shallows.isEmpty() || getReachability().hasBitmaps())) {
      return Optional.empty();
    }
    Optional<Set<RevCommit>> commits = listMissingCommits(MAX_SMALL_PACK_COMMITS);
    if (commits.isEmpty()) {
      return Optional.empty();
    }
    TreeCollector collector = new TreeCollector(reader, filter, isThin, MAX_SMALL_PACK_BYTES);
    collectObjects(commits.get(), filter, collector);
    return collector.isOverBudget() ? Optional.empty() : Optional.of(collector.getPack());
  }

  /** Returns a pack of any size, at a cost that can grow with the size of the project. */
  public OutgoingPack planPack(ObjectFilter filter, boolean isThin) throws IOException {
    // Without bitmaps, all that the client has is quick to list only if it is nothing or shallow.
    if (canUseSets(filter)
        && (haves.isEmpty()
            || (shallows.isEmpty()
                ? getReachability().hasBitmaps()
                : unshallows.equals(shallows)))) {
      return planWithSets(filter, isThin);
    }
    Set<RevCommit> commits = listMissingCommits(Integer.MAX_VALUE).orElseThrow();
    TreeCollector collector = new TreeCollector(reader, filter, isThin, Long.MAX_VALUE);
    for (RevCommit commit : commits) {
      for (RevCommit base : listBases(commit)) {
        if (!commits.contains(base)) {
          collector.excludeTree(base.getTree());
        }
      }
    }
    collectObjects(commits, filter, collector);
    return collector.getPack();
  }

  /** Adds the tag {@code id}, and any tags between it and its target, to {@code pack}. */
  public void addTagChain(ObjectId id, OutgoingPack pack) throws IOException {
    for (RevObject object = walk.parseAny(id);
        object instanceof RevTag tag;
        object = tag.getObject()) {
      walk.parseHeaders(tag);
      pack.add(tag);
    }
  }

  /**
   * Frees the memory that planning took. The planner is unusable afterwards, but its pack is not.
   */
  public void discardCommitGraph() {
    wants.clear();
    haves.clear();
    shallows.clear();
    unshallows.clear();
    reachability = null;
    // RevWalk.dispose would close the reader's packs, which a repack may delete before they are
    // sent.
    walk = new CommitWalk(reader);
    reader.releaseMemory();
  }

  private Set<RevCommit> listRequestedCommits() throws IOException {
    return walk.peelToCommits(
        wants.stream()
            .filter(want -> want instanceof RevCommit || want instanceof RevTag)
            .toList());
  }

  private Optional<Set<RevCommit>> listMissingCommits(int maxCount) throws IOException {
    // A reset follows parents, so it must precede their removal.
    walk.reset();
    walk.assumeShallow(shallows);
    return walk.listRange(listRequestedCommits(), haves, maxCount);
  }

  private void collectObjects(Set<RevCommit> commits, ObjectFilter filter, TreeCollector collector)
      throws IOException {
    Set<RevCommit> sentCommits = filter.allowsType(OBJ_COMMIT) ? commits : listRequestedCommits();
    for (RevCommit commit : CommitWalk.sortParentsFirst(commits)) {
      if (sentCommits.contains(commit)) {
        collector.addObject(commit);
      }
      collector.addRootTree(
          commit.getTree(), listBases(commit).stream().map(RevCommit::getTree).toList());
    }
    for (RevObject want : wants) {
      RevObject target = want;
      if (want instanceof RevTag) {
        addTagChain(want, collector.getPack());
        target = walk.peel(want);
      }
      if (target instanceof RevTree) {
        collector.addRequestedTree(target);
      } else if (!(target instanceof RevCommit)) {
        collector.addObject(target);
      }
    }
  }

  /** A shallow commit has no parents, but usually resembles a commit that the client has. */
  private List<RevCommit> listBases(RevCommit commit) {
    return (commit.getParentCount() == 0 ? haves.stream() : Arrays.stream(commit.getParents()))
        .limit(MAX_BASE_COUNT)
        .toList();
  }

  /** Sets of objects know no depths and no type but blobs, and gain nothing without commits. */
  private boolean canUseSets(ObjectFilter filter) throws IOException {
    return !filter.limitsDepth()
        && filter.allowsType(OBJ_COMMIT)
        && filter.allowsType(OBJ_TREE)
        && !listRequestedCommits().isEmpty();
  }

  private Reachability getReachability() throws IOException {
    if (reachability == null) {
      reachability = Reachability.withBitmaps(reader);
    }
    return reachability;
  }

  private OutgoingPack planWithSets(ObjectFilter filter, boolean isThin) throws IOException {
    // A shallow fetch cannot use bitmaps, and asking for them would make a full repack due.
    Reachability search =
        unshallows.equals(shallows) ? getReachability() : Reachability.withoutBitmaps(reader);
    ObjectSet common = search.newSet();
    search.addReachable(haves, shallows, null, common);
    ObjectSet missing = search.newSet();
    search.addReachable(wants, Set.copyOf(Sets.difference(shallows, unshallows)), common, missing);
    missing.removeAll(common);
    if (!filter.allowsEverything()) {
      ObjectSet blobs = search.extractBlobs(missing);
      for (ObjectId blob : blobs.listIds()) {
        if (TreeCollector.passesBlobFilter(reader, filter, blob)) {
          missing.add(blob);
        }
      }
    }
    OutgoingPack pack = new OutgoingPack(reader, isThin ? common::contains : _ -> false);
    pack.addAll(missing);
    // A partial clone can lack a tree or a blob of a commit that it has.
    for (RevObject want : wants) {
      RevObject target = want instanceof RevTag ? walk.peel(want) : want;
      if (!(target instanceof RevCommit)) {
        pack.add(target);
      }
    }
    return pack;
  }
}
