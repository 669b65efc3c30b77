package dev.legate.server.web.page;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import dev.legate.core.proto.Project;
import org.eclipse.jgit.lib.AnyObjectId;

/** Builds the URLs of pages. They are relative to the host, so they work on any node. */
public final class Urls {
  private static final Escaper ESCAPER = new PercentEscaper("-._~/", false);

  private Urls() {}

  public static String toProject(Project project) {
    return "/" + project.getOwnerLogin() + "/" + project.getName();
  }

  public static String toReview(Project project, int number) {
    return toProject(project) + "/pull/" + number;
  }

  public static String toCommit(Project project, AnyObjectId id) {
    return toProject(project) + "/commit/" + id.name();
  }

  public static String toComparison(Project project, String base, String head) {
    return toProject(project) + "/compare/" + encodePath(base + "..." + head);
  }

  /** Returns the URL of {@code path} in {@code view}: tree, blob, raw, blame or commits. */
  public static String toPath(Project project, String view, String revision, String path) {
    return toProject(project)
        + "/"
        + view
        + "/"
        + encodePath(path.isEmpty() ? revision : revision + "/" + path);
  }

  /** Returns whether a URL from a user is safe as the destination of a link. */
  public static boolean isHttpUrl(String url) {
    return url.startsWith("https://") || url.startsWith("http://");
  }

  public static String encodePath(String path) {
    return ESCAPER.escape(path);
  }

  public static String addParameter(String url, String name, Object value) {
    return url
        + (url.contains("?") ? "&" : "?")
        + ESCAPER.escape(name)
        + "="
        + ESCAPER.escape(value.toString());
  }
}
