package dev.legate.server.webhook;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.legate.cluster.ProjectHandle;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RefChange;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.Json;
import dev.legate.server.review.NewCommits;
import dev.legate.storage.pack.ReaderMemory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.treewalk.EmptyTreeIterator;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.eclipse.jgit.treewalk.filter.TreeFilter;

/** The {@code push}, {@code create}, {@code delete} and {@code repository} events. */
final class RefEvents implements WebhookEvent.Source {
  private static final int MAX_COMMIT_COUNT = 20;
  private static final int MAX_PATHS_PER_COMMIT = 300;
  private static final int MAX_PATH_BYTES_PER_COMMIT = 128 << 10;
  private static final int MAX_TEXT_LENGTH = 8000;

  @Override
  public List<WebhookEvent> createEvents(
      GitHubJson json, Project project, ProjectHandle handle, ProjectRecord record) {
    List<WebhookEvent> events = new ArrayList<>();
    for (Change change : record.getChangesList()) {
      if (change.getSite().hasJoinedWithIndex() && change.getSite().getJoinedWithIndex() == 0) {
        events.add(
            new WebhookEvent("repository", "created", payload -> payload.put("action", "created")));
      }
      RefChange ref = change.getRef();
      if (!ref.getImported()
          && (RefNames.isBranch(ref.getName()) || ref.getName().startsWith(RefNames.TAG_PREFIX))) {
        // A replay keeps its key, because the sealed site's hooks may have sent the original.
        long timeMillis =
            ref.getOriginalTimeMillis() == 0 ? record.getTimeMillis() : ref.getOriginalTimeMillis();
        String key = "%s/%d/%d".formatted(ref.getName(), ref.getVersion(), timeMillis);
        if (ref.getOldId().isEmpty() || ref.getNewId().isEmpty()) {
          events.add(describeCreationOrDeletion(project, ref, key));
        }
        events.add(
            new WebhookEvent(
                "push",
                key,
                payload ->
                    putPush(payload, json.getHtmlUrl(project), project, handle, record, ref)));
      }
    }
    return events;
  }

  private static WebhookEvent describeCreationOrDeletion(
      Project project, RefChange ref, String key) {
    return new WebhookEvent(
        ref.getOldId().isEmpty() ? "create" : "delete",
        key,
        payload ->
            payload
                .put("ref", Repository.shortenRefName(ref.getName()))
                .put("ref_type", RefNames.isBranch(ref.getName()) ? "branch" : "tag")
                .put("master_branch", project.getDefaultBranch())
                .put("description", project.getDescription())
                .put("pusher_type", "user"));
  }

  private static void putPush(
      ObjectNode payload,
      String htmlUrl,
      Project project,
      ProjectHandle handle,
      ProjectRecord record,
      RefChange ref)
      throws IOException {
    String before = ref.getOldId().isEmpty() ? ObjectId.zeroId().name() : ref.getOldId();
    String after = ref.getNewId().isEmpty() ? ObjectId.zeroId().name() : ref.getNewId();
    payload
        .put("ref", ref.getName())
        .put("before", before)
        .put("after", after)
        .put("created", ref.getOldId().isEmpty())
        .put("deleted", ref.getNewId().isEmpty())
        .put("forced", false)
        .put("compare", "%s/compare/%s...%s".formatted(htmlUrl, before, after))
        .putNull("base_ref")
        .putNull("head_commit");
    payload.putObject("pusher").put("name", record.getActor().getLogin()).putNull("email");
    payload.putArray("commits");
    if (!ref.getNewId().isEmpty()) {
      // A new branch lists the commits that the default branch lacked.
      String defaultRef = RefNames.BRANCH_PREFIX + project.getDefaultBranch();
      String baseId =
          ref.getOldId().isEmpty() && !ref.getName().equals(defaultRef)
              ? findTipAtRecord(handle.view().refs(), defaultRef, record)
              : ref.getOldId();
      try (ObjectReader reader = handle.objects().newReader();
          RevWalk walk = new RevWalk(reader)) {
        walk.setRetainBody(false);
        ReaderMemory.getWorkingSet(reader).assumeStreaming();
        putCommits(payload, htmlUrl, walk, ref, baseId);
      } catch (MissingObjectException e) {
        // The ref has since been overwritten, and its commits were pruned or left out of a
        // snapshot.
        payload.put("forced", !ref.getOldId().isEmpty()).put("truncated", true);
      }
    }
  }

  /** Returns the ID of a ref when {@code record} was written, or the empty string. */
  static String findTipAtRecord(RefView refs, String name, ProjectRecord record) {
    AtomicReference<String> tipId = new AtomicReference<>(refs.getObjectId(name));
    refs.scanHistoryBackward(
        name,
        entry -> {
          boolean later = isUnknownToWriter(entry, record);
          if (later) {
            tipId.set(entry.getOldId());
          }
          return later;
        });
    return requireNonNull(tipId.get());
  }

  private static boolean isUnknownToWriter(RefHistoryEntry entry, ProjectRecord record) {
    RecordId id = RecordId.of(entry);
    if (id.origin().equals(RecordId.of(record).origin())) {
      return id.sequence() > record.getSequence();
    }
    // A record that was rebuilt from rows of a format before 6 has no dependencies.
    return record.getLogicalTime() == 0
        ? id.timeMillis() > record.getTimeMillis()
        : id.sequence() > record.getDependenciesOrDefault(id.getStream(), 0);
  }

  private static void putCommits(
      ObjectNode payload, String htmlUrl, RevWalk walk, RefChange ref, String baseId)
      throws IOException {
    if (!(walk.peel(walk.parseAny(ObjectId.fromString(ref.getNewId())))
        instanceof RevCommit head)) {
      return;
    }
    payload.set("head_commit", renderCommit(htmlUrl, walk, head));
    if (!RefNames.isBranch(ref.getName())) {
      payload.put("forced", !ref.getOldId().isEmpty());
      return;
    }
    Iterable<RevCommit> pushed = walk;
    if (baseId.isEmpty()) {
      walk.markStart(head);
    } else {
      RevCommit base = walk.parseCommit(ObjectId.fromString(baseId));
      payload.put("forced", !ref.getOldId().isEmpty() && !walk.isMergedInto(base, head));
      pushed = NewCommits.listCommits(walk, head, List.of(base));
    }
    List<RevCommit> commits = ImmutableList.copyOf(Iterables.limit(pushed, MAX_COMMIT_COUNT + 1));
    for (RevCommit commit :
        commits.subList(0, Math.min(commits.size(), MAX_COMMIT_COUNT)).reversed()) {
      payload.withArrayProperty("commits").add(renderCommit(htmlUrl, walk, commit));
    }
    if (commits.size() > MAX_COMMIT_COUNT) {
      payload.put("truncated", true);
    }
  }

  private static ObjectNode renderCommit(String htmlUrl, RevWalk walk, RevCommit commit)
      throws IOException {
    walk.parseBody(commit);
    CommitInfo info = CommitInfo.from(commit);
    commit.disposeBody();
    ObjectNode json =
        Json.object()
            .put("id", commit.name())
            .put("tree_id", info.treeId().name())
            .put("distinct", true)
            .put("message", Ascii.truncate(info.message().stripTrailing(), MAX_TEXT_LENGTH, "..."))
            .put("timestamp", info.committer().time().toString())
            .put("url", htmlUrl + "/commit/" + commit.name());
    if (info.message().stripTrailing().length() > MAX_TEXT_LENGTH) {
      json.put("truncated", true);
    }
    putSignature(json, "author", info.author());
    putSignature(json, "committer", info.committer());
    putPaths(json, walk, commit);
    return json;
  }

  private static void putSignature(ObjectNode commit, String role, CommitInfo.Signature signature) {
    if (Math.max(signature.name().length(), signature.email().length()) > MAX_TEXT_LENGTH) {
      commit.put("truncated", true);
    }
    commit
        .putObject(role)
        .put("name", Ascii.truncate(signature.name(), MAX_TEXT_LENGTH, "..."))
        .put("email", Ascii.truncate(signature.email(), MAX_TEXT_LENGTH, "..."));
  }

  private static void putPaths(ObjectNode json, RevWalk walk, RevCommit commit) throws IOException {
    ArrayNode added = json.putArray("added");
    ArrayNode removed = json.putArray("removed");
    ArrayNode modified = json.putArray("modified");
    try (TreeWalk trees = new TreeWalk(walk.getObjectReader())) {
      if (commit.getParentCount() == 0) {
        trees.addTree(new EmptyTreeIterator());
      } else {
        trees.addTree(walk.parseCommit(commit.getParent(0)).getTree());
      }
      trees.addTree(commit.getTree());

      trees.setFilter(TreeFilter.ANY_DIFF);
      int pathBytes = 0;
      while (trees.next()) {
        // Directories count too, because a small commit can expand to billions of empty ones.
        pathBytes += trees.getPathLength();
        if (added.size() + removed.size() + modified.size() == MAX_PATHS_PER_COMMIT
            || pathBytes > MAX_PATH_BYTES_PER_COMMIT) {
          json.put("truncated", true);
          break;
        }
        if (trees.isSubtree()) {
          trees.enterSubtree();
        } else {
          ArrayNode paths =
              trees.getRawMode(0) == 0 ? added : trees.getRawMode(1) == 0 ? removed : modified;
          paths.add(trees.getPathString());
        }
      }
    }
  }
}
