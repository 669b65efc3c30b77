package dev.legate.server.lfs;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.legate.core.RefusedException.requireAccepted;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import dev.legate.cluster.SiteLog;
import dev.legate.core.LfsLocks;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.LfsLock;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Permission;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The file locking API of Git LFS. Reads use this site's copy; writes go to the primary. */
record LockRoutes(SiteLog cluster, Federation federation) {
  private static final String PATH = LfsRoutes.ENDPOINT + "/locks";
  private static final int MAX_PAGE_SIZE = 100;

  private record LockRequest(@Nullable String path) {}

  private record UnlockRequest(boolean force) {}

  private record VerifyRequest(@Nullable String cursor, long limit) {}

  void register(Routes routes) {
    AccessRule writer = AccessRule.project(Permission.WRITE);
    routes.get(PATH, AccessRule.project(Permission.READ), this::listLocks);
    routes.post(PATH, writer, this::createLock);
    routes.post(PATH + "/verify", writer, this::verifyLocks);
    routes.post(PATH + "/{id}/unlock", writer, this::releaseLock);
  }

  private void createLock(RequestContext request) {
    String path = nullToEmpty(request.readBody(LockRequest.class).path());
    CommandResult result =
        executeCommand(
            request, request.access().newCommand(request.requestId()).setLockLfsPath(path));
    ObjectNode response = Json.object();
    if (result.getRefusal().getCode() == Code.ALREADY_EXISTS) {
      readLocks(request, locks -> locks.findByAnySpelling(path))
          .ifPresent(lock -> response.set("lock", renderLock(lock)));
      LfsRoutes.respond(request, 409, response.put("message", result.getRefusal().getMessage()));
    } else {
      LfsRoutes.respond(
          request, 201, response.set("lock", renderLock(requireAccepted(result).getLfsLock())));
    }
  }

  private void releaseLock(RequestContext request) {
    Command.Builder command =
        request
            .access()
            .newCommand(request.requestId())
            .setReleaseLfsLockId(request.pathParamAsLong("id"));
    if (!request.readBody(UnlockRequest.class).force()) {
      command.getActorBuilder().clearAdmin();
    }
    LfsLock lock = requireAccepted(executeCommand(request, command)).getLfsLock();
    LfsRoutes.respond(request, 200, Json.object().set("lock", renderLock(lock)));
  }

  private void listLocks(RequestContext request) {
    Optional<String> path = request.queryParam("path");
    Optional<Long> id = Parameters.readLong(request, "id");
    ObjectNode response = Json.object();
    List<LfsLock> page =
        path.isEmpty() && id.isEmpty()
            ? readPage(
                request,
                request.queryParam("cursor").orElse(""),
                Parameters.readLong(request, "limit").orElse(0L),
                response)
            : readLocks(
                    request,
                    locks ->
                        id.isPresent() ? locks.findById(id.get()) : path.flatMap(locks::findByPath))
                .filter(lock -> path.stream().allMatch(lock.getPath()::equals))
                .stream()
                .toList();
    response.putArray("locks").addAll(Lists.transform(page, LockRoutes::renderLock));
    LfsRoutes.respond(request, 200, response);
  }

  private void verifyLocks(RequestContext request) {
    VerifyRequest body = request.readBody(VerifyRequest.class);
    ObjectNode response = Json.object();
    ArrayNode ours = response.putArray("ours");
    ArrayNode theirs = response.putArray("theirs");
    for (LfsLock lock : readPage(request, nullToEmpty(body.cursor()), body.limit(), response)) {
      (lock.getOwner().getId() == request.principal().id() ? ours : theirs).add(renderLock(lock));
    }
    LfsRoutes.respond(request, 200, response);
  }

  /** Sets {@code next_cursor} in {@code response} if another page follows. */
  private List<LfsLock> readPage(
      RequestContext request, String cursor, long limit, ObjectNode response) {
    Long firstId = Longs.tryParse(cursor.isEmpty() ? "0" : cursor);
    if (firstId == null || firstId < 0) {
      throw HttpError.invalid("cursor must be the next_cursor of an earlier response");
    }
    int pageSize = limit > 0 ? Math.clamp(limit, 1, MAX_PAGE_SIZE) : MAX_PAGE_SIZE;
    List<LfsLock> page = readLocks(request, locks -> locks.listLocks(firstId, pageSize + 1));
    if (page.size() > pageSize) {
      response.put("next_cursor", Long.toString(page.getLast().getId()));
    }
    return page.stream().limit(pageSize).toList();
  }

  private <T> T readLocks(RequestContext request, Function<LfsLocks, T> query) {
    return cluster.read(request.access().projectId(), view -> query.apply(new LfsLocks(view)));
  }

  private CommandResult executeCommand(RequestContext request, Command.Builder command) {
    request.task().beginWrite();
    return federation.execute(command.build());
  }

  private static ObjectNode renderLock(LfsLock lock) {
    return Json.object()
        .put("id", Long.toString(lock.getId()))
        .put("path", lock.getPath())
        .put("locked_at", GitHubJson.formatTime(lock.getLockedAtMillis()))
        .set("owner", Json.object().put("name", lock.getOwner().getLogin()));
  }
}
