package dev.legate.server.http;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Recognizes the addresses of Gerrit's changes. Routes for them would hide the pages of an owner
 * who is named "c".
 */
public final class GerritUrls {
  /** The page that finds a change by {@code number} and the optional {@code project}. */
  public static final String LOOKUP_PATH = "/-/change";

  private static final Pattern CHANGE_PATH =
      Pattern.compile("/c/(?:(?<project>[\\w./%-]+)/\\+/)?(?<number>\\d{1,9})(?:/.*)?");

  private GerritUrls() {}

  /** Returns whether {@code request} is for such an address and is answered. */
  static boolean redirectIfChange(RequestContext request) {
    Matcher path = CHANGE_PATH.matcher(request.http().path());
    if (!path.matches()) {
      return false;
    }
    String project = path.group("project") == null ? "" : "&project=" + path.group("project");
    request
        .http()
        .status(302)
        .header("Location", LOOKUP_PATH + "?number=" + path.group("number") + project);
    return true;
  }
}
