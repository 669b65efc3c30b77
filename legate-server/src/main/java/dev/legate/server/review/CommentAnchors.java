package dev.legate.server.review;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.CommentAnchor;
import dev.legate.core.proto.CommentAnchor.Side;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.Revision;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.diff.DiffService;
import dev.legate.server.diff.FileDiff;
import dev.legate.server.diff.LinePosition;
import dev.legate.server.diff.TreeDiff;
import java.io.IOException;
import java.util.Optional;
import org.eclipse.jgit.diff.RawText;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.jspecify.annotations.Nullable;

/** Checks the positions of new comments, and carries existing ones to other revisions. */
public final class CommentAnchors {
  private final RevisionRanges ranges;
  private final DiffService diffs;

  /** The version of a file that an anchor counts its lines in. */
  private record FileVersion(ObjectId commitId, String path) {}

  public CommentAnchors(RevisionRanges ranges, DiffService diffs) {
    this.ranges = ranges;
    this.diffs = diffs;
  }

  /** Returns {@code anchor} with its revision and start line set, or refuses a missing position. */
  CommentAnchor validateAnchor(ReviewSnapshot snapshot, Review review, CommentAnchor anchor)
      throws IOException {
    Revision revision = snapshot.reviews().getRevision(review, anchor.getRevision());
    int startLine = anchor.getStartLine() == 0 ? anchor.getLine() : anchor.getStartLine();
    if (startLine < 0 || startLine > anchor.getLine()) {
      throw new RefusedException(
          Code.INVALID,
          "start_line=%d and line=%d are not a range of lines"
              .formatted(startLine, anchor.getLine()));
    }
    ObjectReader reader = snapshot.reader();
    // A draft keeps the base on which it was written.
    String baseId =
        anchor.getBaseId().isEmpty() ? getBaseId(snapshot, review, revision) : anchor.getBaseId();
    CommitRange range = ranges.getAnchorRange(snapshot, review, revision, baseId);
    Optional<Integer> lineCount = countLines(reader, range, anchor.getPath(), anchor.getSide());
    if (lineCount.isEmpty() && anchor.getLine() == 0) {
      lineCount = countLines(reader, range, anchor.getPath(), Side.OLD);
    }
    String version =
        "the %s of revision %d"
            .formatted(anchor.getSide() == Side.OLD ? "base" : "head", revision.getNumber());
    if (lineCount.isEmpty()) {
      throw new RefusedException(
          Code.INVALID, "%s has no file \"%s\"".formatted(version, anchor.getPath()));
    }
    if (anchor.getLine() > lineCount.get()) {
      throw new RefusedException(
          Code.INVALID,
          "line %d does not exist: %s has %d lines in %s"
              .formatted(anchor.getLine(), anchor.getPath(), lineCount.get(), version));
    }
    return anchor.toBuilder()
        .setRevision(revision.getNumber())
        .setBaseId(baseId)
        .setStartLine(startLine)
        .build();
  }

  /** Returns the base to which a new comment or vote on {@code revision} refers. */
  String getBaseId(ReviewSnapshot snapshot, Review review, Revision revision) throws IOException {
    return ranges.getBaseId(snapshot, review, revision);
  }

  /** Returns the base that {@code revision} had while its target was at {@code targetTipId}. */
  String getShownBaseId(ReviewSnapshot snapshot, int number, int revision, String targetTipId)
      throws IOException {
    ObjectReader reader = snapshot.reader();
    if (!ObjectId.isId(targetTipId)
        || !reader.has(ObjectId.fromString(targetTipId))
        || reader.open(ObjectId.fromString(targetTipId)).getType() != Constants.OBJ_COMMIT) {
      throw new RefusedException(Code.CONFLICT, "the target has changed; reload the page");
    }
    Review review = snapshot.reviews().getReview(number);
    Revision shown = snapshot.reviews().getRevision(review, revision);
    return ranges
        .getAncestry(snapshot, review, shown, ObjectId.fromString(targetTipId))
        .change()
        .formatBaseId();
  }

  /** Returns the position of {@code anchor} in {@code revision}, following edits and renames. */
  public ThreadLocation locateAnchor(
      ReviewSnapshot snapshot, Review review, CommentAnchor anchor, Revision revision)
      throws IOException {
    CommitRange source =
        ranges.getAnchorRange(
            snapshot,
            review,
            snapshot.reviews().getRevision(review, anchor.getRevision()),
            anchor.getBaseId());
    CommitRange target = ranges.getAnchorRange(snapshot, review, revision);
    if (source.equals(target)) {
      return toLocation(anchor, false);
    }
    ObjectReader reader = snapshot.reader();
    FileVersion file = findVersion(reader, source, anchor.getPath(), anchor.getSide());
    ObjectId targetId = anchor.getSide() == Side.OLD ? target.base() : target.head();
    if (file == null || targetId == null) {
      return toLocation(anchor, true);
    }
    Optional<LinePosition> start =
        diffs.mapLine(
            reader, file.commitId(), targetId, file.path(), Math.max(1, anchor.getStartLine()));
    if (start.isEmpty()) {
      return toLocation(anchor, true);
    }
    String path =
        anchor.getSide() == Side.OLD
            ? findNewPath(reader, target, start.get().path())
            : start.get().path();
    if (anchor.getLine() == 0) {
      return new ThreadLocation(path, anchor.getSide(), 0, 0, false);
    }
    int lastOffset = anchor.getLine() - anchor.getStartLine();
    LinePosition end =
        lastOffset == 0
            ? start.get()
            : diffs
                .mapLine(reader, file.commitId(), targetId, file.path(), anchor.getLine())
                .orElseThrow();
    boolean outdated =
        start.get().changed() || end.changed() || end.line() - start.get().line() != lastOffset;
    if (!outdated && lastOffset > 1) {
      outdated =
          !hashLines(reader, file, anchor.getStartLine(), anchor.getLine())
              .equals(
                  hashLines(
                      reader,
                      new FileVersion(targetId, end.path()),
                      start.get().line(),
                      end.line()));
    }
    return new ThreadLocation(
        path, anchor.getSide(), Math.min(start.get().line(), end.line()), end.line(), outdated);
  }

  private static Optional<HashCode> hashLines(
      ObjectReader reader, FileVersion file, int startLine, int endLine) throws IOException {
    return TreeFiles.readText(reader, file.commitId(), file.path())
        .map(text -> {
          Hasher hasher = Hashing.sha256().newHasher();
          for (int index = startLine - 1; index < Math.min(endLine, text.size()); index++) {
            hasher.putBytes(text.getRawString(index)).putByte((byte) '\n');
          }
          return hasher.hash();
        });
  }

  private Optional<Integer> countLines(
      ObjectReader reader, CommitRange range, String path, Side side) throws IOException {
    FileVersion file = findVersion(reader, range, path, side);
    return file == null
        ? Optional.empty()
        : TreeFiles.readText(reader, file.commitId(), file.path()).map(RawText::size);
  }

  /** An anchor names a renamed file by its new path on both sides, as GitHub does. */
  private @Nullable FileVersion findVersion(
      ObjectReader reader, CommitRange range, String path, Side side) throws IOException {
    if (side != Side.OLD) {
      return new FileVersion(range.head(), path);
    }
    ObjectId base = range.base();
    return base == null
        ? null
        : new FileVersion(
            base,
            diffs
                .diffCommits(reader, range)
                .findFile(path)
                .map(file -> file.change().oldPath())
                .orElse(path));
  }

  private String findNewPath(ObjectReader reader, CommitRange range, String oldPath)
      throws IOException {
    TreeDiff diff = diffs.diffCommits(reader, range);
    return diff.findFile(oldPath)
        .or(() ->
            diff.files().stream()
                .filter(file -> file.change().oldPath().equals(oldPath))
                .findFirst())
        .map(FileDiff::path)
        .orElse(oldPath);
  }

  private static ThreadLocation toLocation(CommentAnchor anchor, boolean outdated) {
    return new ThreadLocation(
        anchor.getPath(), anchor.getSide(), anchor.getStartLine(), anchor.getLine(), outdated);
  }
}
