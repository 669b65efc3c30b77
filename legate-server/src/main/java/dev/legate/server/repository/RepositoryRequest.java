package dev.legate.server.repository;

import static com.google.common.base.Strings.nullToEmpty;

import dev.legate.cluster.ProjectHandle;
import dev.legate.core.ProjectView;
import dev.legate.core.alias.AliasView;
import dev.legate.core.proto.Account;
import dev.legate.core.proto.Project;
import dev.legate.core.ref.RefView;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Permission;
import dev.legate.server.browse.BrowseService;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.browse.HistoryTimeoutException;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.git.RefFormat;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.RouteHandler;
import dev.legate.storage.LegateRepository;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.Repository;

/** A request together with one consistent snapshot of its project. */
record RepositoryRequest(
    RequestContext context, ProjectHandle project, Repository repository, BrowseService browser) {
  static final String PATH = "/api/v3/repos/{owner}/{repo}";
  static final AccessRule READ = AccessRule.project(Permission.READ);
  static final AccessRule WRITE = AccessRule.project(Permission.WRITE);
  static final AccessRule ADMIN = AccessRule.project(Permission.ADMIN);

  interface Handler {
    void handle(RepositoryRequest request) throws IOException;
  }

  /** Adapts handlers to routes by opening the project for the duration of each request. */
  record Opener(Federation federation, BrowseService browser) {
    RouteHandler wrap(Handler handler) {
      return context -> serve(context, handler);
    }

    void serve(RequestContext context, Handler handler) throws IOException {
      Project settings = context.access().project();
      try (ProjectHandle project = BranchReads.readProject(federation, context);
          Repository repository =
              new LegateRepository(
                  project.objects(),
                  context.access().getAliases(project.view()),
                  settings.getDefaultBranch())) {
        handler.handle(new RepositoryRequest(context, project, repository, browser));
      } catch (HistoryTimeoutException e) {
        throw HttpError.invalid(String.valueOf(e.getMessage()));
      }
    }
  }

  ProjectView view() {
    return project.view();
  }

  AliasView getAliases() {
    return context.access().getAliases(view());
  }

  /** Returns the refs as the caller sees them. */
  RefView refs() {
    return getAliases().refs();
  }

  String getDefaultBranch() {
    return context.access().project().getDefaultBranch();
  }

  String getApiUrl() {
    return GitHubJson.from(context).getApiUrl(context.access().project());
  }

  String getHtmlUrl() {
    return GitHubJson.from(context).getHtmlUrl(context.access().project());
  }

  CommitJson createCommitJson() {
    return new CommitJson(GitHubJson.from(context), context.access().project());
  }

  CommitInfo resolveCommit(String revision) throws IOException {
    return browser
        .resolveCommit(repository, revision)
        .orElseThrow(() -> HttpError.notFound("No commit found for " + revision));
  }

  /** Returns the Git type code of the object with the full hexadecimal ID {@code sha}. */
  Optional<Integer> findObjectType(String sha) {
    try {
      return RefFormat.isObjectId(sha)
          ? Optional.of(repository.open(ObjectId.fromString(sha)).getType())
          : Optional.empty();
    } catch (MissingObjectException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  boolean isPaged() {
    return context.queryParam("page").isPresent() || context.queryParam("per_page").isPresent();
  }

  /** Returns whether the client asks for one of GitHub's media types, such as {@code diff}. */
  boolean acceptsMediaType(String format) {
    return nullToEmpty(context.http().header("Accept")).contains("." + format);
  }

  /** Returns the caller as an author or committer. */
  PersonIdent createCallerIdent() {
    Account user = context.principal().user();
    return new PersonIdent(
        user.getDisplayName().isBlank() ? user.getLogin() : user.getDisplayName(), user.getEmail());
  }
}
