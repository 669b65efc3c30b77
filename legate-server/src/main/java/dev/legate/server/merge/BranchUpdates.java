package dev.legate.server.merge;

import com.google.common.collect.AbstractIterator;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.ref.RefView;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Iterates over the updates of a branch, newest first, through its renames to its creation. */
final class BranchUpdates extends AbstractIterator<RefHistoryEntry> {
  private final RefView refs;

  /** The unread updates of the name that the branch had at that time. */
  private Iterator<RefHistoryEntry> updates;

  BranchUpdates(RefView refs, String ref) {
    this.refs = refs;
    this.updates = refs.streamHistoryBackward(ref).iterator();
  }

  @Override
  protected @Nullable RefHistoryEntry computeNext() {
    RefHistoryEntry update = updates.hasNext() ? updates.next() : null;
    if (update == null || update.getNewId().isEmpty()) {
      return endOfData();
    }
    if (!update.getRenamedFrom().isEmpty()) {
      // The same record deleted the former name, which may have been reused since.
      updates =
          refs.streamHistoryBackward(update.getRenamedFrom())
              .dropWhile(former ->
                  !former.getSite().equals(update.getSite())
                      || former.getSequence() != update.getSequence()
                      || former.getRenamedTo().isEmpty())
              .skip(1)
              .iterator();
    }
    return update;
  }
}
