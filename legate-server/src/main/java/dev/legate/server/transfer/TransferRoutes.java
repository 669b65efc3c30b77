package dev.legate.server.transfer;

import dev.legate.core.RefusedException;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import org.jspecify.annotations.Nullable;

/** Lets an import keep new review numbers above those of the host that it comes from. */
public final class TransferRoutes {
  record SkipRequest(@Nullable Integer through) {}

  private final Federation federation;

  public TransferRoutes(Federation federation) {
    this.federation = federation;
  }

  public void register(Routes routes) {
    routes.post(
        "/api/legate/v1/repos/{owner}/{repo}/review-numbers/skip",
        AccessRule.project(Permission.ADMIN),
        this::skipNumbers);
  }

  private void skipNumbers(RequestContext request) {
    Integer through = request.readBody(SkipRequest.class).through();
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
    request.respondNoContent();
  }
}
