package dev.legate.server.catalog;

import static dev.legate.server.http.AccessRule.AUTHENTICATED;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Grant;
import dev.legate.core.proto.Membership;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.auth.Catalog;
import dev.legate.server.catalog.proto.ProjectStatistics;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.PageRequest;
import dev.legate.server.http.Parameters;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** REST routes that list and search the projects that the caller can read. */
final class ProjectListRoutes {
  private static final ImmutableList<String> SORT_KEYS =
      ImmutableList.of("full_name", "created", "updated", "pushed");

  private final Catalog catalog;
  private final ProjectService projects;
  private final ProjectStatisticsReader statistics;
  private final ProjectResponses responses;

  ProjectListRoutes(
      Catalog catalog,
      ProjectService projects,
      ProjectStatisticsReader statistics,
      ProjectResponses responses) {
    this.catalog = catalog;
    this.projects = projects;
    this.statistics = statistics;
    this.responses = responses;
  }

  void register(Routes routes) {
    routes.get("/api/v3/user/repos", AUTHENTICATED, this::listForCaller);
    routes.get("/api/v3/users/{login}/repos", AUTHENTICATED, this::listByOwner);
    routes.get("/api/v3/orgs/{login}/repos", AUTHENTICATED, this::listByOwner);
    routes.get("/api/v3/repositories", AUTHENTICATED, this::listById);
    routes.get("/api/v3/search/repositories", AUTHENTICATED, this::searchProjects);
  }

  private void listForCaller(RequestContext request) {
    long sinceMillis = Parameters.readTimeMillis(request, "since").orElse(0L);
    long beforeMillis = Parameters.readTimeMillis(request, "before").orElse(Long.MAX_VALUE);
    long callerId = request.principal().id();
    Predicate<Project> ownership =
        switch (readType(request).orElse("all")) {
          case "owner" -> project -> project.getOwnerId() == callerId;
          case "member" -> project -> project.getOwnerId() != callerId;
          default -> _ -> true;
        };
    respondSorted(
        request,
        projects
            .streamProjects(request.principal())
            .filter(ownership)
            .filter(
                request
                    .queryParam("affiliation")
                    .map(names -> parseAffiliations(names, callerId))
                    .orElse(_ -> true))
            .filter(project ->
                project.getUpdatedAtMillis() >= sinceMillis
                    && project.getUpdatedAtMillis() < beforeMillis));
  }

  private void listByOwner(RequestContext request) {
    Account owner = catalog.syncView().requireAccount(request.pathParam("login"));
    String type = readType(request).orElse("owner");
    if (owner.getType() == Account.Type.USER && (type.equals("member") || type.equals("all"))) {
      respondSorted(
          request,
          projects
              .streamProjects(request.principal())
              .filter(
                  parseAffiliations(
                      type.equals("all") ? "owner,collaborator" : "collaborator", owner.getId())));
    } else {
      respondSorted(request, projects.streamProjects(request.principal(), owner));
    }
  }

  private void listById(RequestContext request) {
    long sinceId = Parameters.readSinceId(request);
    // Sorting what a user can read is far cheaper than checking the permission in every project.
    Stream<Project> readable =
        request.principal().isSiteAdmin()
            ? catalog
                .syncView()
                .streamProjectsById(sinceId)
                .filter(project -> project.getLifecycle() != Project.Lifecycle.DELETED)
            : projects
                .streamProjects(request.principal())
                .filter(project -> project.getId() > sinceId)
                .sorted(Comparator.comparingLong(Project::getId));
    responses.respondPage(request, readable.filter(readKindFilter(request)));
  }

  private void searchProjects(RequestContext request) {
    String query = request.queryParam("q").orElseThrow(() -> HttpError.invalid("q is required"));
    List<Project> matches =
        sortProjects(
                request,
                "order",
                projects.streamProjects(request.principal()).filter(ProjectQuery.parse(query)))
            .toList();
    PageRequest page = request.page();
    ObjectNode result =
        Json.object().put("total_count", matches.size()).put("incomplete_results", false);
    ArrayNode items = result.putArray("items");
    responses
        .renderProjects(request, matches.stream().skip(page.offset()).limit(page.size()).toList())
        .forEach(item -> items.add(item.put("score", 1)));
    request.setPageLinks(matches.size());
    request.respond(result);
  }

  private void respondSorted(RequestContext request, Stream<Project> byName) {
    responses.respondPage(
        request, sortProjects(request, "direction", byName.filter(readKindFilter(request))));
  }

  /** The default order is that of the catalog's indexes, so it reads only the requested page. */
  private Stream<Project> sortProjects(
      RequestContext request, String orderParameter, Stream<Project> byName) {
    String key = Parameters.readChoice(request, "sort", SORT_KEYS).orElse("full_name");
    ScanOrder order =
        Parameters.readOrder(request, orderParameter)
            .orElse(key.equals("full_name") ? ScanOrder.ASCENDING : ScanOrder.DESCENDING);
    Stream<Project> ascending =
        switch (key) {
          case "created" -> byName.sorted(Comparator.comparingLong(Project::getCreatedAtMillis));
          case "updated" -> byName.sorted(Comparator.comparingLong(Project::getUpdatedAtMillis));
          case "pushed" -> sortByPushTime(byName.toList());
          default -> byName;
        };
    return order == ScanOrder.ASCENDING ? ascending : ascending.toList().reversed().stream();
  }

  private Stream<Project> sortByPushTime(List<Project> candidates) {
    Map<Long, ProjectStatistics> statisticsById = statistics.readAll(candidates);
    return candidates.stream()
        .map(project -> {
          ProjectStatistics found = statisticsById.get(project.getId());
          if (found == null) {
            throw new RefusedException(
                Code.UNAVAILABLE,
                "sort=pushed needs the shard of %s, which is unavailable or at a disconnected site"
                    .formatted(CatalogNames.formatFullName(project)));
          }
          return Map.entry(GitHubJson.getPushTime(project, found), project);
        })
        .sorted(Map.Entry.comparingByKey())
        .map(Map.Entry::getValue);
  }

  /** Matches the projects to which the user has any of the comma-separated affiliations. */
  private Predicate<Project> parseAffiliations(String names, long userId) {
    CatalogView view = catalog.view();
    Set<Long> grantedIds =
        view.streamGrantsTo(userId, 0).map(Grant::getProjectId).collect(Collectors.toSet());
    Set<Long> organizationIds =
        view.listMemberships(userId).stream()
            .map(Membership::getOrganizationId)
            .collect(Collectors.toSet());
    Map<String, Predicate<Project>> choices =
        Map.of(
            "owner", project -> project.getOwnerId() == userId,
            "collaborator",
                project -> project.getOwnerId() != userId && grantedIds.contains(project.getId()),
            "organization_member", project -> organizationIds.contains(project.getOwnerId()));
    return Splitter.on(',')
        .trimResults()
        .splitToStream(names)
        .map(name -> Parameters.parseChoice("affiliation", name, choices))
        .distinct()
        .reduce(_ -> false, Predicate::or);
  }

  private static Optional<String> readType(RequestContext request) {
    return Parameters.readChoice(
        request,
        "type",
        List.of("all", "owner", "member", "sources", "forks", "private", "internal", "public"));
  }

  /** Applies {@code visibility}, and the values of {@code type} that name no relation to a user. */
  private static Predicate<Project> readKindFilter(RequestContext request) {
    return createKindFilter(readType(request).orElse("all"))
        .and(
            createKindFilter(
                Parameters.readChoice(
                        request, "visibility", List.of("all", "private", "internal", "public"))
                    .orElse("all")));
  }

  private static Predicate<Project> createKindFilter(String kind) {
    return switch (kind) {
      case "forks" -> _ -> false;
      case "private", "internal", "public" -> ProjectQuery.parse("is:" + kind);
      default -> _ -> true;
    };
  }
}
