package dev.legate.server.http;

import com.google.common.base.Strings;
import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.InputStream;

/** Conditional requests to the API. */
final class EntityTags {
  private EntityTags() {}

  /** Gives a buffered response an ETag, and the status 304 if the client has that one. */
  static void tagResponse(Context http) throws IOException {
    InputStream content = http.resultInputStream();
    if (content == null || !content.markSupported() || http.statusCode() != 200) {
      return;
    }
    // A page with unchanged items can gain a next page.
    Hasher hasher =
        Hashing.sha256()
            .newHasher()
            .putUnencodedChars(Strings.nullToEmpty(http.res().getHeader("Link")));
    content.mark(Integer.MAX_VALUE);
    content.transferTo(Funnels.asOutputStream(hasher));
    content.reset();
    String tag = "\"" + hasher.hash() + "\"";
    http.header("ETag", "W/" + tag);
    if (Strings.nullToEmpty(http.header("If-None-Match")).contains(tag)) {
      http.status(304);
    }
  }
}
