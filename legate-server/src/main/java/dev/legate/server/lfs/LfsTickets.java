package dev.legate.server.lfs;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.legate.server.auth.Authenticator;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.Secrets;
import dev.legate.server.auth.SiteSecret;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.proto.LfsTicket;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Signed credentials with which a client that authenticated over SSH transfers one project's LFS
 * objects over HTTP. A ticket names the SSH key, so it stops working when the key is removed.
 */
public final class LfsTickets {
  static final String SCHEME = "LfsTicket ";
  private static final Duration LIFETIME = Duration.ofHours(6);

  /** Clients renew early, so the transfers of a batch that starts late still have hours. */
  private static final Duration RENEWAL_INTERVAL = Duration.ofHours(1);

  private static final BaseEncoding ENCODING = BaseEncoding.base64Url().omitPadding();

  private final Catalog catalog;
  private final Authenticator authenticator;
  private final Clock clock;
  private final Supplier<ByteString> signingKey;

  LfsTickets(Catalog catalog, Authenticator authenticator, Clock clock) {
    this.catalog = catalog;
    this.authenticator = authenticator;
    this.clock = clock;
    this.signingKey =
        SiteSecret.memoize(
            catalog, "lfs-ticket-key", () -> ByteString.copyFromUtf8(Secrets.generateSecret()));
  }

  /** Returns the response to {@code git-lfs-authenticate}. */
  public ObjectNode issue(ProjectAccess access, boolean upload, String baseUrl) {
    String body =
        ENCODING.encode(
            LfsTicket.newBuilder()
                .setCredential(access.principal().credential())
                .setUserId(access.principal().id())
                .setProjectId(access.projectId())
                .setUpload(upload)
                .setExpiresAtMillis(clock.millis() + LIFETIME.toMillis())
                .build()
                .toByteArray());
    ObjectNode response =
        Json.object()
            .put("href", LfsRoutes.formatEndpoint(baseUrl, access))
            .put("expires_in", RENEWAL_INTERVAL.toSeconds());
    response.putObject("header").put("Authorization", SCHEME + body + "." + sign(body));
    return response;
  }

  /** Returns the holder of the request's ticket, or empty if it has another kind of credential. */
  Optional<Principal> authenticate(RequestContext request) {
    String header = Strings.nullToEmpty(request.http().header("Authorization"));
    if (!header.startsWith(SCHEME)) {
      return Optional.empty();
    }

    boolean upload =
        !request.http().req().getMethod().equals("GET")
            && !request.http().path().endsWith("/objects/batch");
    return Optional.of(
        verify(header.substring(SCHEME.length()))
            .filter(ticket ->
                ticket.getExpiresAtMillis() > clock.millis()
                    && isForRequestedProject(ticket, request)
                    && (ticket.getUpload() || !upload))
            .flatMap(ticket ->
                authenticator
                    .authenticateCredential(ticket.getCredential())
                    .filter(principal -> principal.id() == ticket.getUserId()))
            .orElseThrow(() ->
                HttpError.unauthorized("The LFS ticket is expired or not valid for this request")));
  }

  private boolean isForRequestedProject(LfsTicket ticket, RequestContext request) {
    return catalog
        .findInSite(view ->
            catalog
                .findProject(view, request.pathParam("owner"), request.pathParam("repo"))
                .filter(project -> project.getId() == ticket.getProjectId()))
        .isPresent();
  }

  private Optional<LfsTicket> verify(String text) {
    List<String> parts = Splitter.on('.').splitToList(text);
    if (parts.size() != 2
        || !MessageDigest.isEqual(
            sign(parts.getFirst()).getBytes(UTF_8), parts.getLast().getBytes(UTF_8))) {
      return Optional.empty();
    }
    try {
      return Optional.of(LfsTicket.parseFrom(ENCODING.decode(parts.getFirst())));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("A correctly signed LFS ticket is malformed", e);
    }
  }

  private String sign(String body) {
    return ENCODING.encode(
        Hashing.hmacSha256(signingKey.get().toByteArray()).hashString(body, UTF_8).asBytes());
  }
}
