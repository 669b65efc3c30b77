package dev.legate.server.repository;

import static dev.legate.server.catalog.GitHubJson.formatNodeId;
import static dev.legate.server.repository.RepositoryRequest.PATH;
import static dev.legate.server.repository.RepositoryRequest.READ;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.browse.TreeEntry;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.treewalk.TreeWalk;

/** REST routes that read files, directories, trees and blobs. */
final class ContentRoutes {
  /** A larger blob is available only in the raw media type, which is streamed. */
  private static final int MAX_ENCODED_BYTES = 10 << 20;

  private static final int MAX_TREE_ENTRIES = 100_000;

  private ContentRoutes() {}

  static void register(Routes routes, RepositoryRequest.Opener opener) {
    routes.get(PATH + "/contents", READ, opener.wrap(request -> getContent(request, "")));
    routes.get(
        PATH + "/contents/<path>",
        READ,
        opener.wrap(request -> getContent(request, request.context().pathParam("path"))));
    routes.get(
        PATH + "/readme",
        READ,
        opener.wrap(request -> getReadme(request, List.of(".github", "", "docs"))));
    routes.get(
        PATH + "/readme/<path>",
        READ,
        opener.wrap(request -> getReadme(request, List.of(request.context().pathParam("path")))));
    routes.get(PATH + "/git/blobs/{sha}", READ, opener.wrap(ContentRoutes::getBlob));
    routes.get(PATH + "/git/trees/<ref>", READ, opener.wrap(ContentRoutes::getTree));
  }

  /** Renders an entry without its content. Links name the commit, so they cannot go stale. */
  static ObjectNode renderEntry(
      RepositoryRequest request, ObjectId commitId, TreeEntry entry, long size) {
    String path = CommitJson.escapePath(entry.path());
    String objectType = entry.isBlob() ? "blob" : "tree";
    String url = "%s/contents/%s?ref=%s".formatted(request.getApiUrl(), path, commitId.name());
    String gitUrl = "%s/git/%ss/%s".formatted(request.getApiUrl(), objectType, entry.id().name());
    String htmlUrl = String.join("/", request.getHtmlUrl(), objectType, commitId.name(), path);
    return Json.object()
        .put(
            "type",
            entry.kind() == TreeEntry.Kind.DIRECTORY
                ? "dir"
                : Ascii.toLowerCase(entry.kind().name()))
        .put("name", entry.name())
        .put("path", entry.path())
        .put("sha", entry.id().name())
        .put("size", size)
        .put("url", url)
        .put("git_url", gitUrl)
        .put("html_url", htmlUrl)
        .put("download_url", entry.isBlob() ? gitUrl + "?raw=true" : null)
        .set("_links", Json.object().put("self", url).put("git", gitUrl).put("html", htmlUrl));
  }

  private static CommitInfo resolveRequestedCommit(RepositoryRequest request) throws IOException {
    return request.resolveCommit(request.context().queryParam("ref").orElse(Constants.HEAD));
  }

  private static void getReadme(RepositoryRequest request, List<String> directories)
      throws IOException {
    CommitInfo commit = resolveRequestedCommit(request);
    for (String path : directories) {
      Optional<TreeEntry> directory =
          request.browser().findEntry(request.repository(), commit, path);
      if (directory.isPresent() && directory.get().kind() == TreeEntry.Kind.DIRECTORY) {
        for (TreeEntry child :
            request.browser().listDirectory(request.repository(), directory.get())) {
          if (child.kind() == TreeEntry.Kind.FILE && child.name().matches("(?i)readme(\\.\\w+)?")) {
            getContent(request, child.path());
            return;
          }
        }
      }
    }
    throw HttpError.notFound("No README found");
  }

  private static void getContent(RepositoryRequest request, String path) throws IOException {
    CommitInfo commit = resolveRequestedCommit(request);
    TreeEntry entry =
        request
            .browser()
            .findEntry(request.repository(), commit, CharMatcher.is('/').trimFrom(path))
            .orElseThrow(() -> HttpError.notFound("No file or directory named " + path));
    try (ObjectReader reader = request.repository().newObjectReader()) {
      ObjectNode json = renderEntry(request, commit.id(), entry, getSize(reader, entry));
      switch (entry.kind()) {
        case DIRECTORY ->
            request
                .context()
                .respondIncrementally(output -> {
                  output.writeStartArray();
                  for (TreeEntry child :
                      request.browser().listDirectory(request.repository(), entry)) {
                    output.writeTree(
                        renderEntry(request, commit.id(), child, getSize(reader, child)));
                  }
                  output.writeEndArray();
                });
        case FILE -> respondWithBlob(request, json, reader.open(entry.id()));
        case SYMLINK ->
            request
                .context()
                .respond(
                    json.put(
                        "target",
                        new String(
                            reader.open(entry.id()).getCachedBytes(MAX_ENCODED_BYTES), UTF_8)));
        case SUBMODULE -> request.context().respond(json);
      }
    }
  }

  private static void getBlob(RepositoryRequest request) throws IOException {
    String sha = request.context().pathParam("sha");
    if (!request.findObjectType(sha).equals(Optional.of(Constants.OBJ_BLOB))) {
      throw HttpError.notFound("No blob found for " + sha);
    }
    try (ObjectReader reader = request.repository().newObjectReader()) {
      ObjectNode json =
          Json.object()
              .put("sha", sha)
              .put("node_id", formatNodeId("Blob", sha))
              .put("url", request.getApiUrl() + "/git/blobs/" + sha);
      respondWithBlob(request, json, reader.open(ObjectId.fromString(sha)));
    }
  }

  private static void getTree(RepositoryRequest request) throws IOException {
    String ref = request.context().pathParam("ref");
    ObjectId treeId =
        request.findObjectType(ref).equals(Optional.of(Constants.OBJ_TREE))
            ? ObjectId.fromString(ref)
            : request.resolveCommit(ref).treeId();
    request.context().respondIncrementally(output -> writeTree(request, treeId, output));
  }

  private static void writeTree(RepositoryRequest request, ObjectId treeId, JsonGenerator output)
      throws IOException {
    boolean recursive = request.context().queryParam("recursive").isPresent();
    String gitUrl = request.getApiUrl() + "/git/";
    output.writeStartObject();
    output.writeStringField("sha", treeId.name());
    output.writeStringField("url", gitUrl + "trees/" + treeId.name());
    output.writeArrayFieldStart("tree");
    try (TreeWalk walk = new TreeWalk(request.repository())) {
      walk.addTree(treeId);
      int entryCount = 0;
      for (; entryCount < MAX_TREE_ENTRIES && walk.next(); entryCount++) {
        String type = Constants.typeString(walk.getFileMode().getObjectType());
        ObjectId id = walk.getObjectId(0);
        ObjectNode entry =
            Json.object()
                .put("path", walk.getPathString())
                .put("mode", "%06o".formatted(walk.getRawMode(0)))
                .put("type", type)
                .put("sha", id.name())
                .put("url", gitUrl + type + "s/" + id.name());
        if (type.equals(Constants.TYPE_BLOB)) {
          entry.put("size", walk.getObjectReader().getObjectSize(id, Constants.OBJ_BLOB));
        } else if (recursive && walk.isSubtree()) {
          walk.enterSubtree();
        }
        output.writeTree(entry);
      }
      output.writeEndArray();
      output.writeBooleanField("truncated", entryCount == MAX_TREE_ENTRIES && walk.next());
      output.writeEndObject();
    }
  }

  private static void respondWithBlob(RepositoryRequest request, ObjectNode json, ObjectLoader blob)
      throws IOException {
    RequestContext context = request.context();
    if (request.acceptsMediaType("raw") || context.queryParam("raw").isPresent()) {
      context.http().contentType("application/vnd.github.raw; charset=utf-8");
      blob.copyTo(context.openResponse());
    } else if (blob.getSize() > MAX_ENCODED_BYTES) {
      throw new HttpError(
          403,
          "too_large",
          "A file above %d bytes needs the media type application/vnd.github.raw"
              .formatted(MAX_ENCODED_BYTES));
    } else {
      streamBase64(context, json.put("size", blob.getSize()).put("encoding", "base64"), blob);
    }
  }

  /** Responds with the fields of {@code json}, followed by the content of {@code blob}. */
  private static void streamBase64(RequestContext context, ObjectNode json, ObjectLoader blob)
      throws IOException {
    try (InputStream content = blob.openStream()) {
      context.streamJson(output -> {
        output.writeStartObject();
        for (Map.Entry<String, JsonNode> field : json.properties()) {
          output.writeFieldName(field.getKey());
          output.writeRawValue(field.getValue().toString());
        }
        output.writeFieldName("content");
        output.writeBinary(content, (int) blob.getSize());
        output.writeEndObject();
      });
    }
  }

  private static long getSize(ObjectReader reader, TreeEntry entry) throws IOException {
    return entry.isBlob() ? reader.getObjectSize(entry.id(), Constants.OBJ_BLOB) : 0;
  }
}
