package dev.legate.server.graphql;

import dev.legate.core.proto.Account;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.search.ReviewSearch;
import dev.legate.server.search.SearchResult;
import java.util.List;

/** The fields of the type {@code Query}. */
record Queries(QueryContext context) {
  GraphObject createRoot() {
    AccountNodes accounts = new AccountNodes(context);
    return new GraphObject()
        .compute("viewer", _ -> accounts.renderAccount(context.principal().user()))
        .compute(
            "user",
            arguments -> accounts.resolveLogin(arguments.getString("login"), Account.Type.USER))
        .compute(
            "organization",
            arguments ->
                accounts.resolveLogin(arguments.getString("login"), Account.Type.ORGANIZATION))
        .compute("repositoryOwner", arguments -> accounts.findOwner(arguments.getString("login")))
        .compute("repository", this::resolveRepository)
        .compute("node", arguments -> resolveNode(NodeId.parse(arguments.getString("id"))))
        .compute("search", this::searchReviews);
  }

  private GraphObject resolveRepository(Arguments arguments) {
    ProjectAccess access =
        context
            .services()
            .authorizer()
            .authorize(
                context.principal(),
                arguments.getString("owner"),
                arguments.getString("name"),
                Permission.READ);
    return new RepositoryNodes(context, access).renderRepository();
  }

  private GraphObject resolveNode(NodeId id) {
    if (id.type().equals("Repository")) {
      return new RepositoryNodes(context, context.resolveProject(id, id.type())).renderRepository();
    }
    QueryContext.ReviewKey key = context.resolveReview(id.encoded());
    return new PullRequestNodes(context, key.access()).loadReview(key.number());
  }

  private GraphObject searchReviews(Arguments arguments) {
    int offset = Connections.getOffset(arguments);
    SearchResult result =
        context
            .services()
            .search()
            .search(
                context.principal(),
                arguments.getString("query"),
                offset,
                Connections.getPageSize(arguments));
    result.requireComplete();
    result.hits().forEach(hit -> context.markHit(hit.project().getId()));
    List<GraphObject> nodes =
        result.hits().stream()
            .flatMap(hit ->
                context
                    .services()
                    .authorizer()
                    .findAccess(context.principal(), hit.project().getId())
                    .map(access ->
                        new PullRequestNodes(context, access)
                            .renderReview(hit.review(), hit.activity()))
                    .stream())
            .toList();
    return Connections.createPage(
            offset, Math.min(result.totalCount(), ReviewSearch.MAX_RESULT_COUNT), nodes)
        .put("issueCount", result.totalCount());
  }
}
