package dev.legate.server.transfer;

import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.LogView;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Lets an import keep new review numbers above those of the host that it comes from. */
public final class TransferRoutes {
  /** With {@code confirm}, the request succeeds only once every site has applied it. */
  record SkipRequest(@Nullable Integer through, @Nullable Boolean confirm) {}

  private final SiteLog cluster;
  private final Federation federation;

  public TransferRoutes(SiteLog cluster, Federation federation) {
    this.cluster = cluster;
    this.federation = federation;
  }

  public void register(Routes routes) {
    routes.post(
        "/api/legate/v1/repos/{owner}/{repo}/review-numbers/skip",
        AccessRule.project(Permission.ADMIN),
        this::skipNumbers);
  }

  private void skipNumbers(RequestContext request) {
    SkipRequest body = request.readBody(SkipRequest.class);
    Integer through = body.through();
    if (through == null) {
      throw HttpError.invalid("through is required");
    }
    RefusedException.requireAccepted(
        federation.execute(
            request
                .access()
                .newCommand(request.requestId())
                .setSkipNumbersThrough(through)
                .build()));
    if (Boolean.TRUE.equals(body.confirm())) {
      confirmSkip(request.access().projectId(), through);
    }
    request.respondNoContent();
  }

  private void confirmSkip(long projectId, int through) {
    for (String site : federation.sites()) {
      try {
        if (!site.equals(federation.site()) && mayLackSkip(projectId, site)) {
          federation.synchronize(site, projectId);
        }
      } catch (RefusedException | OutcomeUnknownException e) {
        throw new OutcomeUnknownException(
            "skipping review numbers through %d is not confirmed by %s, which may still issue them: %s"
                .formatted(through, site, e.getMessage()),
            e);
      }
    }
  }

  /** Returns false if {@code site} has acknowledged every record that skips numbers. */
  private boolean mayLackSkip(long projectId, String site) {
    try (ProjectHandle handle = cluster.read(projectId)) {
      LogView log = handle.view().log();
      VersionVector acknowledged = log.getOutbox(site).getAcknowledged();
      AtomicBoolean missing = new AtomicBoolean(log.needsSnapshot(acknowledged));
      log.scanMissing(
          acknowledged,
          logged -> {
            if (logged.record().getChangesList().stream()
                .anyMatch(change -> change.getNumbers().hasSkippedThrough())) {
              missing.set(true);
            }
            return !missing.get();
          });
      return missing.get();
    }
  }
}
