package dev.legate.server.web.page;

import com.google.common.collect.ImmutableMap;
import java.util.Locale;
import java.util.Optional;

/** The file types that pages display as images. */
public final class ImageTypes {
  private static final ImmutableMap<String, String> MEDIA_TYPES =
      ImmutableMap.of(
          ".avif",
          "image/avif",
          ".gif",
          "image/gif",
          ".ico",
          "image/x-icon",
          ".jpeg",
          "image/jpeg",
          ".jpg",
          "image/jpeg",
          ".png",
          "image/png",
          ".svg",
          "image/svg+xml",
          ".webp",
          "image/webp");

  private ImageTypes() {}

  public static Optional<String> findMediaType(String path) {
    String extension = path.substring(Math.max(0, path.lastIndexOf('.')));
    return Optional.ofNullable(MEDIA_TYPES.get(extension.toLowerCase(Locale.ROOT)));
  }

  public static boolean isImage(String path) {
    return findMediaType(path).isPresent();
  }
}
