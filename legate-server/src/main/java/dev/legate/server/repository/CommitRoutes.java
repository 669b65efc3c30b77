package dev.legate.server.repository;

import static dev.legate.server.repository.RepositoryRequest.PATH;
import static dev.legate.server.repository.RepositoryRequest.READ;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.browse.CommitPage;
import dev.legate.server.browse.Comparison;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.diff.DiffService;
import dev.legate.server.diff.FileDiff;
import dev.legate.server.diff.TreeDiff;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.PageRequest;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RefLabels;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.io.IOException;
import java.util.List;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/** REST routes for history, single commits and comparisons. */
final class CommitRoutes {
  /** GitHub's limit. The diff media type has all files. */
  private static final int MAX_FILE_COUNT = 300;

  private final DiffService diffs;

  CommitRoutes(DiffService diffs) {
    this.diffs = diffs;
  }

  void register(Routes routes, RepositoryRequest.Opener opener) {
    routes.get(PATH + "/commits", READ, opener.wrap(CommitRoutes::listCommits));
    routes.get(PATH + "/commits/<ref>", READ, opener.wrap(this::getCommit));
    routes.get(PATH + "/git/commits/{sha}", READ, opener.wrap(CommitRoutes::getGitCommit));
    routes.get(PATH + "/compare/<range>", READ, opener.wrap(this::compareCommits));
  }

  private static void listCommits(RepositoryRequest request) throws IOException {
    RequestContext context = request.context();
    Parameters.rejectParameters(context, "author", "committer", "since", "until");
    CommitInfo start = request.resolveCommit(context.queryParam("sha").orElse(Constants.HEAD));
    PageRequest page = context.page();
    CommitPage history =
        request
            .browser()
            .listHistory(
                request.repository(),
                start.id(),
                context.queryParam("path").orElse(""),
                page.offset(),
                page.size());
    context.respondSlice(
        history.commits().stream().map(request.createCommitJson()::renderCommit).toList(),
        history.hasMore());
  }

  private void getCommit(RepositoryRequest request) throws IOException {
    CommitInfo commit = request.resolveCommit(request.context().pathParam("ref"));
    if (request.acceptsMediaType("sha")) {
      request.context().http().contentType("text/plain").result(commit.id().name());
    } else if (request.acceptsMediaType("patch")) {
      respondWithMailbox(
          request, List.of(commit.id()), new CommitRange(commit.firstParentId(), commit.id()));
    } else {
      respondWithDiff(
          request,
          request.createCommitJson().renderCommit(commit),
          new CommitRange(commit.firstParentId(), commit.id()));
    }
  }

  private static void getGitCommit(RepositoryRequest request) throws IOException {
    CommitInfo commit = request.resolveCommit(request.context().pathParam("sha"));
    request.context().respond(request.createCommitJson().renderGitCommit(commit));
  }

  private void compareCommits(RepositoryRequest request) throws IOException {
    String range = request.context().pathParam("range");
    List<String> revisions =
        Splitter.on("...")
            .splitToStream(range)
            .map(side -> RefLabels.requireOwnRef(request.context(), side))
            .toList();
    if (revisions.size() != 2) {
      throw HttpError.notFound("The range must have the form BASE...HEAD: " + range);
    }
    CommitInfo base = request.resolveCommit(revisions.get(0));
    CommitInfo head = request.resolveCommit(revisions.get(1));
    Comparison comparison = readComparison(request, base.id(), head.id());
    ObjectId mergeBase = comparison.mergeBase();
    if (mergeBase == null) {
      throw HttpError.notFound("No common ancestor in " + range);
    }
    if (request.acceptsMediaType("patch")) {
      List<CommitInfo> allCommits =
          request
              .browser()
              .compareCommits(request.repository(), base.id(), head.id(), ahead -> ahead)
              .commits();
      respondWithMailbox(
          request,
          allCommits.stream().map(CommitInfo::id).toList(),
          new CommitRange(comparison.mergeBase(), head.id()));
      return;
    }
    String path = "/compare/" + CommitJson.escapePath(range);
    ObjectNode json =
        Json.object()
            .put("url", request.getApiUrl() + path)
            .put("diff_url", request.getApiUrl() + path)
            .put("patch_url", request.getApiUrl() + path)
            .put("html_url", request.getHtmlUrl() + path)
            .put(
                "permalink_url",
                "%s/compare/%s...%s"
                    .formatted(request.getHtmlUrl(), base.id().name(), head.id().name()))
            .put("status", comparison.describeStatus())
            .put("ahead_by", comparison.aheadCount())
            .put("behind_by", comparison.behindCount())
            .put("total_commits", comparison.aheadCount());
    CommitJson commits = request.createCommitJson();
    json.set("base_commit", commits.renderCommit(base));
    json.set("merge_base_commit", commits.renderCommit(request.resolveCommit(mergeBase.name())));
    json.putArray("commits")
        .addAll(comparison.commits().stream().map(commits::renderCommit).toList());
    respondWithDiff(request, json, new CommitRange(mergeBase, head.id()));
  }

  /** As on GitHub, the commits are paged only on request. */
  private static Comparison readComparison(RepositoryRequest request, ObjectId base, ObjectId head)
      throws IOException {
    RequestContext context = request.context();
    if (!request.isPaged()) {
      return request.browser().compareCommits(request.repository(), base, head);
    }
    PageRequest page = context.page();
    Comparison comparison =
        request
            .browser()
            .compareCommits(
                request.repository(),
                base,
                head,
                ahead -> ahead.stream().skip(page.offset()).limit(page.size()).toList());
    context.setPageLinks(comparison.aheadCount());
    return comparison;
  }

  private static void respondWithMailbox(
      RepositoryRequest request, List<ObjectId> commitIds, CommitRange range) throws IOException {
    try (ObjectReader reader = request.repository().newObjectReader()) {
      PatchResponses.respondWithMailbox(request.context(), reader, commitIds, range);
    }
  }

  private void respondWithDiff(RepositoryRequest request, ObjectNode json, CommitRange range)
      throws IOException {
    try (ObjectReader reader = request.repository().newObjectReader()) {
      if (request.acceptsMediaType("diff")) {
        PatchResponses.respondWithDiff(request.context(), reader, range);
        return;
      }
      TreeDiff diff = diffs.diffCommits(reader, range);
      json.putObject("stats")
          .put("additions", diff.additions())
          .put("deletions", diff.deletions())
          .put("total", diff.additions() + diff.deletions());
      if (diff.hasUncountedLines() || diff.files().size() > MAX_FILE_COUNT) {
        json.put("truncated", true);
      }
      CommitJson commits = request.createCommitJson();
      ArrayNode files = json.putArray("files");
      for (FileDiff file : Iterables.limit(diff.files(), MAX_FILE_COUNT)) {
        files.add(commits.renderFile(diffs, reader, range.head(), file));
      }
      request.context().respond(json);
    }
  }
}
