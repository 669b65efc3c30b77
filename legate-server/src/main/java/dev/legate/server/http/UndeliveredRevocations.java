package dev.legate.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** The response to a revocation that only the primary has. */
final class UndeliveredRevocations {
  private UndeliveredRevocations() {}

  /** Turns the handler's response into status 202, and keeps its entity and its headers. */
  static void amendResponse(Route route, RequestContext request, List<String> lackingSites)
      throws IOException {
    String message =
        "The revocation is in effect at this site, but has not reached %s. The access works there until it arrives."
            .formatted(String.join(", ", lackingSites));
    if (route.client() == Route.Client.BROWSER) {
      request.http().status(202).contentType("text/plain; charset=utf-8").result(message);
      return;
    }
    InputStream entity = request.http().resultInputStream();
    ObjectNode body =
        entity == null ? Json.object() : Json.MAPPER.readValue(entity, ObjectNode.class);
    lackingSites.forEach(body.put("message", message).putArray("lacking_sites")::add);
    request.respond(202, body);
  }
}
