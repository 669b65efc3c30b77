package dev.legate.server.web.review;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.LocalWrite;
import dev.legate.core.proto.Revision;
import dev.legate.federation.Federation;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.diff.FileChange;
import dev.legate.server.diff.FileDiff;
import dev.legate.server.diff.TreeDiff;
import dev.legate.server.review.TreeFiles;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.eclipse.jgit.diff.DiffEntry.ChangeType;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.treewalk.TreeWalk;

/**
 * The files that each user has marked as viewed, stored at the local site only. A mark records the
 * change that the user saw, and holds while the diff from that change does not have the file.
 */
public final class ViewedFiles {
  private final Federation federation;
  private final ReviewDiffs diffs;

  public ViewedFiles(Federation federation, ReviewDiffs diffs) {
    this.federation = federation;
    this.diffs = diffs;
  }

  Set<String> listViewedPaths(ReviewContext context, int revision) throws IOException {
    return listMarks(context, revision).keySet();
  }

  /** Maps each viewed path to the paths of its marks, which differ after the target's rename. */
  private SetMultimap<String, String> listMarks(ReviewContext context, int revision)
      throws IOException {
    String prefix = formatKeyPrefix(context);
    SetMultimap<CommitRange, String> pathsByRange = HashMultimap.create();
    for (Map.Entry<String, ByteString> mark :
        context.snapshot().project().local().list(prefix).entrySet()) {
      String path = mark.getKey().substring(prefix.length());
      findViewedRange(context, path, mark.getValue().toStringUtf8())
          .ifPresent(range -> pathsByRange.put(range, path));
    }
    CommitRange shownRange = diffs.getRange(context, revision);
    SetMultimap<String, String> marks = HashMultimap.create();
    for (CommitRange range : pathsByRange.keySet()) {
      TreeDiff since = diffs.diffs().diffRevisions(context.snapshot().reader(), range, shownRange);
      if (!since.truncated()) {
        Set<String> changedPaths =
            since.files().stream().map(FileDiff::path).collect(Collectors.toSet());
        Set<String> unchangedPaths = Sets.difference(pathsByRange.get(range), changedPaths);
        unchangedPaths.forEach(path -> marks.put(path, path));
        for (FileChange rename : listRenames(context, range, shownRange, unchangedPaths)) {
          if (!changedPaths.contains(rename.newPath())) {
            marks.put(rename.newPath(), rename.oldPath());
          }
        }
      }
    }
    return marks;
  }

  /** Returns the target's renames of those {@code paths} that {@code shown} lacks. */
  private List<FileChange> listRenames(
      ReviewContext context, CommitRange viewed, CommitRange shown, Set<String> paths)
      throws IOException {
    ObjectReader reader = context.snapshot().reader();
    ObjectId newBase = shown.base();
    if (newBase == null || Objects.equals(newBase, viewed.base())) {
      return List.of();
    }
    Set<String> missingPaths = new HashSet<>(paths);
    diffs
        .diffs()
        .diffCommits(reader, shown)
        .files()
        .forEach(file -> missingPaths.remove(file.path()));
    // The diff of the bases can be large.
    return missingPaths.isEmpty()
        ? List.of()
        : diffs
            .diffs()
            .diffCommits(reader, new CommitRange(viewed.base(), newBase))
            .files()
            .stream()
            .map(FileDiff::change)
            .filter(change ->
                change.type() == ChangeType.RENAME && missingPaths.contains(change.oldPath()))
            .toList();
  }

  void setViewed(ReviewContext context, int revision, String path, boolean viewed)
      throws IOException {
    LocalMutation.Builder mutation =
        LocalMutation.newBuilder().setKey(formatKeyPrefix(context) + path);
    LocalWrite.Builder write = LocalWrite.newBuilder();
    if (viewed) {
      String baseId =
          diffs
              .ranges()
              .getBaseId(
                  context.snapshot(),
                  context.review(),
                  context.reviews().getRevision(context.review(), revision));
      mutation.setValue(ByteString.copyFromUtf8(revision + ":" + baseId));
    } else {
      listMarks(context, revision).get(path).stream()
          .filter(formerPath -> !formerPath.equals(path))
          .forEach(formerPath ->
              write.addMutationsBuilder().setKey(formatKeyPrefix(context) + formerPath));
    }
    RefusedException.requireAccepted(
        federation.execute(
            context.access().newCommand("").setLocalWrite(write.addMutations(mutation)).build()));
  }

  /** A mark is "REVISION:BASE_ID", or "MODE BLOB_ID" if format version 3 stored it. */
  private Optional<CommitRange> findViewedRange(ReviewContext context, String path, String mark)
      throws IOException {
    List<String> parts = Splitter.on(':').splitToList(mark);
    if (parts.size() == 2) {
      Revision revision =
          context.reviews().getRevision(context.review(), Integer.parseInt(parts.getFirst()));
      return Optional.of(
          diffs
              .ranges()
              .getAnchorRange(context.snapshot(), context.review(), revision, parts.getLast()));
    }
    for (Revision revision : context.reviews().listRevisions(context.number())) {
      try (TreeWalk entry =
          TreeFiles.findEntry(
              context.snapshot().reader(), ObjectId.fromString(revision.getHeadId()), path)) {
        if (mark.endsWith(ObjectId.toString(entry == null ? null : entry.getObjectId(0)))) {
          return Optional.of(diffs.getRange(context, revision.getNumber()));
        }
      }
    }
    return Optional.empty();
  }

  private static String formatKeyPrefix(ReviewContext context) {
    return "viewed/" + context.access().principal().id() + "/" + context.number() + "/";
  }
}
