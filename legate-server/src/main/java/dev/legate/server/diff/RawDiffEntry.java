package dev.legate.server.diff;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.eclipse.jgit.api.errors.CanceledException;
import org.eclipse.jgit.diff.DiffConfig;
import org.eclipse.jgit.diff.DiffEntry;
import org.eclipse.jgit.diff.RenameDetector;
import org.eclipse.jgit.lib.AbbreviatedObjectId;
import org.eclipse.jgit.lib.Config;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.NullProgressMonitor;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.TreeWalk;

/** A changed file whose paths hold each byte as one character, so that no encoding is assumed. */
final class RawDiffEntry extends DiffEntry {
  private RawDiffEntry(TreeWalk walk, ChangeType type) {
    String path = new String(walk.getRawPath(), ISO_8859_1);
    boolean hasOld = type != ChangeType.ADD;
    boolean hasNew = type != ChangeType.DELETE;
    changeType = type;
    oldPath = hasOld ? path : DEV_NULL;
    newPath = hasNew ? path : DEV_NULL;
    oldMode = hasOld ? walk.getFileMode(0) : FileMode.MISSING;
    newMode = hasNew ? walk.getFileMode(1) : FileMode.MISSING;
    oldId = AbbreviatedObjectId.fromObjectId(hasOld ? walk.getObjectId(0) : ObjectId.zeroId());
    newId = AbbreviatedObjectId.fromObjectId(hasNew ? walk.getObjectId(1) : ObjectId.zeroId());
  }

  /** Detects renames. A change of type, as to a symbolic link, is a deletion and an addition. */
  static List<DiffEntry> listEntries(ObjectReader reader, CommitRange range) throws IOException {
    List<DiffEntry> entries = new ArrayList<>();
    RenameDetector renames = new RenameDetector(reader, new Config().get(DiffConfig.KEY));
    renames.setBigFileThreshold(DiffService.MAX_FILE_BYTES);
    try (RevWalk commits = new RevWalk(reader);
        TreeWalk walk =
            DiffService.walkChangedFiles(
                reader,
                range.base() == null ? null : commits.parseTree(range.base()),
                commits.parseTree(range.head()))) {
      while (walk.next()) {
        FileMode oldMode = walk.getFileMode(0);
        FileMode newMode = walk.getFileMode(1);
        if (oldMode.getBits() == FileMode.TYPE_MISSING) {
          renames.add(new RawDiffEntry(walk, ChangeType.ADD));
        } else if (newMode.getBits() == FileMode.TYPE_MISSING) {
          renames.add(new RawDiffEntry(walk, ChangeType.DELETE));
        } else if (((oldMode.getBits() ^ newMode.getBits()) & FileMode.TYPE_MASK) != 0) {
          entries.add(new RawDiffEntry(walk, ChangeType.DELETE));
          entries.add(new RawDiffEntry(walk, ChangeType.ADD));
        } else if (oldMode.getBits() != newMode.getBits() || !walk.idEqual(0, 1)) {
          entries.add(new RawDiffEntry(walk, ChangeType.MODIFY));
        }
      }
      entries.addAll(renames.compute(reader, NullProgressMonitor.INSTANCE));
    } catch (CanceledException e) {
      throw new IllegalStateException("NullProgressMonitor canceled rename detection", e);
    }
    entries.sort(Comparator.comparing(entry -> FileChange.from(entry).newPath()));
    return entries;
  }
}
