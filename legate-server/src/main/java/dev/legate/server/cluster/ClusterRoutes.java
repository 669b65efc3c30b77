package dev.legate.server.cluster;

import static dev.legate.server.http.AccessRule.SITE_ADMIN;

import com.google.common.base.Strings;
import dev.legate.cluster.ClusterNode;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.admin.NodeAdministration;
import dev.legate.cluster.admin.NodeDescription;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.proto.Refusal;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets an administrator manage the nodes of this site and download a backup of it. */
public final class ClusterRoutes {
  private static final Logger logger = LoggerFactory.getLogger(ClusterRoutes.class);
  private static final String NODES = "/api/legate/v1/nodes";

  private record NodeRequest(
      @Nullable String name, @Nullable String host, int rpcPort, int raftPort) {
    NodeAddress toAddress() {
      try {
        return new NodeAddress(
            Strings.nullToEmpty(name), Strings.nullToEmpty(host), rpcPort, raftPort);
      } catch (IllegalArgumentException e) {
        throw new RefusedException(Refusal.Code.INVALID, String.valueOf(e.getMessage()));
      }
    }
  }

  private record NodeResponse(
      String name,
      String host,
      int rpcPort,
      int raftPort,
      String state,
      boolean leaving,
      List<Integer> shards,
      List<Integer> ledShards,
      List<Integer> movingShards,
      List<String> problems) {
    static NodeResponse of(NodeDescription node) {
      NodeAddress address = node.address();
      return new NodeResponse(
          address.name(),
          address.host(),
          address.rpcPort(),
          address.raftPort(),
          node.state().name().toLowerCase(Locale.ROOT),
          node.leaving(),
          node.shards(),
          node.ledShards(),
          node.movingShards(),
          node.problems().entrySet().stream()
              .map(problem -> "shard %d: %s".formatted(problem.getKey(), problem.getValue()))
              .toList());
    }
  }

  private record MoveRequest(long projectId, int shard) {}

  private final ClusterNode cluster;
  private final NodeAdministration nodes;
  private final BackupRoutes backupRoutes;

  /**
   * Creates the routes.
   *
   * @param completenessCheck refuses while a backup of the site would lack acknowledged writes
   * @param beforeBackup stores lazily generated state that a restore must preserve
   */
  public ClusterRoutes(ClusterNode cluster, Runnable completenessCheck, Runnable beforeBackup) {
    this.cluster = cluster;
    nodes = cluster.administration();
    backupRoutes = new BackupRoutes(cluster, completenessCheck, beforeBackup);
  }

  public void register(Routes routes) {
    routes.get(NODES, SITE_ADMIN, request -> respondWithNodes(request, 200));
    routes.post(NODES, SITE_ADMIN, this::addNode);
    routes.delete(NODES + "/{node}", SITE_ADMIN, this::removeNode);
    routes.post(NODES + "/{node}/replacement", SITE_ADMIN, this::replaceNode);
    routes.post("/api/legate/v1/project-moves", SITE_ADMIN, this::moveProject);
    routes.post("/api/legate/v1/disks/confirmation", SITE_ADMIN, this::confirmDisks);
    backupRoutes.register(routes);
  }

  private void confirmDisks(RequestContext request) {
    cluster.witness().confirmDisks();
    logger.warn("{} confirmed the disks of this site", request.principal().login());
    request.respond(202, Json.object());
  }

  private void addNode(RequestContext request) {
    NodeAddress address = request.readBody(NodeRequest.class).toAddress();
    nodes.addNode(address);
    logger.info("{} added the node {}", request.principal().login(), address.name());
    respondWithNodes(request, 202);
  }

  private void removeNode(RequestContext request) {
    String name = request.pathParam("node");
    nodes.removeNode(name, Parameters.readBoolean(request, "force").orElse(false));
    logger.info("{} removed the node {}", request.principal().login(), name);
    respondWithNodes(request, 202);
  }

  private void replaceNode(RequestContext request) {
    String name = request.pathParam("node");
    NodeAddress address = request.readBody(NodeRequest.class).toAddress();
    nodes.replaceNode(name, address);
    logger.info(
        "{} replaced the node {} with {}", request.principal().login(), name, address.name());
    respondWithNodes(request, 202);
  }

  private void moveProject(RequestContext request) {
    MoveRequest move = request.readBody(MoveRequest.class);
    var _ =
        new CatalogView(cluster.catalog())
            .findProject(move.projectId())
            .orElseThrow(() -> HttpError.invalid("project_id names no project"));
    boolean finished = cluster.getProjectMoves().requestMove(move.projectId(), move.shard());
    request.respond(finished ? 200 : 202, Map.of("finished", finished));
  }

  private void respondWithNodes(RequestContext request, int status) {
    request.respond(status, nodes.describeNodes().stream().map(NodeResponse::of).toList());
  }
}
