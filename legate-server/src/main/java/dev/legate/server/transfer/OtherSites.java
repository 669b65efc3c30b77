package dev.legate.server.transfer;

import dev.legate.cluster.SiteLog;
import dev.legate.cluster.concurrent.Parallel;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.federation.Federation;
import java.util.function.Consumer;

/** Has a project's other writers confirm a write that this site has already committed. */
record OtherSites(SiteLog cluster, Federation federation) {
  /** Calls all of them at once. A site that joins later receives the write before it writes. */
  void callEach(long projectId, String description, Consumer<String> call) {
    Parallel.runAll(
        cluster.read(projectId, federation::listWriters),
        site -> {
          try {
            if (!site.equals(federation.site())) {
              call.accept(site);
            }
          } catch (RefusedException | OutcomeUnknownException e) {
            throw new OutcomeUnknownException(
                "%s is not confirmed by %s, which may still act without it: %s"
                    .formatted(description, site, e.getMessage()),
                e);
          }
        });
  }
}
