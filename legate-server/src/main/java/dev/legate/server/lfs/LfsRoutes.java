package dev.legate.server.lfs;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The HTTP endpoints that {@code git-lfs} derives from a remote's URL. */
final class LfsRoutes {
  static final String ENDPOINT = "/{owner}/{repo}.git/info/lfs";
  private static final String MEDIA_TYPE = "application/vnd.git-lfs+json";
  private static final int MAX_BATCH_SIZE = 1000;

  record Pointer(String oid, long size) {}

  record BatchRequest(
      @Nullable String operation,
      @Nullable List<Pointer> objects,
      @Nullable List<String> transfers,
      @Nullable String hashAlgo) {}

  private final LfsService service;

  LfsRoutes(LfsService service) {
    this.service = service;
  }

  static String formatEndpoint(String baseUrl, ProjectAccess access) {
    return baseUrl + "/" + access.fullName() + ".git/info/lfs";
  }

  void register(Routes routes) {
    routes.post(
        ENDPOINT + "/objects/batch", AccessRule.project(Permission.READ), this::answerBatch);
    routes.get(
        ENDPOINT + "/objects/{oid}",
        AccessRule.project(Permission.READ),
        request -> service.sendObject(request, request.pathParam("oid")));
    routes.put(
        ENDPOINT + "/objects/{oid}/{size}", AccessRule.project(Permission.WRITE), this::upload);
  }

  private void answerBatch(RequestContext request) {
    BatchRequest batch = request.readBody(BatchRequest.class);
    List<Pointer> pointers = validate(batch);
    boolean upload = "upload".equals(batch.operation());
    if (upload) {
      request.access().require(Permission.WRITE);
    }
    Map<String, Long> sizesByOid =
        service.findSizes(request.access(), pointers.stream().map(Pointer::oid).toList());
    ObjectNode response = Json.object().put("transfer", "basic").put("hash_algo", "sha256");
    ArrayNode objects = response.putArray("objects");
    for (Pointer pointer : pointers) {
      ObjectNode object = objects.addObject().put("oid", pointer.oid()).put("size", pointer.size());
      Long storedSize = sizesByOid.get(pointer.oid());
      if (storedSize != null && storedSize != pointer.size()) {
        addError(
            object,
            422,
            "size=%d differs from the stored object's %d".formatted(pointer.size(), storedSize));
      } else if (upload
          && (storedSize == null
              || !service.hasFile(request.access(), pointer.oid(), storedSize))) {
        service
            .findUploadError(pointer.oid(), pointer.size())
            .ifPresentOrElse(
                error -> addError(object, 422, error),
                () -> addAction(object, request, "upload", pointer.oid() + "/" + pointer.size()));
      } else if (storedSize == null) {
        addError(object, 404, "Object does not exist");
      } else if (!upload) {
        addAction(object, request, "download", pointer.oid());
      }
    }
    respond(request, 200, response);
  }

  private void upload(RequestContext request) throws IOException {
    LfsService.beginUpload(request.task());
    try {
      service.upload(
          request.access(),
          request.requestId(),
          request.pathParam("oid"),
          request.pathParamAsLong("size"),
          request.openBody());
    } catch (RefusedException e) {
      // git-lfs does not count status 422 as a failed upload, and lets Git push the ref anyway.
      if (e.getRefusal().getCode() == Refusal.Code.INVALID) {
        throw HttpError.badRequest(e.getRefusal().getMessage());
      }
      throw e;
    }
  }

  private static List<Pointer> validate(BatchRequest batch) {
    if (!"upload".equals(batch.operation()) && !"download".equals(batch.operation())) {
      throw HttpError.invalid("operation must be upload or download");
    }
    if (batch.hashAlgo() != null && !batch.hashAlgo().equals("sha256")) {
      throw new HttpError(409, "conflict", "hash_algo must be sha256");
    }
    if (batch.transfers() != null
        && !batch.transfers().isEmpty()
        && !batch.transfers().contains("basic")) {
      throw HttpError.invalid("transfers must include basic");
    }
    List<Pointer> pointers = batch.objects();
    if (pointers == null
        || pointers.stream().anyMatch(pointer -> pointer == null || pointer.oid() == null)) {
      throw HttpError.invalid("objects must be a list in which each entry has an oid and a size");
    }
    if (pointers.size() > MAX_BATCH_SIZE) {
      throw new HttpError(
          413,
          "too_large",
          "objects has %d entries; the limit is %d".formatted(pointers.size(), MAX_BATCH_SIZE));
    }
    return pointers;
  }

  /** Repeats the request's credential, which saves the client a challenge for each object. */
  private static void addAction(
      ObjectNode object, RequestContext request, String operation, String path) {
    object
        .put("authenticated", true)
        .putObject("actions")
        .putObject(operation)
        .put("href", formatEndpoint(request.baseUrl(), request.access()) + "/objects/" + path)
        .putObject("header")
        .put("Authorization", request.http().header("Authorization"));
  }

  private static void addError(ObjectNode object, int code, String message) {
    object.putObject("error").put("code", code).put("message", message);
  }

  static void renderError(RequestContext request, HttpError error) {
    respond(
        request,
        error.status(),
        Json.object().put("message", error.getMessage()).put("request_id", request.traceId()));
  }

  static void respond(RequestContext request, int status, ObjectNode body) {
    request.respond(status, body);
    request.http().contentType(MEDIA_TYPE);
  }
}
