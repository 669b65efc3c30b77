package dev.legate.server.http;

import static com.google.common.base.Strings.nullToEmpty;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** The response to a revocation that some site lacks. */
final class UndeliveredRevocations {
  private UndeliveredRevocations() {}

  /** Turns the handler's response into status 202, and keeps its entity and its headers. */
  static void amendResponse(Route route, RequestContext request, List<String> lackingSites)
      throws IOException {
    String message =
        "The change is in effect at this site, but has not reached %s. Until it arrives, it has no effect there, and a loss of this site can undo it."
            .formatted(String.join(", ", lackingSites));
    if (route.client() == Route.Client.BROWSER) {
      request.http().status(202).contentType("text/plain; charset=utf-8").result(message);
      return;
    }
    request.http().header("Legate-Lacking-Sites", String.join(", ", lackingSites));
    if (nullToEmpty(request.http().res().getContentType()).startsWith(Json.SCIM_CONTENT_TYPE)) {
      amendScimResponse(request, lackingSites);
      return;
    }
    InputStream entity = request.http().resultInputStream();
    ObjectNode body =
        entity == null ? Json.object() : Json.MAPPER.readValue(entity, ObjectNode.class);
    lackingSites.forEach(body.put("message", message).putArray("lacking_sites")::add);
    request.respond(202, body);
  }

  /** SCIM prescribes the status of each success, so a directory could take 202 for a failure. */
  private static void amendScimResponse(RequestContext request, List<String> lackingSites)
      throws IOException {
    InputStream entity = request.http().resultInputStream();
    if (entity != null) {
      ObjectNode body = Json.MAPPER.readValue(entity, ObjectNode.class);
      lackingSites.forEach(body.putArray("lacking_sites")::add);
      request.http().result(Json.MAPPER.writeValueAsBytes(body));
    }
  }
}
