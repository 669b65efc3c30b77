package dev.legate.server.graphql;

import dev.legate.core.proto.Project;
import dev.legate.core.proto.UpdateProject;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.http.HttpError;
import java.util.List;

/** The fields of the type {@code Mutation} that change the catalog. */
record RepositoryMutations(QueryContext context) {
  GraphObject addTo(GraphObject root) {
    return root.compute(
            "createRepository", arguments -> createProject(arguments.getObject("input")))
        .compute("archiveRepository", arguments -> setArchived(arguments.getObject("input"), true))
        .compute(
            "unarchiveRepository", arguments -> setArchived(arguments.getObject("input"), false));
  }

  private GraphObject createProject(Arguments input) {
    if (input.getString("visibility").equals("PUBLIC")) {
      throw HttpError.invalid("no project is public; choose the visibility private or internal");
    }
    for (String name : List.of("homepageUrl", "teamId")) {
      if (!input.getString(name).isEmpty()) {
        throw HttpError.invalid(name + " is not supported");
      }
    }
    long ownerId =
        input
            .findString("ownerId")
            .map(id -> NodeId.parse(id).getNumber("Account", 0))
            .orElse(context.principal().id());
    Project settings =
        Project.newBuilder()
            .setOwnerLogin(
                context.services().catalog().syncView().requireAccount(ownerId).getLogin())
            .setName(input.getString("name"))
            .setDescription(input.getString("description"))
            .setVisibility(Project.Visibility.valueOf(input.getString("visibility")))
            .build();
    ProjectAccess access =
        context
            .services()
            .projects()
            .createProject(context.principal(), settings, context.beginMutation());
    // This node may not hold the project, which had no branch when it was created.
    return createPayload(access, input)
        .put(
            "repository",
            new RepositoryNodes(context, access)
                .renderRepository()
                .put("isEmpty", true)
                .put("defaultBranchRef", null));
  }

  private GraphObject setArchived(Arguments input, boolean archived) {
    NodeId id = NodeId.parse(input.getString("repositoryId"));
    ProjectAccess access = context.resolveProject(id, "Repository");
    context.requireLocal(access);
    context
        .services()
        .projects()
        .setArchived(access, archived, UpdateProject.newBuilder(), context.beginMutation());
    return createPayload(context.resolveProject(id, "Repository"), input);
  }

  private GraphObject createPayload(ProjectAccess access, Arguments input) {
    return new GraphObject()
        .put("clientMutationId", input.findString("clientMutationId"))
        .put("repository", new RepositoryNodes(context, access).renderRepository());
  }
}
