package dev.legate.server.web.account;

import dev.legate.server.auth.SessionService;
import dev.legate.server.http.AccessControl;
import dev.legate.server.http.RequestContext;
import java.time.Duration;
import java.util.regex.Pattern;

/** The cookies and the return URL that all ways of signing in share. */
final class SignInResponses {
  /** Browsers read a leading "//" or "/\" as the start of another host's name. */
  private static final Pattern LOCAL_URL = Pattern.compile("/(?![/\\\\])\\p{Graph}*");

  private SignInResponses() {}

  /** Returns {@code url} if it is a page of this site, and otherwise the dashboard. */
  static String sanitizeReturnUrl(String url) {
    return LOCAL_URL.matcher(url).matches() ? url : "/";
  }

  static void setSessionCookie(RequestContext request, String value) {
    setCookie(request, AccessControl.SESSION_COOKIE, value, SessionService.SESSION_LIFETIME);
  }

  static void deleteCookie(RequestContext request, String name) {
    setCookie(request, name, "", Duration.ZERO);
  }

  static void setCookie(RequestContext request, String name, String value, Duration lifetime) {
    String secure = request.baseUrl().startsWith("https:") ? "; Secure" : "";
    request
        .http()
        .res()
        .addHeader(
            "Set-Cookie",
            "%s=%s; Path=/; Max-Age=%d; HttpOnly; SameSite=Lax%s"
                .formatted(name, value, lifetime.toSeconds(), secure));
  }
}
