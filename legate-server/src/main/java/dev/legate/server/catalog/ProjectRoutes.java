package dev.legate.server.catalog;

import static com.google.common.base.Strings.nullToEmpty;
import static dev.legate.server.http.AccessRule.AUTHENTICATED;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.base.Ascii;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.UpdateProject;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** REST routes that create, change and delete projects. */
final class ProjectRoutes {
  private final Catalog catalog;
  private final ProjectService projects;
  private final ProjectResponses responses;

  private record ProjectSettings(
      @Nullable String owner,
      @Nullable String name,
      @Nullable String description,
      @JsonProperty("private") @Nullable Boolean isPrivate,
      @Nullable String visibility,
      @Nullable String defaultBranch,
      @Nullable Boolean archived,
      @Nullable Boolean allowMergeCommit,
      @Nullable Boolean allowSquashMerge,
      @Nullable Boolean allowRebaseMerge,
      @Nullable Long maxBlobBytes,
      boolean autoInit) {

    /** Nothing is readable without credentials, so GitHub's "public" means internal. */
    Optional<Project.Visibility> resolveVisibility() {
      if (visibility == null) {
        return Optional.ofNullable(isPrivate)
            .map(value -> value ? Project.Visibility.PRIVATE : Project.Visibility.INTERNAL);
      }
      return switch (visibility) {
        case "private" -> Optional.of(Project.Visibility.PRIVATE);
        case "internal", "public" -> Optional.of(Project.Visibility.INTERNAL);
        default -> throw HttpError.invalid("visibility must be private or internal: " + visibility);
      };
    }
  }

  private record Transfer(@Nullable String newOwner) {}

  private record Topics(List<String> names) {
    Topics {
      names = names.stream().map(Ascii::toLowerCase).distinct().toList();
    }
  }

  ProjectRoutes(Catalog catalog, ProjectService projects, ProjectResponses responses) {
    this.catalog = catalog;
    this.projects = projects;
    this.responses = responses;
  }

  void register(Routes routes) {
    routes.post("/api/v3/user/repos", AUTHENTICATED, this::createProject);
    routes.post("/api/v3/orgs/{org}/repos", AUTHENTICATED, this::createProject);
    routes.post("/api/legate/v1/repos", AUTHENTICATED, this::createProject);
    routes.get("/api/legate/v1/deleted-repos", AccessRule.SITE_ADMIN, this::listDeletedProjects);
    routes.post(
        "/api/legate/v1/deleted-repos/{id}/restore", AccessRule.SITE_ADMIN, this::restoreProject);

    String project = "/api/v3/repos/{owner}/{repo}";
    AccessRule read = AccessRule.projectMetadata(Permission.READ);
    AccessRule admin = AccessRule.projectMetadata(Permission.ADMIN);
    routes.get(
        project,
        read,
        request -> responses.respondProject(request, 200, readCurrentProject(request)));
    routes.patch(project, admin, this::updateProject);
    routes.delete(project, admin, this::deleteProject);
    routes.post(project + "/transfer", admin, this::transferProject);
    routes.get(
        project + "/topics",
        read,
        request -> request.respond(new Topics(readCurrentProject(request).getTopicsList())));
    routes.put(project + "/topics", admin, this::replaceTopics);

    String formerNames = "/api/legate/v1/repos/{owner}/{repo}/former-names";
    routes.get(formerNames, admin, this::listFormerNames);
    routes.delete(formerNames + "/{former_owner}/{former_name}", admin, this::releaseFormerName);
  }

  private void createProject(RequestContext request) {
    ProjectSettings body = readSettings(request);
    if (body.autoInit()) {
      throw HttpError.invalid("auto_init is not supported; push or create the first file instead");
    }
    String owner = requireNonNullElse(body.owner(), request.principal().login());
    Project settings =
        Project.newBuilder()
            .setOwnerLogin(request.http().pathParamMap().getOrDefault("org", owner))
            .setName(nullToEmpty(body.name()))
            .setDescription(nullToEmpty(body.description()))
            .setVisibility(body.resolveVisibility().orElse(Project.Visibility.PRIVATE))
            .setDefaultBranch(nullToEmpty(body.defaultBranch()))
            .setMaxBlobBytes(requireNonNullElse(body.maxBlobBytes(), 0L))
            .setMergeCommitDisabled(Boolean.FALSE.equals(body.allowMergeCommit()))
            .setSquashDisabled(Boolean.FALSE.equals(body.allowSquashMerge()))
            .setRebaseDisabled(Boolean.FALSE.equals(body.allowRebaseMerge()))
            .build();
    ProjectAccess access =
        projects.createProject(request.principal(), settings, request.requestId());
    responses.respondProject(request, 201, access.project());
  }

  private void updateProject(RequestContext request) {
    ProjectSettings body = readSettings(request);
    UpdateProject.Builder update = UpdateProject.newBuilder();
    Optional.ofNullable(body.name()).ifPresent(update::setName);
    Optional.ofNullable(body.description()).ifPresent(update::setDescription);
    Optional.ofNullable(body.defaultBranch()).ifPresent(update::setDefaultBranch);
    Optional.ofNullable(body.allowMergeCommit()).ifPresent(update::setAllowMergeCommit);
    Optional.ofNullable(body.allowSquashMerge()).ifPresent(update::setAllowSquash);
    Optional.ofNullable(body.allowRebaseMerge()).ifPresent(update::setAllowRebase);
    Optional.ofNullable(body.maxBlobBytes()).ifPresent(update::setMaxBlobBytes);
    body.resolveVisibility().ifPresent(update::setVisibility);
    if (body.archived() != null || body.defaultBranch() != null) {
      request.markCompoundWrite();
    }
    Project project =
        body.archived() == null
            ? projects.updateProject(request.access(), update, request.requestId())
            : projects.setArchived(request.access(), body.archived(), update, request.requestId());
    responses.respondProject(request, 200, project);
  }

  private void deleteProject(RequestContext request) {
    Project project = projects.deleteProject(request.access(), request.requestId());
    if (project.getLifecycle() == Project.Lifecycle.DELETED) {
      request.respondNoContent();
    } else {
      request.respond(
          202,
          Json.object()
              .put("message", "The deletion completes when every site has stopped writing"));
    }
  }

  private void transferProject(RequestContext request) {
    Parameters.rejectFields(request, "new_name", "team_ids");
    String owner = nullToEmpty(request.readBody(Transfer.class).newOwner());
    responses.respondProject(
        request, 202, projects.transferProject(request.access(), owner, request.requestId()));
  }

  private void replaceTopics(RequestContext request) {
    Topics topics = request.readBody(Topics.class);
    projects.updateProject(
        request.access(),
        UpdateProject.newBuilder()
            .setTopics(UpdateProject.Topics.newBuilder().addAllNames(topics.names())),
        request.requestId());
    request.respond(topics);
  }

  private void listFormerNames(RequestContext request) {
    request.respondPage(
        projects.listFormerNames(request.access()),
        name -> Json.object().put("owner", name.getOwnerLogin()).put("name", name.getName()));
  }

  private void releaseFormerName(RequestContext request) {
    projects.releaseFormerName(
        request.access(),
        request.pathParam("former_owner"),
        request.pathParam("former_name"),
        request.requestId());
    request.respondNoContent();
  }

  private void listDeletedProjects(RequestContext request) {
    responses.respondPage(request, projects.streamDeletedProjects(request.principal()));
  }

  private void restoreProject(RequestContext request) {
    responses.respondProject(
        request,
        200,
        projects.restoreProject(
            request.principal(), request.pathParamAsLong("id"), request.requestId()));
  }

  /** Authorization may have used a stale copy, but a client must read its own writes. */
  private Project readCurrentProject(RequestContext request) {
    return catalog.syncView().requireProject(request.access().projectId());
  }

  /** Refuses GitHub's settings that would add content, grant access or restrict commits. */
  private static ProjectSettings readSettings(RequestContext request) {
    Parameters.rejectFields(
        request,
        "team_id",
        "gitignore_template",
        "license_template",
        "is_template",
        "delete_branch_on_merge",
        "web_commit_signoff_required",
        "merge_commit_title",
        "merge_commit_message",
        "squash_merge_commit_title",
        "squash_merge_commit_message");
    Parameters.rejectFieldValue(request, "false", List.of("allow_auto_merge"));

    return request.readBody(ProjectSettings.class);
  }
}
