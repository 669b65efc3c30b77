package dev.legate.federation.repair;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Review;
import dev.legate.core.review.ReviewView;
import dev.legate.core.stream.LogView;
import dev.legate.federation.SiteMethod;
import dev.legate.federation.link.SiteTransport;
import dev.legate.federation.link.SiteTransport.Callers;
import dev.legate.federation.proto.MissingContent;
import dev.legate.federation.proto.ResendRequest;
import dev.legate.federation.stream.Payloads;
import dev.legate.federation.write.CommandRouter;
import dev.legate.storage.Closures;
import dev.legate.storage.pack.RawIds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import org.eclipse.jgit.lib.ObjectId;

/**
 * Has a peer send the commits of revisions again. The peer writes a record that only stores
 * objects, so they reach every site by the ordinary streams.
 */
final class RevisionResender {
  private static final SiteMethod<ResendRequest, Empty> RESEND =
      new SiteMethod<>("ResendRevisions", ResendRequest.parser(), Empty.parser());
  private static final int MAX_REVISION_COUNT = 10_000;
  private static final int MAX_BRANCH_TIP_COUNT = 1000;

  private final SiteLog cluster;
  private final SiteTransport transport;
  private final CommandRouter router;

  RevisionResender(SiteLog cluster, SiteTransport transport, CommandRouter router) {
    this.cluster = cluster;
    this.transport = transport;
    this.router = router;
    transport.register(RESEND, Callers.PEERS, this::resend);
  }

  void requestRevisions(String peer, long projectId, Set<ObjectId> commitIds) {
    MissingContent missing =
        MissingContent.newBuilder()
            .addAllObjectIds(
                commitIds.stream().limit(MAX_REVISION_COUNT).map(RawIds::encode).toList())
            .addAllBranchTips(
                Closures.listBranchTips(cluster.getObjects(projectId), MAX_BRANCH_TIP_COUNT))
            .build();
    long pruneEpoch = cluster.readStale(projectId, view -> view.log().state().getPruneEpoch());
    transport
        .openRoute(peer, projectId)
        .sendBulk(
            RESEND,
            ResendRequest.newBuilder().setMissing(missing).setPruneEpoch(pruneEpoch).build());
  }

  private Empty resend(String peer, long projectId, ResendRequest request) {
    MissingContent missing = request.getMissing();
    for (ByteString rawId : missing.getObjectIdsList()) {
      ObjectId id = RawIds.decode(rawId);
      Command.Builder command = Command.newBuilder().setProjectId(projectId);
      try (ProjectHandle project = cluster.read(projectId)) {
        LogView log = project.view().log();
        List<Review> reviews = new ReviewView(project.view()).listByHead(id.name());
        if (reviews.isEmpty() || !project.objects().findMissing(List.of(rawId)).isEmpty()) {
          continue;
        }
        ObjectPayload closure =
            Payloads.buildClosure(
                project.objects(),
                List.of(id),
                Lists.transform(missing.getBranchTipsList(), RawIds::decode));
        command
            // Repeated requests share one record. Only a snapshot or a prune loses the commit
            // again.
            .setRequestId("resend/%s/%s/%d".formatted(peer, id.name(), request.getPruneEpoch()))
            .setObjects(closure.toBuilder().setPruneEpoch(log.state().getPruneEpoch()))
            .getReviewBuilder()
            .setNumber(reviews.getFirst().getNumber())
            .setStoreMergePreviewId(id.name());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      requireAccepted(router.execute(command.build()));
    }
    return Empty.getDefaultInstance();
  }
}
