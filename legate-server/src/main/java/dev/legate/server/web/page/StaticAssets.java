package dev.legate.server.web.page;

import com.google.common.collect.ImmutableMap;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.Files;
import com.google.common.io.Resources;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Serves styles and scripts from the class path. Their URLs share a directory that is named by the
 * hash of all of them, so browsers cache them indefinitely and relative imports need no bundler.
 */
public final class StaticAssets {
  private static final List<String> NAMES =
      List.of(
          "logo.svg",
          "css/base.css",
          "css/code.css",
          "css/components.css",
          "css/review.css",
          "js/comments.js",
          "js/controls.js",
          "js/diff.js",
          "js/dom.js",
          "js/editor.js",
          "js/forms.js",
          "js/highlight-worker.js",
          "js/highlight.js",
          "js/lines.js",
          "js/live.js",
          "js/main.js",
          "js/patch.js",
          "js/shortcuts.js",
          "js/threads.js",
          "js/unsent.js");
  private static final String HIGHLIGHTER_DIRECTORY =
      "/META-INF/resources/webjars/highlightjs/11.11.1/";
  private static final Pattern HIGHLIGHTER_NAME =
      Pattern.compile("highlightjs/((?:languages/)?[a-z]+\\.min\\.js)");
  private static final ImmutableMap<String, String> MEDIA_TYPES =
      ImmutableMap.of("css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  private final String version = computeVersion();

  public void registerRoutes(Routes routes) {
    routes.get("/-/assets/{version}/<name>", AccessRule.PUBLIC, this::serveAsset);
  }

  String getUrl(String name) {
    return "/-/assets/" + version + "/" + name;
  }

  private void serveAsset(RequestContext request) throws IOException {
    String name = request.pathParam("name");
    URL resource = findResource(name);
    if (resource == null) {
      throw HttpError.notFound("Not Found");
    }
    // During a rolling upgrade, a page from another node names another version.
    boolean current = request.pathParam("version").equals(version);
    request
        .http()
        .header("Cache-Control", current ? "public, max-age=31536000, immutable" : "no-store")
        .header("X-Content-Type-Options", "nosniff")
        .contentType(MEDIA_TYPES.get(Files.getFileExtension(name)) + "; charset=utf-8")
        .result(Resources.toByteArray(resource));
  }

  private static @Nullable URL findResource(String name) {
    Matcher highlighter = HIGHLIGHTER_NAME.matcher(name);
    if (highlighter.matches()) {
      return StaticAssets.class.getResource(HIGHLIGHTER_DIRECTORY + highlighter.group(1));
    }
    return NAMES.contains(name) ? getOwnResource(name) : null;
  }

  private static URL getOwnResource(String name) {
    return Resources.getResource(StaticAssets.class, "/web/" + name);
  }

  private static String computeVersion() {
    Hasher hasher =
        Hashing.farmHashFingerprint64().newHasher().putUnencodedChars(HIGHLIGHTER_DIRECTORY);
    try {
      for (String name : NAMES) {
        hasher.putBytes(Resources.toByteArray(getOwnResource(name)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return hasher.hash().toString();
  }
}
