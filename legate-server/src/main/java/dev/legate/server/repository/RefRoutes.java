package dev.legate.server.repository;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.legate.server.catalog.GitHubJson.formatNodeId;
import static dev.legate.server.repository.RepositoryRequest.PATH;
import static dev.legate.server.repository.RepositoryRequest.READ;
import static dev.legate.server.repository.RepositoryRequest.WRITE;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.Routes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevTag;
import org.eclipse.jgit.revwalk.RevWalk;
import org.eclipse.jgit.util.RawParseUtils;
import org.jspecify.annotations.Nullable;

/** REST routes that read and write refs and tags. */
final class RefRoutes {
  private final RefWriter writer;

  private record RefBody(@Nullable String ref, @Nullable String sha, boolean force) {}

  RefRoutes(RefWriter writer) {
    this.writer = writer;
  }

  void register(Routes routes, RepositoryRequest.Opener opener) {
    routes.get(PATH + "/git/ref/<ref>", READ, opener.wrap(RefRoutes::getRef));
    routes.get(PATH + "/git/refs", READ, opener.wrap(request -> listRefs(request, "refs/")));
    routes.get(PATH + "/git/refs/<ref>", READ, opener.wrap(RefRoutes::getRefOrList));
    routes.get(
        PATH + "/git/matching-refs/<ref>",
        READ,
        opener.wrap(request -> listRefs(request, getName(request))));
    routes.post(PATH + "/git/refs", WRITE, opener.wrap(this::createRef));
    routes.patch(PATH + "/git/refs/<ref>", WRITE, opener.wrap(this::updateRef));
    routes.delete(PATH + "/git/refs/<ref>", WRITE, opener.wrap(this::deleteRef));
    routes.get(PATH + "/git/tags/{sha}", READ, opener.wrap(RefRoutes::getTagObject));
    routes.get(PATH + "/tags", READ, opener.wrap(RefRoutes::listTags));
  }

  private static void getRef(RepositoryRequest request) {
    RefState ref = requireRef(request);
    request.context().respond(renderRef(request, ref.getName(), ref.getObjectId()));
  }

  /** The older route, which Jenkins uses, lists the refs below a name that is not itself a ref. */
  private static void getRefOrList(RepositoryRequest request) throws IOException {
    String name = getName(request);
    RefView refs = request.refs();
    if (refs.find(name).isPresent() || refs.stream(name + "/").findAny().isEmpty()) {
      getRef(request);
    } else {
      listRefs(request, name + "/");
    }
  }

  /** As on GitHub, refs are paged only on request. */
  private static void listRefs(RepositoryRequest request, String prefix) throws IOException {
    Stream<RefState> refs = request.refs().stream(prefix);
    Function<RefState, ObjectNode> toJson =
        ref -> renderRef(request, ref.getName(), ref.getObjectId());
    if (request.isPaged()) {
      request.context().respondCountedPage(refs, toJson);
      return;
    }
    request
        .context()
        .streamJson(output -> {
          output.writeStartArray();
          for (Iterator<RefState> remaining = refs.iterator(); remaining.hasNext(); ) {
            output.writeTree(toJson.apply(remaining.next()));
          }
          output.writeEndArray();
        });
  }

  private void createRef(RepositoryRequest request) throws IOException {
    RefBody body = request.context().readBody(RefBody.class);
    String name = nullToEmpty(body.ref());
    ObjectId id = requireTarget(request, name, body);
    writer.updateRef(
        request,
        RefUpdate.newBuilder().setName(name).setNewId(id.name()),
        request.project().objects().referTo(List.of(id)));
    request.context().respond(201, renderRef(request, name, id.name()));
  }

  private void updateRef(RepositoryRequest request) throws IOException {
    RefBody body = request.context().readBody(RefBody.class);
    ObjectId id = requireTarget(request, getName(request), body);
    RefState ref = requireRef(request);
    // An equal ID needs the owner too, because this copy of the ref may be outdated.
    if (RefWriter.findEarlierChange(request).isEmpty()) {
      boolean fastForward =
          ref.getObjectId().equals(id.name())
              || isAncestor(request, ObjectId.fromString(ref.getObjectId()), id);
      if (!fastForward && !body.force()) {
        throw HttpError.invalid("Update is not a fast forward");
      }
      writer.updateRef(
          request,
          RefUpdate.newBuilder()
              .setName(ref.getName())
              .setOldId(ref.getObjectId())
              .setNewId(id.name())
              .setFastForward(fastForward),
          request.project().objects().referTo(List.of(id)));
    }
    request.context().respond(renderRef(request, ref.getName(), id.name()));
  }

  private void deleteRef(RepositoryRequest request) {
    if (RefWriter.findEarlierChange(request).isEmpty()) {
      RefState ref = requireRef(request);
      writer.updateRef(
          request,
          RefUpdate.newBuilder().setName(ref.getName()).setOldId(ref.getObjectId()),
          ObjectPayload.getDefaultInstance());
    }
    request.context().respondNoContent();
  }

  private static void getTagObject(RepositoryRequest request) throws IOException {
    String sha = request.context().pathParam("sha");
    if (!request.findObjectType(sha).equals(Optional.of(Constants.OBJ_TAG))) {
      throw HttpError.notFound("No tag object found for " + sha);
    }
    try (RevWalk walk = new RevWalk(request.repository())) {
      RevTag tag = walk.parseTag(ObjectId.fromString(sha));
      byte[] raw = tag.getRawBuffer();
      ObjectNode json =
          Json.object()
              .put("sha", tag.name())
              .put("node_id", formatNodeId("Tag", tag.name()))
              .put("url", request.getApiUrl() + "/git/tags/" + tag.name())
              .put("tag", tag.getTagName())
              .put("message", tag.getFullMessage());
      json.set(
          "tagger",
          CommitJson.renderSignature(
              CommitInfo.Signature.parse(raw, RawParseUtils.tagger(raw, 0))));
      request.context().respond(json.set("object", renderObject(request, tag.getObject().name())));
    }
  }

  private static void listTags(RepositoryRequest request) {
    request
        .context()
        .respondCountedPage(
            request.refs().stream(RefNames.TAG_PREFIX), ref -> renderTag(request, ref));
  }

  private static ObjectNode renderTag(RepositoryRequest request, RefState ref) {
    // Only an ID is returned, and a tag on a purged commit must not fail the list.
    try (ObjectReader reader = request.project().objects().newUnrestrictedReader();
        RevWalk walk = new RevWalk(reader)) {
      String sha = walk.peel(walk.parseAny(ObjectId.fromString(ref.getObjectId()))).name();
      String path = CommitJson.escapePath(ref.getName());
      return Json.object()
          .put("name", Repository.shortenRefName(ref.getName()))
          .put("node_id", formatNodeId("Ref", ref.getName()))
          .put("tarball_url", request.getApiUrl() + "/tarball/" + path)
          .put("zipball_url", request.getApiUrl() + "/zipball/" + path)
          .set(
              "commit",
              Json.object().put("sha", sha).put("url", request.getApiUrl() + "/commits/" + sha));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ObjectNode renderRef(RepositoryRequest request, String name, String sha) {
    return Json.object()
        .put("ref", name)
        .put("node_id", formatNodeId("Ref", name))
        .put("url", request.getApiUrl() + "/git/" + CommitJson.escapePath(name))
        .set("object", renderObject(request, sha));
  }

  private static ObjectNode renderObject(RepositoryRequest request, String sha) {
    String type;
    // A ref to a purged object must not fail the list of refs.
    try (ObjectReader reader = request.project().objects().newUnrestrictedReader()) {
      type = Constants.typeString(reader.open(ObjectId.fromString(sha)).getType());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return Json.object()
        .put("type", type)
        .put("sha", sha)
        .put("url", "%s/git/%ss/%s".formatted(request.getApiUrl(), type, sha));
  }

  private static boolean isAncestor(RepositoryRequest request, ObjectId oldId, ObjectId newId)
      throws IOException {
    try (RevWalk walk = new RevWalk(request.repository())) {
      return walk.parseAny(oldId) instanceof RevCommit oldCommit
          && walk.parseAny(newId) instanceof RevCommit newCommit
          && walk.isMergedInto(oldCommit, newCommit);
    }
  }

  private static ObjectId requireTarget(RepositoryRequest request, String name, RefBody body) {
    String sha = nullToEmpty(body.sha());
    int type =
        request
            .findObjectType(sha)
            .orElseThrow(() -> HttpError.invalid("sha names no object of the repository: " + sha));
    if (RefNames.isBranch(name) && type != Constants.OBJ_COMMIT) {
      throw HttpError.invalid("sha of a branch must name a commit: " + sha);
    }
    return ObjectId.fromString(sha);
  }

  private static RefState requireRef(RepositoryRequest request) {
    String name = getName(request);
    return request
        .refs()
        .find(name)
        .orElseThrow(() -> HttpError.notFound("Reference does not exist: " + name));
  }

  private static String getName(RepositoryRequest request) {
    return "refs/" + request.context().pathParam("ref");
  }
}
