package dev.legate.federation.failover;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.Lists;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LogRetention;
import dev.legate.federation.FederationConfig;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.admin.ShardQueries;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.proto.CopyList;
import dev.legate.federation.proto.ProjectCopy;
import dev.legate.federation.site.LocalSite;
import dev.legate.federation.site.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a replica which records every site has. It trims no others, because a promotion could then
 * need snapshots from two sites, each of which lacks records of the other.
 */
public final class DeliveredVectors {
  private static final SiteMethod<CopyList, CopyList> READ =
      new SiteMethod<>("ReadDeliveredVectors", CopyList.parser(), CopyList.parser());

  private static final Logger logger = LoggerFactory.getLogger(DeliveredVectors.class);
  private static final int PROJECTS_PER_REQUEST = 256;

  private final LocalSite site;
  private final SiteTransport transport;
  private final ShardQueries<CopyList, CopyList> queries;

  public DeliveredVectors(
      LocalSite site, SiteCluster cluster, FederationConfig config, SiteTransport transport) {
    this.site = site;
    this.transport = transport;
    this.queries =
        new ShardQueries<>(
            site,
            cluster,
            RpcMethod.unary(
                "Failover/ReadDeliveredVectors",
                CopyList.getDefaultInstance(),
                CopyList.getDefaultInstance()),
            config.progressTimeout(),
            this::readHeldVectors);
    transport.register(READ, Callers.PEERS, (_, _, request) -> readSiteVectors(request));
  }

  /** Returns the vectors by project ID. It omits those that the primary does not supply now. */
  public Map<Long, VersionVector> fetchVectors(List<Long> projectIds) {
    Map<Long, VersionVector> vectors = new HashMap<>();
    Topology topology = site.topology();
    if (topology.isPrimary() || topology.listActiveSites().size() <= 2) {
      return vectors;
    }
    try {
      for (List<Long> page : Lists.partition(projectIds, PROJECTS_PER_REQUEST)) {
        CopyList.Builder request = CopyList.newBuilder();
        page.forEach(id -> request.addCopiesBuilder().setProjectId(id));
        transport
            .openRoute(topology.getPrimary(), CATALOG_ID)
            .send(READ, request.build())
            .getCopiesList()
            .forEach(copy -> vectors.put(copy.getProjectId(), copy.getApplied()));
      }
    } catch (RefusedException | OutcomeUnknownException | RpcException e) {
      logger.debug("Logs are not trimmed until the primary answers", e);
    }
    return vectors;
  }

  private CopyList readSiteVectors(CopyList request) {
    CopyList.Builder response = CopyList.newBuilder();
    queries
        .queryProjects(
            request.getCopiesList(),
            ProjectCopy::getProjectId,
            part -> CopyList.newBuilder().addAllCopies(part).build())
        .forEach(response::mergeFrom);
    return response.build();
  }

  private CopyList readHeldVectors(CopyList request) {
    CopyList.Builder response = CopyList.newBuilder();
    queries.readProjects(
        request.getCopiesList(),
        ProjectCopy::getProjectId,
        (copy, view) ->
            response.addCopies(copy.toBuilder().setApplied(LogRetention.getDelivered(view))));
    return response.build();
  }
}
