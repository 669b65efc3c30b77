package dev.legate.server.web.account;

import dev.legate.server.auth.SessionService;
import dev.legate.server.http.AccessControl;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import java.util.Map;
import java.util.Objects;

/** Sign-in with a token or a one-time link, and sign-out. None of them needs another site. */
public final class SignInPages {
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
    pages.render(request, "account/signIn", Map.of("oidcEnabled", oidcEnabled));
  }

  private void signInWithToken(RequestContext request) {
    Form form = Form.fromBody(request);
    String cookie =
        sessions
            .signInWithToken(form.getTrimmed("token"), request.clientAddress())
            .orElseThrow(() ->
                HttpError.forbidden(
                    "This token is unknown, expired or revoked, or its user is suspended."));
    SignInResponses.setSessionCookie(request, cookie);
    pages.redirect(request, SignInResponses.sanitizeReturnUrl(form.get("return_to")));
  }

  private void signInWithLink(RequestContext request) {
    String cookie =
        sessions
            .redeemSignInLink(Form.fromBody(request).get("code"))
            .orElseThrow(() -> HttpError.forbidden("This link has expired or was already used."));
    SignInResponses.setSessionCookie(request, cookie);
    pages.redirect(request, "/");
  }

  private void signOut(RequestContext request) {
    sessions.signOut(Objects.requireNonNull(request.http().cookie(AccessControl.SESSION_COOKIE)));
    SignInResponses.deleteCookie(request, AccessControl.SESSION_COOKIE);
    pages.redirect(request, "/login");
  }
}
