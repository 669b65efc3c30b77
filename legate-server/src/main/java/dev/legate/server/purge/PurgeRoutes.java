package dev.legate.server.purge;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSet;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.LocalEntries;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Purge;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.federation.Federation;
import dev.legate.federation.SiteMethod;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.webhook.PayloadRedactor;
import dev.legate.storage.Referrers;
import dev.legate.storage.pack.TieredObjectReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets a project's administrators purge an object, and see which sites still have it. */
public final class PurgeRoutes {
  private static final Logger logger = LoggerFactory.getLogger(PurgeRoutes.class);
  private static final String PATH = "/api/legate/v1/repos/{owner}/{repo}/purges";
  private static final int MAX_NAMED_REF_COUNT = 20;

  /** Deletes a purge at the site that has requested it. The actor is that of the deletion. */
  private static final SiteMethod<Purge, Empty> DELETE =
      new SiteMethod<>("purge.delete", Purge.parser(), Empty.parser());

  private final SiteCluster cluster;
  private final Federation federation;
  private final Catalog catalog;
  private final PurgeList purges;

  public PurgeRoutes(
      SiteCluster cluster, Federation federation, Catalog catalog, PurgeList purges) {
    this.cluster = cluster;
    this.federation = federation;
    this.catalog = catalog;
    this.purges = purges;
    federation.register(
        PurgeWorker.HAS_OBJECT,
        (_, projectId, id) -> BoolValue.of(hasBytes(projectId, id.getValue())));
    federation.register(
        DELETE,
        (_, _, purge) -> {
          purges.deletePurge(purge);
          return Empty.getDefaultInstance();
        });
  }

  public void register(Routes routes) {
    AccessRule administrator = AccessRule.project(Permission.ADMIN);
    routes.get(PATH, administrator, this::listPurges);
    routes.put(PATH + "/{sha}", administrator, this::startPurge);
    routes.delete(PATH + "/{sha}", administrator, this::deletePurge);
  }

  private void listPurges(RequestContext request) {
    request.respondPage(purges.listPurges(request.access().projectId()), createRenderer(request));
    catalog.requireUnrevoked(request.access().toActor());
  }

  private void startPurge(RequestContext request) throws IOException {
    long projectId = request.access().projectId();
    ObjectId id = parseObjectId(request);
    boolean repeated =
        purges.listPurges(projectId).stream()
            .anyMatch(purge -> purge.getObjectId().equals(id.name()));
    if (!repeated || hasAnyObject(projectId, Set.of(id))) {
      request.task().getWorkingSet().assumeStreaming();
      requirePurgeable(projectId, id, repeated);
    }
    Purge purge =
        Purge.newBuilder()
            .setProjectId(projectId)
            .setObjectId(id.name())
            .setActor(request.principal().toActor())
            .setSite(federation.site())
            .setTimeMillis(System.currentTimeMillis())
            .build();
    purges.addPurge(purge, request.requestId());
    announcePurge(projectId);
    request.respond(202, createRenderer(request).apply(purge));
  }

  /** Makes the connected sites stop serving the object before the request is answered. */
  private void announcePurge(long projectId) {
    Parallel.runAll(
        listStoringSites(projectId).stream().filter(federation::isConnected).toList(),
        site -> {
          try {
            federation.synchronize(site, CATALOG_ID);
          } catch (RefusedException | OutcomeUnknownException e) {
            logger.debug("The purge reaches a site later: site={}", site, e);
          }
        });
  }

  private void deletePurge(RequestContext request) {
    long projectId = request.access().projectId();
    String objectId = parseObjectId(request).name();
    String key = PurgeList.formatKey(projectId, objectId);
    List<Purge> relayedPurges = listPurgesOfFormerWriters(projectId, objectId);
    for (Purge purge : relayedPurges) {
      Purge deletion = purge.toBuilder().setActor(request.principal().toActor()).build();
      var _ = federation.call(purge.getSite(), CATALOG_ID, DELETE, deletion);
    }
    if (catalog.syncSettings().find(key).isEmpty()
        && relayedPurges.isEmpty()
        && !inheritsPurge(projectId, objectId)
        && !catalog.isApplied(request.requestId())) {
      throw new RefusedException(
          Code.NOT_FOUND, "no purge of this object was requested at " + federation.site());
    }
    catalog.writeSetting(
        request.principal().toActor(), LocalEntries.deleteKey(key), request.requestId());
    request.respondNoContent();
  }

  /** Returns the purges of the sites that now pass their users' deletions to the primary. */
  private List<Purge> listPurgesOfFormerWriters(long projectId, String objectId) {
    CatalogView view = catalog.syncView();
    return purges.listPurges(projectId).stream()
        .filter(purge -> purge.getObjectId().equals(objectId))
        .filter(purge -> federation.sites().contains(purge.getSite()))
        .filter(purge ->
            view.subscriptions().getMode(purge.getSite(), view.requireProject(projectId))
                != SubscriptionMode.READ_WRITE)
        .toList();
  }

  /** Returns whether this site is the primary, and a retired site requested the purge. */
  private boolean inheritsPurge(long projectId, String objectId) {
    return federation.site().equals(federation.primary())
        && purges.listPurges(projectId).stream()
            .anyMatch(purge ->
                purge.getObjectId().equals(objectId)
                    && !federation.sites().contains(purge.getSite()));
  }

  private void requirePurgeable(long projectId, ObjectId id, boolean repeated) throws IOException {
    try (ProjectHandle project = cluster.read(projectId);
        TieredObjectReader reader = project.objects().newUnrestrictedReader()) {
      if (project.view().isClosed()) {
        throw new RefusedException(Code.PROJECT_CLOSED, "unarchive the project for the purge");
      }
      int type = reader.findType(id);
      if (repeated && type == Constants.OBJ_BAD) {
        // The first request's purge has just pruned the object.
        return;
      }
      if (type != Constants.OBJ_BLOB && type != Constants.OBJ_COMMIT) {
        throw HttpError.invalid(
            "%s is not a blob or a commit of this project".formatted(id.name()));
      }
      Referrers referrers = new Referrers(project.objects(), reader, Set.of(id));
      List<String> names = new ArrayList<>();
      Iterator<RefState> refs = project.view().refs().stream("").iterator();
      while (refs.hasNext() && names.size() < MAX_NAMED_REF_COUNT) {
        RefState ref = refs.next();
        if (referrers.reachesTarget(ObjectId.fromString(ref.getObjectId()))) {
          names.add(ref.getName());
        }
      }
      if (!names.isEmpty()) {
        throw new RefusedException(
            Code.CONFLICT,
            "first rewrite or delete the refs whose history contains %s: %s"
                .formatted(id.name(), String.join(", ", names)));
      }
    }
  }

  /** Only a caller whom the primary still accepts reaches the other sites. */
  private Function<Purge, ObjectNode> createRenderer(RequestContext request) {
    Supplier<Boolean> revoked =
        Suppliers.memoize(() -> federation.isRevokedAtPrimary(request.access().toActor()));
    return purge -> renderPurge(purge, revoked);
  }

  private ObjectNode renderPurge(Purge purge, Supplier<Boolean> revoked) {
    ObjectNode json =
        Json.object()
            .put("objectId", purge.getObjectId())
            .put("user", purge.getActor().getLogin())
            .put("site", purge.getSite())
            .put("expires", purge.getExpires())
            .put("time", Instant.ofEpochMilli(purge.getTimeMillis()).toString());
    ObjectNode states = json.putObject("sites");
    Parallel.computeAll(
            ImmutableSet.copyOf(listStoringSites(purge.getProjectId())),
            site -> queryState(site, purge, revoked))
        .forEach(states::put);
    return json;
  }

  /** Includes a site that is rejoining, whose copy the project does not list as stored. */
  private List<String> listStoringSites(long projectId) {
    return cluster.read(
        projectId,
        view -> federation.sites().stream().filter(site -> view.mayHaveCopyAt(site)).toList());
  }

  private String queryState(String site, Purge purge, Supplier<Boolean> revoked) {
    try {
      if (!site.equals(federation.site()) && revoked.get()) {
        return "unreachable";
      }
      return federation
              .call(
                  site,
                  purge.getProjectId(),
                  PurgeWorker.HAS_OBJECT,
                  StringValue.of(purge.getObjectId()))
              .getValue()
          ? "pending"
          : "removed";
    } catch (RefusedException | OutcomeUnknownException e) {
      return "unreachable";
    }
  }

  private boolean hasBytes(long projectId, String objectId) {
    List<Purge> matching =
        purges.listPurges(projectId).stream()
            .filter(purge -> purge.getObjectId().equals(objectId))
            .toList();
    if (matching.isEmpty()
        || matching.stream().anyMatch(purge -> hasAnyObject(projectId, PurgeList.listIds(purge)))) {
      return true;
    }
    // The payloads come before the erasure, which then covers their former values.
    return !matching.stream().allMatch(Purge::getExpires)
        && (redactPayloads(projectId)
            || !cluster.eraseObject(projectId, ObjectId.fromString(objectId)));
  }

  /** Returns whether a webhook's payload may have had the object until now. */
  private boolean redactPayloads(long projectId) {
    try {
      return PayloadRedactor.redactStoredPayloads(cluster, projectId);
    } catch (RefusedException _) {
      // The worker, or an attempt to send the payload, has changed the delivery.
      return true;
    }
  }

  private boolean hasAnyObject(long projectId, Set<ObjectId> ids) {
    try (ProjectHandle project = cluster.read(projectId)) {
      return PurgeWorker.hasAnyObject(project.objects(), ids);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ObjectId parseObjectId(RequestContext request) {
    String text = request.pathParam("sha");
    if (!ObjectId.isId(text)) {
      throw HttpError.invalid("the object ID must have 40 hexadecimal digits: " + text);
    }
    return ObjectId.fromString(text);
  }
}
