package dev.legate.server.git;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import jakarta.servlet.http.HttpServletResponse;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.eclipse.jgit.transport.PacketLineOut;

/** Git's smart HTTP transport, as gitprotocol-http(5) defines it. */
final class SmartHttpRoutes {
  private static final String UPLOAD_PACK = "git-upload-pack";
  private static final String RECEIVE_PACK = "git-receive-pack";

  private final PushService pushes;
  private final FetchService fetches;
  private final Federation federation;

  SmartHttpRoutes(PushService pushes, FetchService fetches, Federation federation) {
    this.federation = federation;
    this.pushes = pushes;
    this.fetches = fetches;
  }

  void register(Routes routes) {
    for (String prefix : List.of("/{owner}/{repo}.git/", "/{owner}/{repo}/")) {
      routes.get(prefix + "info/refs", AccessRule.project(Permission.READ), this::advertise);
      routes.post(prefix + UPLOAD_PACK, AccessRule.project(Permission.READ), this::fetch);
      routes
          .withErrorRenderer(this::renderPushError)
          .post(prefix + RECEIVE_PACK, AccessRule.project(Permission.WRITE), this::push);
    }
  }

  private void advertise(RequestContext request) throws IOException {
    String service = request.queryParam("service").orElse("");
    if (!service.equals(UPLOAD_PACK) && !service.equals(RECEIVE_PACK)) {
      throw HttpError.forbidden(
          "service must be git-upload-pack or git-receive-pack; the dumb protocol is not supported");
    }
    String fullName = request.access().fullName();
    if (!fullName.equalsIgnoreCase(request.pathParam("owner") + "/" + request.pathParam("repo"))) {
      // Git prints the new URL, and sends the command's other requests there. The redirect is
      // temporary, because another project can take the name once it is released.
      request
          .http()
          .status(302)
          .header("Cache-Control", "no-store")
          .header("Location", "/%s.git/info/refs?service=%s".formatted(fullName, service));
      return;
    }
    ProtocolVersion version =
        service.equals(UPLOAD_PACK) ? getVersion(request) : ProtocolVersion.V0;
    OutputStream output = openResponse(request, service + "-advertisement");
    if (version == ProtocolVersion.V0) {
      PacketLineOut packets = PacketLines.newWriter(output);
      packets.writeString("# service=" + service + "\n");
      packets.end();
    }
    if (service.equals(UPLOAD_PACK)) {
      if (request.findRelayingSite().isEmpty()) {
        fetches.recordLocalUser(request.access());
      }
      fetches.advertise(
          request.access(), version, /* stateless= */ true, request.getStartNanos(), output);
    } else {
      pushes.advertise(request.access(), getClient(request), request.getStartNanos(), output);
    }
  }

  private void fetch(RequestContext request) throws IOException {
    try (InputStream input = openRequest(request, UPLOAD_PACK)) {
      fetches.serve(
          request.access(),
          getVersion(request),
          /* stateless= */ true,
          request::getStartNanos,
          input,
          openResponse(request, UPLOAD_PACK + "-result"));
    }
  }

  private void push(RequestContext request) throws IOException {
    try (InputStream input = openRequest(request, RECEIVE_PACK)) {
      if (input instanceof ByteArrayInputStream body
          && mayUploadReview(body)
          && request.forwardIfLagging()) {
        return;
      }
      pushes.receive(
          request.access(),
          new PushOrigin(
              request.traceId(),
              request.baseUrl(),
              request.baseUrl(),
              getClient(request),
              request.getProxyAttempt(),
              request.findRelayingSite().isPresent(),
              request.findRelayingSite(),
              request.getStartNanos()),
          input,
          openResponse(request, RECEIVE_PACK + "-result"));
      // Jetty closes the connection unless the last chunk, which follows the pack, has been read.
      var _ = input.read();
    } catch (RefusedException e) {
      if (e.getCode() != Code.INVALID
          || getClient(request) == PushClient.UNIDENTIFIED
          || request.http().res().isCommitted()) {
        throw e;
      }
      // Git prints only the status of a failed POST, but always requests the side band.
      PacketLines.sendFatalError(
          openResponse(request, RECEIVE_PACK + "-result"), e.getRefusal().getMessage());
    }
  }

  /**
   * Git does not print the body of status 504. That status makes a load balancer try another node,
   * which does not help if the push failed on its way to the primary.
   */
  private void renderPushError(RequestContext request, HttpError error) {
    if (error.status() != 504
        || getClient(request) == PushClient.UNIDENTIFIED
        || request.findAccess().isEmpty()
        || federation.getSubscriptionMode(request.access().projectId())
            == SubscriptionMode.READ_WRITE) {
      Routes.renderTextError(request, error);
      return;
    }
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try {
      PacketLines.sendFatalError(body, error.getMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    request
        .http()
        .status(200)
        .contentType("application/x-" + RECEIVE_PACK + "-result")
        .result(body.toByteArray());
  }

  private static boolean mayUploadReview(ByteArrayInputStream body) throws IOException {
    boolean mayUploadReview = PushRequest.read(body).mayUploadReview();
    body.reset();
    return mayUploadReview;
  }

  private static PushClient getClient(RequestContext request) {
    return PushClient.ofUserAgent(request.http().userAgent());
  }

  private static ProtocolVersion getVersion(RequestContext request) {
    return ProtocolVersion.parse(request.http().header("Git-Protocol"));
  }

  private static InputStream openRequest(RequestContext request, String service)
      throws IOException {
    // A browser resends Basic credentials, but another site's form cannot set this content type.
    String expectedType = "application/x-" + service + "-request";
    if (!expectedType.equals(request.http().header("Content-Type"))) {
      throw new HttpError(415, "unsupported_media_type", "Content-Type must be " + expectedType);
    }
    // A push that is in memory can be checked again, which allows PushService a faster read.
    if (request.hasSmallBody()) {
      return request.readSmallBody();
    }
    InputStream body = request.openBody();
    String encoding = request.http().header("Content-Encoding");
    if (encoding == null) {
      return body;
    }
    if (!encoding.equals("gzip") && !encoding.equals("x-gzip")) {
      throw new HttpError(415, "unsupported_media_type", "Content-Encoding must be gzip or absent");
    }
    try {
      return new GZIPInputStream(body, 8192);
    } catch (ZipException | EOFException e) {
      throw HttpError.badRequest("Content-Encoding is gzip, but the body is not");
    }
  }

  private static OutputStream openResponse(RequestContext request, String subtype)
      throws IOException {
    HttpServletResponse response = request.http().res();
    response.setContentType("application/x-" + subtype);
    response.setHeader("Cache-Control", "no-store");
    return request.openBinaryResponse();
  }
}
