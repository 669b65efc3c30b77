package dev.legate.testing.history;

import dev.legate.testing.client.WebSession;
import dev.legate.testing.cluster.Endpoint;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import dev.legate.testing.history.ClientSession.NotAcknowledgedException;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.Map;

/** A user's web session at one site, which submits forms as the pages' script does. */
record WebForms(WebSession session, String csrfToken) {
  static WebForms signIn(TestSite site, TestUser user) {
    WebSession session = WebSession.signIn(site.url(), user.token());
    return new WebForms(session, session.readCsrfToken("/settings/keys"));
  }

  void submitForm(Endpoint endpoint, String path, Map<String, String> fields, String idempotencyKey)
      throws IOException {
    Map<String, String> form = new HashMap<>(fields);
    form.put("_csrf", csrfToken);
    String url = endpoint.url().resolve(path).toString();
    HttpResponse<String> response =
        session.post(url, form, "X-Requested-With", "fetch", "Idempotency-Key", idempotencyKey);
    int status = response.statusCode();
    if (status / 100 != 2) {
      throw new NotAcknowledgedException(
          Outcome.ofHttpError(status, response.body()),
          "%s (HTTP %d)".formatted(response.body(), status));
    }
  }
}
