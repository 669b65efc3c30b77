package dev.legate.server.graphql;

import static com.google.common.base.Strings.emptyToNull;

import dev.legate.core.proto.Account;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ReviewUser;
import dev.legate.core.proto.Team;
import dev.legate.server.auth.TokenScope;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.HttpError;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Users, organizations and teams. */
record AccountNodes(QueryContext context) {
  GraphObject resolveLogin(String login, Account.Type type) {
    context.principal().requireScope(TokenScope.READ_ORG);
    return context
        .services()
        .catalog()
        .findInSite(view -> view.findAccount(login))
        .filter(account -> account.getType() == type)
        .map(this::renderAccount)
        // gh recognizes this text.
        .orElseThrow(() ->
            HttpError.notFound(
                "Could not resolve to %s with the login of '%s'."
                    .formatted(type == Account.Type.USER ? "a User" : "an Organization", login)));
  }

  Optional<GraphObject> findOwner(String login) {
    context.principal().requireScope(TokenScope.READ_ORG);
    return context
        .services()
        .catalog()
        .findInSite(view -> view.findAccount(login))
        .map(this::renderAccount);
  }

  GraphObject renderUser(ReviewUser user) {
    return context
        .services()
        .catalog()
        .findInSite(view -> view.findAccount(user.getId()))
        .map(this::renderAccount)
        .orElseGet(() -> new GraphObject("Bot").put("login", user.getLogin()));
  }

  GraphObject renderAccount(Account account) {
    return new GraphObject(account.getType() == Account.Type.USER ? "User" : "Organization")
        .put("id", GitHubJson.formatNodeId("Account", account.getId()))
        .put("databaseId", account.getId())
        .put("login", account.getLogin())
        .put("name", emptyToNull(account.getDisplayName()))
        .compute("repositories", arguments -> listProjects(account, arguments))
        .compute(
            "teams",
            arguments ->
                Connections.pageList(
                    arguments, listTeams(account), team -> renderTeam(account, team)))
        .compute(
            "team",
            arguments ->
                listTeams(account).stream()
                    .filter(team -> team.getSlug().equalsIgnoreCase(arguments.getString("slug")))
                    .map(team -> renderTeam(account, team))
                    .findFirst());
  }

  private GraphObject listProjects(Account owner, Arguments arguments) {
    // No project is public or a fork.
    boolean isEmpty =
        arguments.getString("privacy").equals("PUBLIC")
            || arguments.find("isFork", Boolean.class).orElse(false);
    List<Project> projects =
        new ArrayList<>(
            context
                .services()
                .projects()
                .streamProjects(context.principal(), owner)
                .filter(_ -> !isEmpty)
                .toList());
    if (arguments.getObject("orderBy").getString("field").equals("PUSHED_AT")) {
      context.loadPushTimes(projects);
      projects.sort(Comparator.comparingLong(project -> context.findPushTime(project).orElse(0L)));
    }
    return Connections.pageList(
        arguments,
        projects,
        project -> {
          NodeId id = NodeId.parse(GitHubJson.formatNodeId("Repository", project.getId()));
          return new RepositoryNodes(context, context.resolveProject(id, id.type()))
              .renderRepository();
        });
  }

  private List<Team> listTeams(Account organization) {
    return context.services().organizations().listTeams(context.principal(), organization.getId());
  }

  private GraphObject renderTeam(Account organization, Team team) {
    return new GraphObject("Team")
        .put("id", GitHubJson.formatNodeId("Team", team.getId()))
        .put("name", team.getName())
        .put("slug", team.getSlug())
        .compute("organization", _ -> renderAccount(organization));
  }
}
