package dev.legate.server.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.net.UrlEscapers;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Project;
import dev.legate.server.auth.Permission;
import dev.legate.server.catalog.proto.ProjectStatistics;
import dev.legate.server.http.RequestContext;
import java.time.Instant;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** Renders accounts and projects with every field that GitHub's schemas require. */
public final class GitHubJson {

  private static final ImmutableList<String> REPOSITORY_COLLECTIONS =
      ImmutableList.of(
          "contributors",
          "deployments",
          "downloads",
          "events",
          "forks",
          "hooks",
          "languages",
          "merges",
          "stargazers",
          "subscribers",
          "subscription",
          "tags",
          "teams");

  private static final ImmutableMap<String, String> REPOSITORY_URL_TEMPLATES =
      ImmutableMap.<String, String>builder()
          .put("archive_url", "/{archive_format}{/ref}")
          .put("assignees_url", "/assignees{/user}")
          .put("blobs_url", "/git/blobs{/sha}")
          .put("branches_url", "/branches{/branch}")
          .put("collaborators_url", "/collaborators{/collaborator}")
          .put("comments_url", "/comments{/number}")
          .put("commits_url", "/commits{/sha}")
          .put("compare_url", "/compare/{base}...{head}")
          .put("contents_url", "/contents/{+path}")
          .put("git_commits_url", "/git/commits{/sha}")
          .put("git_refs_url", "/git/refs{/sha}")
          .put("git_tags_url", "/git/tags{/sha}")
          .put("issue_comment_url", "/issues/comments{/number}")
          .put("issue_events_url", "/issues/events{/number}")
          .put("issues_url", "/issues{/number}")
          .put("keys_url", "/keys{/key_id}")
          .put("labels_url", "/labels{/name}")
          .put("milestones_url", "/milestones{/number}")
          .put("notifications_url", "/notifications{?since,all,participating}")
          .put("pulls_url", "/pulls{/number}")
          .put("releases_url", "/releases{/id}")
          .put("statuses_url", "/statuses/{sha}")
          .put("trees_url", "/git/trees{/sha}")
          .buildOrThrow();

  private final String baseUrl;
  private final String sshBaseUrl;

  /** Both URLs have no trailing slash, such as {@code https://host} and {@code ssh://git@host}. */
  public GitHubJson(String baseUrl, String sshBaseUrl) {
    this.baseUrl = baseUrl;
    this.sshBaseUrl = sshBaseUrl;
  }

  public static GitHubJson from(RequestContext request) {
    return new GitHubJson(request.baseUrl(), request.sshBaseUrl());
  }

  public static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }

  /** Formats in whole seconds, the only form that all GitHub clients parse. */
  public static String formatTime(long epochMillis) {
    return Instant.ofEpochSecond(epochMillis / 1000).toString();
  }

  public static String formatNodeId(String type, Object id) {
    return Base64.getEncoder().encodeToString((type + ":" + id).getBytes(UTF_8));
  }

  public static String formatReviewNodeId(Project project, int number) {
    return formatNodeId("PullRequest", project.getId() + "/" + number);
  }

  public static ObjectNode renderPermissions(Permission permission) {
    return createObject()
        .put("admin", permission.includes(Permission.ADMIN))
        .put("maintain", permission.includes(Permission.ADMIN))
        .put("push", permission.includes(Permission.WRITE))
        .put("triage", permission.includes(Permission.WRITE))
        .put("pull", permission.includes(Permission.READ));
  }

  public String getBaseUrl() {
    return baseUrl;
  }

  public String getApiUrl() {
    return baseUrl + "/api/v3";
  }

  public String getApiUrl(Project project) {
    return getApiUrl() + "/repos/" + project.getOwnerLogin() + "/" + project.getName();
  }

  public String getHtmlUrl(Project project) {
    return baseUrl + "/" + project.getOwnerLogin() + "/" + project.getName();
  }

  public String getSshUrl(Project project) {
    return sshBaseUrl + "/" + CatalogNames.formatFullName(project) + ".git";
  }

  /** Renders GitHub's "simple user". */
  public ObjectNode renderUser(Account account) {
    return renderUser(account.getId(), account.getLogin())
        .put("type", account.getType() == Account.Type.USER ? "User" : "Organization")
        .put("site_admin", account.getSiteAdmin());
  }

  /** Renders a "simple user" from what a record stores about its actor. */
  public ObjectNode renderUser(long id, String login) {
    // An imported user without an account has any name.
    String segment = UrlEscapers.urlPathSegmentEscaper().escape(login);
    String url = getApiUrl() + "/users/" + segment;
    return createObject()
        .put("login", login)
        .put("id", id)
        .put("node_id", formatNodeId("Account", id))
        .put("avatar_url", baseUrl + "/avatars/" + segment)
        .put("gravatar_id", "")
        .put("url", url)
        .put("html_url", baseUrl + "/" + segment)
        .put("followers_url", url + "/followers")
        .put("following_url", url + "/following{/other_user}")
        .put("gists_url", url + "/gists{/gist_id}")
        .put("starred_url", url + "/starred{/owner}{/repo}")
        .put("subscriptions_url", url + "/subscriptions")
        .put("organizations_url", url + "/orgs")
        .put("repos_url", url + "/repos")
        .put("events_url", url + "/events{/privacy}")
        .put("received_events_url", url + "/received_events")
        .put("type", "User")
        .put("site_admin", false);
  }

  /**
   * Renders a "full repository", without the caller's permissions.
   *
   * @param statistics null if the project's shard is unavailable
   */
  public ObjectNode renderRepository(
      Project project, Account owner, @Nullable ProjectStatistics statistics) {
    String url = getApiUrl(project);
    String htmlUrl = getHtmlUrl(project);
    String fullName = project.getOwnerLogin() + "/" + project.getName();
    boolean isPrivate = project.getVisibility() == Project.Visibility.PRIVATE;
    ObjectNode json =
        createObject()
            .put("id", project.getId())
            .put("node_id", formatNodeId("Repository", project.getId()))
            .put("name", project.getName())
            .put("full_name", fullName)
            .put("description", Strings.emptyToNull(project.getDescription()))
            .put("private", isPrivate)
            .put("visibility", isPrivate ? "private" : "internal")
            .put("archived", project.getLifecycle() == Project.Lifecycle.ARCHIVED)
            .put("max_blob_bytes", project.getMaxBlobBytes())
            .put("allow_merge_commit", !project.getMergeCommitDisabled())
            .put("allow_squash_merge", !project.getSquashDisabled())
            .put("allow_rebase_merge", !project.getRebaseDisabled())
            .put("default_branch", project.getDefaultBranch())
            .put("url", url)
            .put("html_url", htmlUrl)
            .put("clone_url", htmlUrl + ".git")
            .put("git_url", htmlUrl + ".git")
            .put("svn_url", htmlUrl)
            .put("ssh_url", getSshUrl(project))
            .put("created_at", formatTime(project.getCreatedAtMillis()))
            .put("updated_at", formatTime(project.getUpdatedAtMillis()))
            .put(
                "pushed_at",
                statistics == null ? null : formatTime(getPushTime(project, statistics)))
            .put("size", statistics == null ? null : Math.ceilDiv(statistics.getSizeBytes(), 1024));
    json.set("owner", renderUser(owner));
    project.getTopicsList().forEach(json.putArray("topics")::add);
    REPOSITORY_COLLECTIONS.forEach(name -> json.put(name + "_url", url + "/" + name));
    REPOSITORY_URL_TEMPLATES.forEach((field, suffix) -> json.put(field, url + suffix));
    return putAbsentFeatures(json);
  }

  /** As on GitHub, a project without a push reports the time of its creation. */
  public static long getPushTime(Project project, ProjectStatistics statistics) {
    return Math.max(project.getCreatedAtMillis(), statistics.getPushedAtMillis());
  }

  private static ObjectNode putAbsentFeatures(ObjectNode repository) {
    return repository
        .put("fork", false)
        .put("disabled", false)
        .put("has_discussions", false)
        .put("has_downloads", false)
        .put("has_issues", false)
        .put("has_pages", false)
        .put("has_projects", false)
        .put("has_wiki", false)
        .put("forks", 0)
        .put("forks_count", 0)
        .put("network_count", 0)
        .put("open_issues", 0)
        .put("open_issues_count", 0)
        .put("stargazers_count", 0)
        .put("subscribers_count", 0)
        .put("watchers", 0)
        .put("watchers_count", 0)
        .putNull("homepage")
        .putNull("language")
        .putNull("license")
        .putNull("mirror_url");
  }
}
