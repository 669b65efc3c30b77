package dev.legate.server.web.page;

import dev.legate.core.proto.Project;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.federation.Federation;
import dev.legate.federation.PeerState;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.http.RequestContext;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** What every template may know about the request: the user, the project and the site. */
public final class Page {
  private final RequestContext request;
  private final Federation federation;
  private final StaticAssets assets;

  Page(RequestContext request, Federation federation, StaticAssets assets) {
    this.request = request;
    this.federation = federation;
    this.assets = assets;
  }

  public boolean isSignedIn() {
    return request.findPrincipal().isPresent();
  }

  public Principal user() {
    return request.principal();
  }

  public ProjectAccess access() {
    return request.access();
  }

  public String projectUrl() {
    return Urls.toProject(access().project());
  }

  public String cloneUrl() {
    return request.baseUrl() + projectUrl() + ".git";
  }

  public String sshUrl() {
    return request.sshBaseUrl();
  }

  public String path() {
    return request.http().path();
  }

  /** Returns a query parameter, or "" if it is absent. */
  public String getParameter(String name) {
    return request.queryParam(name).orElse("");
  }

  public String csrfToken() {
    return request.csrfToken();
  }

  public String theme() {
    return Objects.requireNonNullElse(request.http().cookie("theme"), "system");
  }

  public String getAssetUrl(String name) {
    return assets.getUrl(name);
  }

  public String site() {
    return federation.site();
  }

  /** Returns the replica at which the user is, if the primary renders this page for it. */
  public Optional<String> findRelayingSite() {
    return request.findRelayingSite();
  }

  /** Returns how this site stores {@code project}. */
  public SubscriptionMode getSubscriptionMode(Project project) {
    return federation.getSubscriptionMode(project.getId());
  }

  public String primary() {
    return federation.primary();
  }

  public List<PeerState> peers() {
    return federation.peers();
  }

  public boolean isReachable(String site) {
    return federation.isConnected(site);
  }

  /** Returns the names of the unreachable sites, separated by spaces. */
  public String formatUnreachableSites() {
    return String.join(
        " ", federation.sites().stream().filter(site -> !isReachable(site)).toList());
  }
}
