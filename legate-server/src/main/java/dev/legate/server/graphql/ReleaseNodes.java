package dev.legate.server.graphql;

import dev.legate.core.proto.Release;
import dev.legate.core.release.Releases;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.HttpError;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** The releases of a project. */
record ReleaseNodes(QueryContext context, ProjectAccess access) {
  Optional<GraphObject> findRelease(Arguments arguments) {
    return readReleases(releases -> releases.findByTag(arguments.getString("tagName")))
        .filter(this::isVisible)
        .map(this::renderRelease);
  }

  GraphObject listReleases(Arguments arguments) {
    if (arguments.getObject("orderBy").getString("direction").equals("ASC")) {
      throw HttpError.invalid("Releases are listed only in descending order");
    }
    int offset = Connections.getOffset(arguments);
    int pageSize = Connections.getPageSize(arguments);
    List<Release> page =
        readReleases(releases -> releases.listReleases(this::isVisible, offset, pageSize + 1));
    return Connections.createPage(
        offset,
        offset + page.size(),
        page.stream().limit(pageSize).map(this::renderRelease).toList());
  }

  private GraphObject renderRelease(Release release) {
    String createdAt = GitHubJson.formatTime(release.getCreated().getTimeMillis());
    return new GraphObject()
        .put("databaseId", release.getId())
        .put("name", release.getName())
        .put("tagName", release.getTagName())
        .put("isDraft", release.getDraft())
        .put("isPrerelease", release.getPrerelease())
        .put("createdAt", createdAt)
        .put(
            "publishedAt",
            release.getDraft()
                ? null
                : GitHubJson.formatTime(Releases.getPublication(release).getTimeMillis()))
        .compute(
            "isLatest",
            _ -> readReleases(Releases::findLatest).filter(release::equals).isPresent());
  }

  private boolean isVisible(Release release) {
    return Releases.isVisible(release, access.has(Permission.WRITE));
  }

  private <T> T readReleases(Function<Releases, T> query) {
    return context.readProject(access, snapshot -> query.apply(new Releases(snapshot.project())));
  }
}
