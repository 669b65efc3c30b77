package dev.legate.storage;

import static java.util.stream.Collectors.joining;

import dev.legate.storage.pack.TieredObjectReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** Tells which tips cannot be fetched from this copy, because of a lost or a purged object. */
public final class TipCheck implements AutoCloseable {
  private static final int MAX_NAMED_ID_COUNT = 5;

  /** The refs whose tips are looked up in the store. Earlier findings always count. */
  public enum Scope {
    NONE,
    BRANCHES_AND_TAGS,
    REVIEW_REFS
  }

  private final ProjectObjects project;
  private final TieredObjectReader reader;
  private final Map<ObjectId, ObjectId> missingIdsByTip = new HashMap<>();
  private final Set<ObjectId> storedPurgedIds = new TreeSet<>();
  private @Nullable Referrers referrers;

  /** Closes {@code reader} with itself. */
  TipCheck(ProjectObjects project, TieredObjectReader reader, Map<ObjectId, ObjectId> findings)
      throws IOException {
    this.project = project;
    this.reader = reader;
    for (Map.Entry<ObjectId, ObjectId> finding : findings.entrySet()) {
      // A repair or a push can have supplied the object since.
      if (!reader.has(finding.getValue())) {
        missingIdsByTip.put(finding.getKey(), finding.getValue());
      }
    }
    for (ObjectId id : project.getPurgedIds().ids()) {
      if (reader.has(id)) {
        storedPurgedIds.add(id);
      }
    }
  }

  /** Returns whether {@link #findFault} is empty for every tip. */
  public boolean passesAllTips() {
    return missingIdsByTip.isEmpty() && storedPurgedIds.isEmpty();
  }

  /** Returns why {@code tip} cannot be fetched, as a clause for users. */
  public Optional<String> findFault(ObjectId tip) throws IOException {
    ObjectId missingId = missingIdsByTip.get(tip);
    if (missingId != null) {
      return Optional.of(
          "this site has lost the object %s of its history".formatted(missingId.name()));
    }
    if (storedPurgedIds.isEmpty() || !reachesPurgedObject(tip)) {
      return Optional.empty();
    }
    return Optional.of(
        storedPurgedIds.stream()
            .limit(MAX_NAMED_ID_COUNT)
            .map(ObjectId::name)
            .collect(
                joining(" or ", "its history contains ", ", which an administrator has purged")));
  }

  @Override
  public void close() {
    reader.close();
  }

  private boolean reachesPurgedObject(ObjectId tip) throws IOException {
    Referrers.Memo memo = project.getTipFindings().getPurgeMemo(storedPurgedIds);
    // Concurrent requests share one walk.
    synchronized (memo) {
      Boolean known = memo.findTipResult(tip);
      if (known != null) {
        return known;
      }
      project.getSource().getTask().getWorkingSet().assumeStreaming();
      if (referrers == null) {
        referrers = new Referrers(project, reader, storedPurgedIds, memo);
      }
      return referrers.reachesTarget(tip);
    }
  }
}
