package dev.legate.server.merge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.legate.server.diff.BoundedDiff;
import dev.legate.server.diff.DiffService;
import dev.legate.server.review.TreeEditor;
import dev.legate.server.review.TreeEditor.Entry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.diff.RawTextComparator;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.merge.MergeAlgorithm;
import org.eclipse.jgit.merge.MergeChunk;
import org.eclipse.jgit.merge.MergeResult;
import org.eclipse.jgit.treewalk.TreeWalk;

/**
 * One merge of three trees: applies what "theirs" changed in "base" to "ours".
 *
 * <p>It replaces JGit's merger, which follows no renames and reads and rewrites every tree of the
 * repository. This one enters only directories that both sides changed. See journal/reviews.md.
 */
final class ThreeWayMerge {
  /** A larger file that both sides changed is a conflict. */
  private static final int MAX_TEXT_BYTES = 16 << 20;

  private static final int BASE_INDEX = 0;
  private static final int OUR_INDEX = 1;
  private static final int THEIR_INDEX = 2;

  /** A file that they changed. {@code path} is a {@linkplain TreeEditor raw path}. */
  private record FileVersions(String path, Entry base, Entry ours, Entry theirs) {
    /** Renames matter only for a file that both sides touched and at least one no longer has. */
    boolean needsRenameDetection() {
      return base.isPresent() && !ours.equals(base) && !(ours.isPresent() && theirs.isPresent());
    }
  }

  private final ObjectReader reader;
  private final ObjectInserter inserter;
  private final ObjectId baseTree;
  private final ObjectId ourTree;
  private final ObjectId theirTree;
  private final TreeEditor result;
  private final Set<String> conflictingPaths = new TreeSet<>();

  ThreeWayMerge(
      ObjectReader reader,
      ObjectInserter inserter,
      ObjectId baseTree,
      ObjectId ourTree,
      ObjectId theirTree)
      throws IOException {
    this.reader = reader;
    this.inserter = inserter;
    this.baseTree = baseTree;
    this.ourTree = ourTree;
    this.theirTree = theirTree;
    this.result = new TreeEditor(reader, inserter, ourTree);
  }

  /** Returns the merged tree, or throws {@code conflictMessage} with the conflicting paths. */
  ObjectId mergeTrees(String conflictMessage) throws IOException, MergeConflictException {
    List<FileVersions> files = mergeDirectories();
    for (FileVersions file : files) {
      if (!file.needsRenameDetection()) {
        mergeFile(file);
      }
    }
    mergeRenames(files.stream().filter(FileVersions::needsRenameDetection).toList());
    ObjectId treeId = result.writeTree(conflictingPaths::add);
    if (!conflictingPaths.isEmpty()) {
      throw new MergeConflictException(
          conflictMessage, conflictingPaths.stream().map(TreeEditor::fromRawPath).toList());
    }
    return treeId;
  }

  /** Takes each directory that only they changed, and returns their other changed files. */
  private List<FileVersions> mergeDirectories() throws IOException {
    List<FileVersions> files = new ArrayList<>();
    try (TreeWalk walk = new TreeWalk(reader)) {
      walk.reset(baseTree, ourTree, theirTree);
      while (walk.next()) {
        Entry base = Entry.read(walk, BASE_INDEX);
        Entry theirs = Entry.read(walk, THEIR_INDEX);
        if (theirs.equals(base)) {
          continue;
        }
        Entry ours = Entry.read(walk, OUR_INDEX);
        String path = new String(walk.getRawPath(), ISO_8859_1);
        if (!walk.isSubtree()) {
          files.add(new FileVersions(path, base, ours, theirs));
        } else if (ours.equals(base)) {
          result.putDirectory(path, theirs);
        } else {
          walk.enterSubtree();
        }
      }
    }
    return files;
  }

  private void mergeRenames(List<FileVersions> files) throws IOException {
    Renames ourRenames =
        Renames.detect(reader, baseTree, ourTree, selectAbsent(files, FileVersions::ours));
    Renames theirRenames =
        Renames.detect(reader, baseTree, theirTree, selectAbsent(files, FileVersions::theirs));
    for (FileVersions file : files) {
      Renames.Destination ours = ourRenames.follow(file.path(), file.ours());
      Renames.Destination theirs = theirRenames.follow(file.path(), file.theirs());
      Optional<String> path = chooseChanged(file.path(), ours.path(), theirs.path());
      if (path.isEmpty() || ours.entry().isPresent() != theirs.entry().isPresent()) {
        conflictingPaths.add(file.path());
        continue;
      }
      // The same rename on both sides first looked like two additions of one path.
      if (ours.path().equals(theirs.path())) {
        conflictingPaths.remove(path.get());
      }
      result.putFile(file.path(), Entry.ABSENT);
      mergeFile(new FileVersions(path.get(), file.base(), ours.entry(), theirs.entry()));
    }
  }

  private void mergeFile(FileVersions file) throws IOException {
    Optional<Entry> merged = chooseChanged(file.base(), file.ours(), file.theirs());
    if (merged.isEmpty()
        && Stream.of(file.base(), file.ours(), file.theirs()).allMatch(Entry::isRegularFile)) {
      Optional<Integer> mode =
          chooseChanged(file.base().mode(), file.ours().mode(), file.theirs().mode());
      merged = mergeContent(file).flatMap(id -> mode.map(bits -> new Entry(bits, id)));
    }
    if (merged.isPresent()) {
      result.putFile(file.path(), merged.get());
    } else {
      conflictingPaths.add(file.path());
    }
  }

  private Optional<ObjectId> mergeContent(FileVersions file) throws IOException {
    Optional<ObjectId> changed =
        chooseChanged(file.base().id(), file.ours().id(), file.theirs().id());
    if (changed.isPresent()) {
      return changed;
    }
    List<RawText> texts = new ArrayList<>();
    for (Entry version : List.of(file.base(), file.ours(), file.theirs())) {
      if (reader.getObjectSize(version.id(), Constants.OBJ_BLOB) > MAX_TEXT_BYTES) {
        return Optional.empty();
      }
      byte[] content = reader.open(version.id()).getCachedBytes(MAX_TEXT_BYTES);
      if (DiffService.isBinary(content)) {
        return Optional.empty();
      }
      texts.add(new RawText(content));
    }
    MergeResult<RawText> merge =
        new MergeAlgorithm(new BoundedDiff())
            .merge(
                RawTextComparator.DEFAULT,
                texts.get(BASE_INDEX),
                texts.get(OUR_INDEX),
                texts.get(THEIR_INDEX));
    if (merge.containsConflicts()) {
      return Optional.empty();
    }
    return Optional.of(inserter.insert(Constants.OBJ_BLOB, concatenateChunks(merge)));
  }

  /**
   * Replaces JGit's formatter, which drops the final newline if both sides deleted a last line that
   * had none.
   */
  private static byte[] concatenateChunks(MergeResult<RawText> merge) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    for (MergeChunk chunk : merge) {
      RawText text = merge.getSequences().get(chunk.getSequenceIndex());
      for (int index = chunk.getBegin(); index < chunk.getEnd(); index++) {
        text.writeLine(content, index);
        if (index < text.size() - 1 || !text.isMissingNewlineAtEnd()) {
          content.write('\n');
        }
      }
    }
    return content.toByteArray();
  }

  /** Returns the value that differs from {@code base}, or empty if two different values do. */
  private static <T> Optional<T> chooseChanged(T base, T ours, T theirs) {
    if (ours.equals(base)) {
      return Optional.of(theirs);
    }
    return theirs.equals(base) || theirs.equals(ours) ? Optional.of(ours) : Optional.empty();
  }

  private static Set<String> selectAbsent(
      List<FileVersions> files, Function<FileVersions, Entry> side) {
    return files.stream()
        .filter(file -> !side.apply(file).isPresent())
        .map(FileVersions::path)
        .collect(Collectors.toSet());
  }
}
