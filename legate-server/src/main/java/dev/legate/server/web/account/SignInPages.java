package dev.legate.server.web.account;

import dev.legate.server.auth.SessionService;
import dev.legate.server.http.AccessControl;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** Sign-in with a token or a one-time link, and sign-out. None of them needs another site. */
public final class SignInPages {
  /** Browsers read a leading "//" or "/\" as the start of another host's name. */
  private static final Pattern LOCAL_URL = Pattern.compile("/(?![/\\\\])\\p{Graph}*");

  private final SessionService sessions;
  private final boolean oidcEnabled;
  private final PageRenderer pages;

  public SignInPages(SessionService sessions, boolean oidcEnabled, PageRenderer pages) {
    this.sessions = sessions;
    this.oidcEnabled = oidcEnabled;
    this.pages = pages;
  }

  public void registerRoutes(Routes routes) {
    routes.get("/login", AccessRule.PUBLIC, this::showForm);
    routes.post("/login", AccessRule.PUBLIC, this::signInWithToken);
    // Link previews in chat and mail programs fetch a URL, so only a POST consumes the link.
    routes.get(
        "/login/link",
        AccessRule.PUBLIC,
        request -> pages.render(request, "account/link", Map.of()));
    routes.post("/login/link", AccessRule.PUBLIC, this::signInWithLink);
    routes.post("/logout", AccessRule.AUTHENTICATED, this::signOut);
  }

  private void showForm(RequestContext request) {
    pages.render(
        request,
        "account/signIn",
        Map.of("oidcEnabled", oidcEnabled, "returnUrl", getReturnUrl(Form.fromQuery(request))));
  }

  private void signInWithToken(RequestContext request) {
    Form form = Form.fromBody(request);
    String cookie =
        sessions
            .signInWithToken(form.getTrimmed("token"), request.clientAddress())
            .orElseThrow(() -> HttpError.forbidden("This token is unknown, expired or revoked."));
    setSessionCookie(request, cookie, SessionService.SESSION_LIFETIME);
    pages.redirect(request, getReturnUrl(form));
  }

  private void signInWithLink(RequestContext request) {
    String cookie =
        sessions
            .redeemSignInLink(Form.fromBody(request).get("code"))
            .orElseThrow(() -> HttpError.forbidden("This link has expired or was already used."));
    setSessionCookie(request, cookie, SessionService.SESSION_LIFETIME);
    pages.redirect(request, "/");
  }

  private void signOut(RequestContext request) {
    sessions.signOut(Objects.requireNonNull(request.http().cookie(AccessControl.SESSION_COOKIE)));
    setSessionCookie(request, "", Duration.ZERO);
    pages.redirect(request, "/login");
  }

  private static void setSessionCookie(RequestContext request, String value, Duration lifetime) {
    request
        .http()
        .header(
            "Set-Cookie",
            "%s=%s; Path=/; Max-Age=%d; HttpOnly; SameSite=Lax%s"
                .formatted(
                    AccessControl.SESSION_COOKIE,
                    value,
                    lifetime.toSeconds(),
                    request.baseUrl().startsWith("https:") ? "; Secure" : ""));
  }

  private static String getReturnUrl(Form form) {
    String url = form.get("return_to");
    return LOCAL_URL.matcher(url).matches() ? url : "/";
  }
}
