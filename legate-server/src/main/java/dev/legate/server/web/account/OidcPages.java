package dev.legate.server.web.account;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.BaseEncoding;
import dev.legate.server.auth.OidcService;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.Secrets;
import dev.legate.server.auth.SessionService;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import java.net.URI;
import java.time.Duration;

/** Sign-in through OpenID Connect. The flow's state is in cookies, so any node can finish it. */
public final class OidcPages {
  private static final String CALLBACK_PATH = "/login/oidc/callback";
  private static final String FLOW_COOKIE = "legate_oidc_flow";
  private static final String RETURN_COOKIE = "legate_oidc_return";
  private static final Duration FLOW_LIFETIME = Duration.ofMinutes(10);
  private static final BaseEncoding COOKIE_ENCODING = BaseEncoding.base64Url().omitPadding();

  private final OidcService oidc;
  private final SessionService sessions;
  private final PageRenderer pages;

  public OidcPages(OidcService oidc, SessionService sessions, PageRenderer pages) {
    this.oidc = oidc;
    this.sessions = sessions;
    this.pages = pages;
  }

  public void registerRoutes(Routes routes) {
    routes.get("/login/oidc", AccessRule.PUBLIC, this::beginSignIn);
    routes.get(CALLBACK_PATH, AccessRule.PUBLIC, this::finishSignIn);
  }

  private void beginSignIn(RequestContext request) {
    String flowSecret = Secrets.generateSecret();
    URI providerUrl = oidc.beginSignIn(getCallbackUrl(request), flowSecret);
    String returnUrl =
        COOKIE_ENCODING.encode(Form.fromQuery(request).get("return_to").getBytes(UTF_8));
    SignInResponses.setCookie(request, FLOW_COOKIE, flowSecret, FLOW_LIFETIME);
    SignInResponses.setCookie(request, RETURN_COOKIE, returnUrl, FLOW_LIFETIME);
    pages.redirect(request, providerUrl.toString());
  }

  private void finishSignIn(RequestContext request) {
    Form query = Form.fromQuery(request);
    String flowSecret = request.http().cookie(FLOW_COOKIE);
    if (flowSecret == null || flowSecret.isEmpty()) {
      throw HttpError.forbidden("This sign-in has expired or was started in another browser.");
    }
    if (query.has("error")) {
      throw HttpError.forbidden("The identity provider refused the sign-in: " + query.get("error"));
    }
    Principal user =
        oidc.finishSignIn(
            getCallbackUrl(request), flowSecret, query.get("state"), query.get("code"));
    SignInResponses.setSessionCookie(request, sessions.createSession(user));
    SignInResponses.deleteCookie(request, FLOW_COOKIE);
    SignInResponses.deleteCookie(request, RETURN_COOKIE);
    pages.redirect(request, SignInResponses.sanitizeReturnUrl(readReturnUrl(request)));
  }

  private static String readReturnUrl(RequestContext request) {
    String cookie = request.http().cookie(RETURN_COOKIE);
    return cookie != null && COOKIE_ENCODING.canDecode(cookie)
        ? new String(COOKIE_ENCODING.decode(cookie), UTF_8)
        : "";
  }

  private static URI getCallbackUrl(RequestContext request) {
    return URI.create(request.baseUrl() + CALLBACK_PATH);
  }
}
