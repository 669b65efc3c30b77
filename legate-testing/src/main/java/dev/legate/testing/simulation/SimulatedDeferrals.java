package dev.legate.testing.simulation;

import dev.legate.core.proto.Command;
import dev.legate.core.proto.OrphanBatch;
import dev.legate.core.rescue.DeferralPlanner;
import dev.legate.core.rescue.DeferredOrphans;
import java.util.ArrayList;
import java.util.List;

/** Sends the commands of {@code DeferredRescues}. */
record SimulatedDeferrals(Installation installation, SimulatedSite site, long projectId) {
  void deferOrphans() {
    List<OrphanBatch> batches = new ArrayList<>();
    DeferralPlanner.planDeferral(site.view(projectId), _ -> true, batches::add);
    batches.forEach(this::submitBatch);
  }

  /** Runs at a promoted site, and returns whether it has no deferred orphans left. */
  boolean rescueOrphans() {
    if (DeferredOrphans.exists(site.view(projectId))
        && new SimulatedRejoin(installation, site, _ -> true).rescueOrphans(site, projectId)) {
      submitBatch(OrphanBatch.newBuilder().setDeletesDeferred(true).build());
    }
    return !DeferredOrphans.exists(site.view(projectId));
  }

  private void submitBatch(OrphanBatch batch) {
    installation.execute(site, projectId, Command.newBuilder().setRescueOrphans(batch));
  }
}
