package dev.legate.server.merge.threeway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.legate.server.merge.threeway.RenameDetector.Renames;
import dev.legate.server.review.TreeEditor;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectInserter;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.TreeFormatter;

/** One merge of three trees. See journal/exact-merges.md for why JGit's merger is not used. */
public final class ThreeWayMerge {
  /**
   * With conflicts, {@code treeId} is usable only as a virtual base.
   *
   * @param inexactPaths the files in which {@code merge=union} gave lines that are neither side's
   *     edit
   * @param followedRenames our renames of the files that they changed
   */
  public record Result(
      ObjectId treeId,
      List<String> conflictingPaths,
      List<String> inexactPaths,
      List<Rename> followedRenames) {}

  /** Each path holds each byte as one character. */
  public record Rename(String source, String destination) {}

  private final ObjectReader reader;
  private final ObjectInserter inserter;
  private final MergeBudget budget;
  private final Set<String> conflictingPaths = new TreeSet<>();
  private final Set<String> inexactPaths = new TreeSet<>();
  private final Attributes attributes;
  private final FileResolver files;

  /**
   * Prepares a merge. {@code reader} must see what {@code inserter} writes.
   *
   * @param attributesTree the tree that Git would have checked out, whose attributes apply
   * @param depth 0 for a user's merge, 1 for the merge of its bases into a virtual base, and so on
   */
  public ThreeWayMerge(
      ObjectReader reader,
      ObjectInserter inserter,
      ObjectId attributesTree,
      DiffVariant variant,
      int depth) {
    this.reader = reader;
    this.inserter = inserter;
    this.budget = new MergeBudget(reader);
    this.attributes = new Attributes(reader, attributesTree, budget);
    this.files =
        new FileResolver(
            new FileMerger(reader, inserter, attributes, variant, budget, depth, inexactPaths::add),
            path -> conflictingPaths.add(path.fullName));
  }

  /**
   * Applies the change from {@code base} to {@code theirs} to {@code ours}.
   *
   * @throws MergeLimitException rather than return a result that Git might not
   */
  public Result mergeTrees(ObjectId base, ObjectId ours, ObjectId theirs) throws IOException {
    MergePath root =
        new MergePath(null, "", new Versions<>(base, ours, theirs).map(TreeEntry::ofDirectory));
    TreeScan scan = new TreeScan(reader, budget, root);
    Renames ourRenames = detectRenames(scan.getChanges(Side.OURS));
    Renames theirRenames = detectRenames(scan.getChanges(Side.THEIRS));
    scan.collapseDeferredDirectories(
        Stream.of(ourRenames, theirRenames)
            .flatMap(renames -> renames.files().values().stream())
            .toList());
    LocationConflicts.listConflicts(scan, ourRenames.directories(), theirRenames.directories())
        .forEach(path -> conflictingPaths.add(path.fullName));
    files.applyRenames(ourRenames.files(), theirRenames.files());
    TreeEntry tree = resolveDirectory(root);
    return new Result(
        tree.isPresent() ? tree.id() : inserter.insert(new TreeFormatter()),
        conflictingPaths.stream().map(TreeEditor::fromRawPath).toList(),
        inexactPaths.stream().map(TreeEditor::fromRawPath).toList(),
        ourRenames.files().entrySet().stream()
            .filter(rename -> !rename.getKey().files.theirs().equals(rename.getKey().files.base()))
            .map(rename -> new Rename(rename.getKey().fullName, rename.getValue().fullName))
            .toList());
  }

  private Renames detectRenames(SideChanges changes) throws IOException {
    return RenameDetector.detectRenames(
        changes, new FileSimilarity(reader, attributes, budget, changes.side));
  }

  private TreeEntry resolveDirectory(MergePath directory) throws IOException {
    if (directory.children == null) {
      return directory.directories.chooseChanged().orElseThrow();
    }
    // With a slash after each directory's name, the natural order is the order of a Git tree.
    SortedMap<String, TreeEntry> entries = new TreeMap<>();
    for (MergePath child : directory.children) {
      TreeEntry subdirectory = resolveDirectory(child);
      TreeEntry file = files.resolveFile(child);
      if (subdirectory.isPresent()) {
        entries.put(child.name + "/", subdirectory);
      }
      if (subdirectory.isPresent() && file.isPresent()) {
        conflictingPaths.add(child.fullName);
        Side side = child.directories.ours().isPresent() ? Side.THEIRS : Side.OURS;
        entries.put(child.name + "~" + side.getLabel(), file);
      } else if (file.isPresent()) {
        entries.put(child.name, file);
      }
    }
    return entries.isEmpty() ? TreeEntry.ABSENT : insertTree(entries);
  }

  private TreeEntry insertTree(SortedMap<String, TreeEntry> entries) throws IOException {
    TreeFormatter tree = new TreeFormatter();
    entries.forEach((name, entry) ->
        tree.append(
            name.replace("/", "").getBytes(ISO_8859_1),
            FileMode.fromBits(entry.mode()),
            entry.id()));
    return TreeEntry.ofDirectory(inserter.insert(tree));
  }
}
