package dev.legate.server.repository;

import static dev.legate.server.catalog.GitHubJson.createObject;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.net.PercentEscaper;
import dev.legate.core.proto.Project;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.diff.DiffService;
import dev.legate.server.diff.FileChange;
import dev.legate.server.diff.FileDiff;
import dev.legate.storage.pack.ReaderMemory;
import java.io.IOException;
import java.util.List;
import org.eclipse.jgit.diff.DiffEntry.ChangeType;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/** Renders one project's commits and changed files in GitHub's format. */
public final class CommitJson {
  private static final PercentEscaper PATH_ESCAPER = new PercentEscaper("/-._~", false);
  private static final int MAX_PATCH_LINES = 3000;
  private static final int MAX_PATCH_LENGTH = 1 << 20;

  private final String apiUrl;
  private final String htmlUrl;

  public CommitJson(GitHubJson json, Project project) {
    this.apiUrl = json.getApiUrl(project);
    this.htmlUrl = json.getHtmlUrl(project);
  }

  /** Escapes a file path or a ref name for use in a URL. */
  public static String escapePath(String path) {
    return PATH_ESCAPER.escape(path);
  }

  /** Renders an item of a commit list. Addresses in commits are unverified and name no account. */
  public ObjectNode renderCommit(CommitInfo commit) {
    String sha = commit.id().name();
    ObjectNode json =
        renderLink("/commits/", commit.id())
            .put("node_id", GitHubJson.formatNodeId("Commit", sha))
            .put("comments_url", apiUrl + "/commits/" + sha + "/comments")
            .putNull("author")
            .putNull("committer");
    json.set("commit", renderGitCommit(commit).put("comment_count", 0));
    json.putPOJO("parents", renderParents("/commits/", commit));
    return json;
  }

  /** Renders a "diff entry". As on GitHub, a binary or very large change has no patch. */
  public ObjectNode renderFile(DiffService diffs, ObjectReader reader, ObjectId head, FileDiff file)
      throws IOException {
    FileChange change = file.change();
    String path = escapePath(file.path());
    int changeCount = file.additions() + file.deletions();
    ObjectNode json =
        createObject()
            .put(
                "sha",
                (change.type() == ChangeType.DELETE ? change.oldId() : change.newId()).name())
            .put("filename", file.path())
            .put("status", formatStatus(change.type()))
            .put("additions", file.additions())
            .put("deletions", file.deletions())
            .put("changes", changeCount)
            .put("blob_url", htmlUrl + "/blob/" + head.name() + "/" + path)
            .put("raw_url", htmlUrl + "/raw/" + head.name() + "/" + path)
            .put("contents_url", apiUrl + "/contents/" + path + "?ref=" + head.name());
    if (!change.oldPath().equals(change.newPath())) {
      json.put("previous_filename", change.oldPath());
    }
    if (changeCount > 0 && changeCount <= MAX_PATCH_LINES) {
      String patch = diffs.readText(reader, file).formatPatch();
      if (patch.length() <= MAX_PATCH_LENGTH) {
        ReaderMemory.getWorkingSet(reader).reserveResult(2L * patch.length());
        json.put("patch", patch);
      }
    }
    return json;
  }

  ObjectNode renderGitCommit(CommitInfo commit) {
    ObjectNode json =
        renderLink("/git/commits/", commit.id())
            .put("node_id", GitHubJson.formatNodeId("Commit", commit.id().name()))
            .put("message", commit.message().stripTrailing());
    json.set("author", renderSignature(commit.author()));
    json.set("committer", renderSignature(commit.committer()));
    json.putObject("tree")
        .put("sha", commit.treeId().name())
        .put("url", apiUrl + "/git/trees/" + commit.treeId().name());
    json.putObject("verification")
        .put("verified", false)
        .put("reason", "gpgverify_unavailable")
        .putNull("signature")
        .putNull("payload")
        .putNull("verified_at");
    json.putPOJO("parents", renderParents("/git/commits/", commit));
    return json;
  }

  static ObjectNode renderSignature(CommitInfo.Signature signature) {
    return createObject()
        .put("name", signature.name())
        .put("email", signature.email())
        .put("date", signature.time().toString());
  }

  private static String formatStatus(ChangeType type) {
    return switch (type) {
      case ADD -> "added";
      case MODIFY -> "modified";
      case DELETE -> "removed";
      case RENAME -> "renamed";
      case COPY -> "copied";
    };
  }

  /** Returns a view, because a commit can have 170,000 parents. */
  private List<ObjectNode> renderParents(String collection, CommitInfo commit) {
    return Lists.transform(commit.parentIds(), id -> renderLink(collection, id));
  }

  private ObjectNode renderLink(String collection, ObjectId id) {
    return createObject()
        .put("sha", id.name())
        .put("url", apiUrl + collection + id.name())
        .put("html_url", htmlUrl + "/commit/" + id.name());
  }
}
