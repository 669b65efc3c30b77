package dev.legate.server.http;

import com.google.common.collect.ImmutableSet;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcMethod;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import dev.legate.federation.failover.PrimaryRelay;
import dev.legate.federation.proto.SiteReport;
import dev.legate.server.proto.ProxyRequestPart;
import dev.legate.server.proto.ProxyResponsePart;
import dev.legate.storage.io.Spool;
import java.io.IOException;
import java.time.Duration;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Passes the requests that a rejoining site cannot serve yet to the primary. */
final class PrimaryProxy {
  static final RpcMethod<ProxyRequestPart, ProxyResponsePart> METHOD =
      RpcMethod.streaming(
              "legate.Http/ExchangeForReplica",
              ProxyRequestPart.getDefaultInstance(),
              ProxyResponsePart.getDefaultInstance())
          .allowOtherSites();

  /** These read all projects, so a site that lacks some would answer incompletely. */
  private static final ImmutableSet<String> SEARCH_PATHS =
      ImmutableSet.of(
          "/",
          "/pulls",
          "/api/legate/v1/dashboard",
          "/api/legate/v1/reviews",
          "/api/v3/search/issues");

  /** Routes for data of which each site has its own, so that the primary's would be wrong. */
  private static final Pattern SITE_LOCAL_PATH = Pattern.compile("/(hooks|outbox|drafts?)(/|$)");

  private final Federation federation;
  private final Supplier<Spool> spools;
  private final Duration idleTimeout;

  PrimaryProxy(Federation federation, Supplier<Spool> spools, Duration idleTimeout) {
    this.federation = federation;
    this.spools = spools;
    this.idleTimeout = idleTimeout;
  }

  /**
   * Has the primary serve {@code request} and returns true, unless this site serves its project.
   */
  boolean forwardUnlessServed(RequestContext request, Route route) throws IOException {
    long projectId = request.access().projectId();
    if (federation.servesProject(projectId)) {
      return false;
    }
    if (SITE_LOCAL_PATH.matcher(route.path()).find()) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s has yet to receive %s from the other sites; try again"
              .formatted(federation.site(), request.access().fullName()));
    }
    forward(request, route, projectId);
    return true;
  }

  /**
   * Refuses a search of all projects while this site rejoins. Its own answer would lack the
   * remaining projects, and the primary's the latest writes to the admitted ones.
   */
  void refuseSearchIfRejoining(Route route) {
    if (SEARCH_PATHS.contains(route.path())
        && federation.getRole().state() == SiteReport.State.REJOINING) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s is rejoining, and cannot search all projects yet; open a project, or search at %s"
              .formatted(federation.site(), federation.primary()));
    }
  }

  private void forward(RequestContext request, Route route, long projectId) throws IOException {
    PrimaryRelay relay = federation.primaryRelay();
    try (RpcStream<ProxyRequestPart, ProxyResponsePart> stream =
            relay.openStream(projectId, METHOD);
        ProxyExchange exchange =
            new ProxyExchange(request, route, projectId, idleTimeout, spools)) {
      exchange.targetPrimary(() -> relay.catchUpIfAdmitted(projectId));
      if (!exchange.trySend(stream, () -> true)) {
        throw new RefusedException(
            Code.UNAVAILABLE,
            "%s is rejoining, and %s did not take the request for it; try again"
                .formatted(federation.site(), federation.primary()));
      }
    } catch (RpcException e) {
      String message =
          "the link to %s failed while it served the request".formatted(federation.primary());
      throw route.isDownload()
          ? new RefusedException(Code.UNAVAILABLE, message)
          : new OutcomeUnknownException("outcome unknown: " + message, e);
    }
  }
}
