package dev.legate.server.web.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.legate.federation.Federation;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import gg.jte.Content;
import gg.jte.ContentType;
import gg.jte.TemplateEngine;
import gg.jte.output.WriterOutput;
import io.javalin.http.Context;
import io.javalin.http.HandlerType;
import java.io.BufferedWriter;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Writes the responses of page routes: HTML with its security headers, redirects and errors. */
public final class PageRenderer {
  private static final Pattern CLONE_PATH = Pattern.compile("/[\\w-]+/[\\w.-]+\\.git/?");

  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " form-action 'self'; base-uri 'none'; frame-ancestors 'none'";

  private final TemplateEngine engine = TemplateEngine.createPrecompiled(ContentType.Html);
  private final Federation federation;
  private final StaticAssets assets;

  public PageRenderer(Federation federation, StaticAssets assets) {
    this.federation = federation;
    this.assets = assets;
  }

  /** Responds with {@code template}, which gets {@code parameters} and a {@link Page}. */
  public void render(RequestContext request, String template, Map<String, ?> parameters) {
    request.respondBuffered(body -> {
      Writer writer = new BufferedWriter(new OutputStreamWriter(body, UTF_8));
      createContent(request, template, parameters).writeTo(new WriterOutput(writer));
      writer.flush();
    });
    setHeaders(request.http(), "text/html");
  }

  /** Returns {@code template} as a value that another template can embed. */
  public Content createContent(RequestContext request, String template, Map<String, ?> parameters) {
    Map<String, Object> allParameters = new HashMap<>(parameters);
    allParameters.put("page", new Page(request, federation, assets));
    return output -> engine.render(template + ".jte", allParameters, output);
  }

  /** Sends the browser to {@code url}. A script gets the URL and decides what to load. */
  public void redirect(RequestContext request, String url) {
    request.http().status(isFromScript(request) ? 204 : 303).header("Location", url);
  }

  /** Like {@link #redirect}, after a script has shown {@code notice}. */
  public void redirectWithNotice(RequestContext request, String url, String notice) {
    redirect(request, url);
    if (isFromScript(request)) {
      setHeaders(request.http().status(202).result(notice), "text/plain");
    }
  }

  public void renderError(RequestContext request, HttpError error) {
    Context http = request.http();
    boolean signedOut = error.status() == 401;
    if (isFromScript(request)) {
      setHeaders(http, "text/plain");
      http.result(
          signedOut
              ? "Your session has ended. Reload the page to sign in again."
              : Formats.formatSentence(error.getMessage()));
    } else if (error.status() == 404 && CLONE_PATH.matcher(http.path()).matches()) {
      redirect(request, http.path().replaceFirst("\\.git/?$", ""));
    } else if (!signedOut) {
      render(request, "layout/error", Map.of("error", error, "traceId", request.traceId()));
    } else if (http.method().equals(HandlerType.GET)) {
      String query = http.queryString() == null ? "" : "?" + http.queryString();
      redirect(request, Urls.addParameter("/login", "return_to", http.path() + query));
    } else {
      redirect(request, "/login");
    }
  }

  private static boolean isFromScript(RequestContext request) {
    return "fetch".equals(request.http().header("X-Requested-With"));
  }

  private static void setHeaders(Context http, String mediaType) {
    http.header("Content-Security-Policy", CONTENT_SECURITY_POLICY)
        .header("X-Content-Type-Options", "nosniff")
        .header("Referrer-Policy", "same-origin")
        .header("Cache-Control", "no-store")
        .contentType(mediaType + "; charset=utf-8");
  }
}
