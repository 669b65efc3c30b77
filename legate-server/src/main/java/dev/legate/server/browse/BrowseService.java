package dev.legate.server.browse;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import dev.legate.server.diff.BoundedDiff;
import dev.legate.server.diff.DiffService;
import dev.legate.server.git.RefFormat;
import dev.legate.server.merge.threeway.BlameDiff;
import dev.legate.server.review.CommitGraph;
import dev.legate.server.review.NewCommits;
import java.io.IOException;
import java.time.Duration;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.eclipse.jgit.blame.BlameGenerator;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.errors.IncorrectObjectTypeException;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.AbbreviatedObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.Ref;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;
import org.eclipse.jgit.treewalk.filter.AndTreeFilter;
import org.eclipse.jgit.treewalk.filter.PathFilter;
import org.eclipse.jgit.treewalk.filter.TreeFilter;
import org.jspecify.annotations.Nullable;

/**
 * Reads trees, files and history. Stateless; the caller has authorized access to the repository.
 */
public final class BrowseService {
  /** A larger file can be downloaded but is not displayed. */
  public static final int MAX_TEXT_BYTES = DiffService.MAX_FILE_BYTES;

  /** The most commits that a {@link Comparison} lists. */
  public static final int MAX_COMPARE_COMMITS = 250;

  private static final int MIN_ABBREVIATION_LENGTH = 4;

  /** The similarity in percent at which Git follows a rename. JGit's default is 60. */
  private static final int GIT_RENAME_SCORE = 50;

  private static final Duration HISTORY_TIMEOUT = Duration.ofSeconds(20);

  /**
   * Resolves a commit ID, {@code HEAD}, a {@link Revisions#findRef ref's name} or an unambiguous
   * abbreviated ID, in that order. Returns empty for anything else.
   */
  public Optional<CommitInfo> resolveCommit(Repository repository, String revision)
      throws IOException {
    ObjectId id = resolveObjectId(repository, revision);
    return id == null ? Optional.empty() : findCommit(repository, id);
  }

  /**
   * Splits a URL suffix such as {@code feature/login/src/Main.java} into a revision and a path. A
   * tag {@code x} and a branch {@code x/y} allow two splits; the one whose path exists is chosen,
   * or else the last. If both exist, the request is refused.
   */
  public Optional<RevisionPath> resolveRevisionPath(Repository repository, String revisionAndPath)
      throws IOException {
    String text = revisionAndPath.endsWith("/") ? revisionAndPath : revisionAndPath + "/";
    List<RevisionPath> splits = new ArrayList<>();
    for (int end = text.indexOf('/'); end >= 0; end = text.indexOf('/', end + 1)) {
      String revision = text.substring(0, end);
      String path = text.substring(Math.min(end + 1, text.length() - 1), text.length() - 1);
      resolveCommit(repository, revision)
          .ifPresent(commit -> splits.add(new RevisionPath(revision, commit, path)));
    }
    if (splits.size() < 2) {
      return splits.stream().findFirst();
    }
    List<RevisionPath> existing = new ArrayList<>();
    for (RevisionPath split : splits) {
      if (findEntry(repository, split.commit(), split.path()).isPresent()) {
        existing.add(split);
      }
    }
    if (existing.size() > 1) {
      throw Revisions.refuseAmbiguity(
          revisionAndPath, existing.getFirst().revision(), existing.getLast().revision());
    }
    return Optional.of(existing.isEmpty() ? splits.getLast() : existing.getFirst());
  }

  /** Returns the commit that {@code id} names, directly or through annotated tags. */
  public Optional<CommitInfo> findCommit(Repository repository, ObjectId id) throws IOException {
    try (RevWalk walk = new RevWalk(repository)) {
      return Optional.of(CommitInfo.from(walk.parseCommit(id)));
    } catch (MissingObjectException | IncorrectObjectTypeException e) {
      return Optional.empty();
    }
  }

  /** Returns the entry at {@code path}; the empty path is the root directory. */
  public Optional<TreeEntry> findEntry(Repository repository, CommitInfo commit, String path)
      throws IOException {
    Optional<TreeEntry> entry = Optional.of(new TreeEntry("", FileMode.TREE, commit.treeId()));
    // Comparing decoded names also finds a name that is not valid UTF-8.
    for (String name : Splitter.on('/').omitEmptyStrings().split(path)) {
      if (entry.isEmpty() || entry.get().kind() != TreeEntry.Kind.DIRECTORY) {
        return Optional.empty();
      }
      entry =
          Streams.stream(listDirectory(repository, entry.get()))
              .filter(child -> child.name().equals(name))
              .findFirst();
    }
    return entry;
  }

  /**
   * Lists {@code directory}: subdirectories first, each group in Git's order. Entries are decoded
   * during the iteration, so only the tree object is held.
   */
  public Iterable<TreeEntry> listDirectory(Repository repository, TreeEntry directory)
      throws IOException {
    String prefix = directory.path().isEmpty() ? "" : directory.path() + "/";
    byte[] tree = repository.open(directory.id(), Constants.OBJ_TREE).getCachedBytes();
    return () ->
        Iterators.concat(
            parseEntries(tree, prefix, /* directories= */ true),
            parseEntries(tree, prefix, /* directories= */ false));
  }

  /** Reads a blob for display. {@code repository.open(blobId)} streams its exact bytes. */
  public FileContent readFile(Repository repository, ObjectId blobId) throws IOException {
    try (ObjectReader reader = repository.newObjectReader()) {
      long size = reader.getObjectSize(blobId, Constants.OBJ_BLOB);
      if (size > MAX_TEXT_BYTES) {
        return new FileContent.TooLarge(size);
      }
      byte[] bytes = reader.open(blobId, Constants.OBJ_BLOB).getCachedBytes(MAX_TEXT_BYTES);
      return DiffService.isBinary(bytes)
          ? new FileContent.Binary(size)
          : new FileContent.Text(size, splitLines(new RawText(bytes)));
    }
  }

  /**
   * Lists the ancestors of {@code start} that change {@code path}, or all of them if it is empty.
   *
   * @throws HistoryTimeoutException if the search for {@code path} takes more than 20 seconds
   */
  public CommitPage listHistory(
      Repository repository, ObjectId start, String path, int skipCount, int limit)
      throws IOException {
    if (path.startsWith("/")) {
      return new CommitPage(List.of(), false);
    }
    try (RevWalk walk = new RevWalk(repository)) {
      walk.setRetainBody(false);
      walk.setRewriteParents(false);
      walk.markStart(walk.parseCommit(start));
      if (!path.isEmpty()) {
        walk.setTreeFilter(
            AndTreeFilter.create(
                List.of(
                    new DeadlineFilter(HISTORY_TIMEOUT),
                    PathFilter.create(path),
                    TreeFilter.ANY_DIFF)));
      }
      List<CommitInfo> commits = new ArrayList<>();
      int index = 0;
      for (RevCommit commit = walk.next(); commit != null; commit = walk.next()) {
        if (commits.size() == limit) {
          return new CommitPage(commits, true);
        }
        if (index++ >= skipCount) {
          // Parsed again, because history simplification removes parents from the walk's commit.
          commits.add(findCommit(repository, commit).orElseThrow());
        }
      }
      return new CommitPage(commits, false);
    }
  }

  /**
   * Attributes every line of the text file {@code path}, following renames.
   *
   * @throws HistoryTimeoutException if that takes more than 20 seconds
   */
  public List<BlameRange> blameFile(Repository repository, ObjectId commitId, String path)
      throws IOException {
    DeadlineFilter deadline = new DeadlineFilter(HISTORY_TIMEOUT);
    List<BlameRange> ranges = new ArrayList<>();
    Map<RevCommit, CommitInfo> commits = new HashMap<>();
    try (BlameGenerator generator = new BlameGenerator(repository, path)) {
      generator.setDiffAlgorithm(
          new BlameDiff(repository, new BoundedDiff(), deadline::checkDeadline));
      requireNonNull(generator.getRenameDetector()).setRenameScore(GIT_RENAME_SCORE);
      generator.push(null, commitId);
      while (generator.next()) {
        deadline.checkDeadline();
        CommitInfo commit = commits.computeIfAbsent(generator.getSourceCommit(), CommitInfo::from);
        ranges.add(
            new BlameRange(
                generator.getResultStart(),
                generator.getResultEnd(),
                commit,
                generator.getSourcePath()));
      }
    }
    ranges.sort(Comparator.comparingInt(BlameRange::startIndex));
    return ranges;
  }

  /** Compares {@code head} with {@code base}, as {@code git log base...head} does. */
  public Comparison compareCommits(Repository repository, ObjectId base, ObjectId head)
      throws IOException {
    return compareCommits(
        repository,
        base,
        head,
        ahead -> ahead.subList(Math.max(0, ahead.size() - MAX_COMPARE_COMMITS), ahead.size()));
  }

  /**
   * {@code selector} gets the commits that only {@code head} has, oldest first, and returns those
   * to list.
   */
  public Comparison compareCommits(
      Repository repository, ObjectId base, ObjectId head, UnaryOperator<List<RevCommit>> selector)
      throws IOException {
    try (RevWalk walk = new RevWalk(repository)) {
      walk.setRetainBody(false);
      RevCommit baseCommit = walk.parseCommit(base);
      RevCommit headCommit = walk.parseCommit(head);
      List<ObjectId> mergeBases = CommitGraph.listMergeBases(walk, head, base);
      int behindCount = NewCommits.listCommits(walk, baseCommit, List.of(headCommit)).size();
      List<RevCommit> ahead = NewCommits.listCommits(walk, headCommit, List.of(baseCommit));
      List<CommitInfo> commits = new ArrayList<>();
      for (RevCommit commit : selector.apply(ahead.reversed())) {
        walk.parseBody(commit);
        commits.add(CommitInfo.from(commit));
      }
      return new Comparison(
          mergeBases.isEmpty() ? null : mergeBases.getFirst(), ahead.size(), behindCount, commits);
    }
  }

  private static @Nullable ObjectId resolveObjectId(Repository repository, String revision)
      throws IOException {
    if (RefFormat.isObjectId(revision)) {
      return ObjectId.fromString(revision);
    }
    if (!Repository.isValidRefName(Constants.R_HEADS + revision)) {
      return null;
    }
    Optional<Ref> ref = Revisions.findRef(repository, revision);
    if (ref.isPresent()) {
      return ref.get().getObjectId();
    }
    if (revision.length() < MIN_ABBREVIATION_LENGTH
        || !RefFormat.isObjectId(
            Strings.padEnd(revision, Constants.OBJECT_ID_STRING_LENGTH, '0'))) {
      return null;
    }
    try (ObjectReader reader = repository.newObjectReader()) {
      Collection<ObjectId> matches = reader.resolve(AbbreviatedObjectId.fromString(revision));
      return matches.size() == 1 ? matches.iterator().next() : null;
    }
  }

  private static Iterator<TreeEntry> parseEntries(byte[] tree, String prefix, boolean directories) {
    var parser = new CanonicalTreeParser();
    parser.reset(tree);
    return Stream.iterate(parser, entry -> !entry.eof(), CanonicalTreeParser::next)
        .filter(entry -> FileMode.TREE.equals(entry.getEntryRawMode()) == directories)
        .map(entry ->
            new TreeEntry(
                prefix + entry.getEntryPathString(),
                entry.getEntryFileMode(),
                entry.getEntryObjectId()))
        .iterator();
  }

  /** Returns a view, because a file can have millions of empty lines. */
  private static List<String> splitLines(RawText text) {
    return new AbstractList<>() {
      @Override
      public String get(int index) {
        String line = text.getString(index);
        int start = index == 0 && line.startsWith("\uFEFF") ? 1 : 0;
        return line.substring(start, line.length() - (line.endsWith("\r") ? 1 : 0));
      }

      @Override
      public int size() {
        return text.size();
      }
    };
  }
}
