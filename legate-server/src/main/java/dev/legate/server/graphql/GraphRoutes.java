package dev.legate.server.graphql;

import static com.google.common.base.Strings.nullToEmpty;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.base.Ascii;
import com.google.common.base.Suppliers;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.review.ReviewLimits;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.proto.ProxyAttempt;
import graphql.ExceptionWhileDataFetching;
import graphql.ExecutionInput;
import graphql.ExecutionResult;
import graphql.GraphQL;
import graphql.GraphQLError;
import graphql.execution.AbortExecutionException;
import graphql.introspection.GoodFaithIntrospection;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The endpoint: executes a request on the node that holds the first project whose data it needs.
 */
public final class GraphRoutes {
  private static final Logger logger = LoggerFactory.getLogger(GraphRoutes.class);
  private static final int MAX_QUERY_LENGTH = 100_000;
  private static final int MAX_ERROR_COUNT = 20;

  private final GraphServices services;

  /** Built on first use, which keeps it out of a node's start. */
  private final Supplier<GraphQL> engine = Suppliers.memoize(GraphEngine::create);

  private record Body(
      @Nullable String query,
      @JsonProperty("operationName") @Nullable String operationName,
      @Nullable Map<String, Object> variables) {}

  public GraphRoutes(GraphServices services) {
    this.services = services;
  }

  public void register(Routes routes) {
    routes.post("/api/graphql", AccessRule.AUTHENTICATED, this::executeRequest);
  }

  private void executeRequest(RequestContext request) throws IOException {
    Body body = request.readBody(Body.class);
    String query = nullToEmpty(body.query());
    ReviewLimits.checkCount("characters in the query", query.length(), MAX_QUERY_LENGTH);
    QueryContext context = new QueryContext(services, request);
    ExecutionResult result;
    try (context) {
      result =
          engine
              .get()
              .execute(
                  ExecutionInput.newExecutionInput(query)
                      .operationName(body.operationName())
                      .variables(requireNonNullElse(body.variables(), Map.of()))
                      .root(new Mutations(context).addTo(new Queries(context).createRoot()))
                      // gh asks for two types at once. The limit on fields also covers
                      // introspection.
                      .graphQLContext(
                          Map.of(
                              QueryContext.class,
                              context,
                              GoodFaithIntrospection.GOOD_FAITH_INTROSPECTION_DISABLED,
                              true)));
    }
    Optional<ProjectAccess> remoteProject = context.findRemoteProject();
    if (remoteProject.isPresent()
        && request.forwardToHolder(remoteProject.get(), !context.isMutation())) {
      return;
    }
    if (request.getProxyAttempt() == ProxyAttempt.SECOND_ATTEMPT && !result.getErrors().isEmpty()) {
      throw new OutcomeUnknownException(
          "outcome unknown: a node failed while it served the request, and so did the second attempt: "
              + renderError(result.getErrors().getFirst()).get("message"));
    }
    Map<String, Object> response = new LinkedHashMap<>();
    Optional.ofNullable(result.getData()).ifPresent(data -> response.put("data", data));
    if (!result.getErrors().isEmpty()) {
      response.put(
          "errors",
          result.getErrors().stream()
              .limit(MAX_ERROR_COUNT)
              .map(GraphRoutes::renderError)
              .toList());
    }
    request.respond(response);
  }

  /** Adds GitHub's {@code type}, which here is the REST API's error code in uppercase. */
  private static Map<String, Object> renderError(GraphQLError error) {
    Map<String, Object> json = new LinkedHashMap<>(error.toSpecification());
    Throwable cause =
        switch (error) {
          case ExceptionWhileDataFetching failure -> failure.getException();
          case AbortExecutionException abort -> abort.getCause();
          default -> null;
        };
    if (cause != null) {
      HttpError translated = translateFailure(cause);
      json.put("message", translated.getMessage());
      json.put("type", Ascii.toUpperCase(translated.code()));
    }
    return json;
  }

  private static HttpError translateFailure(Throwable failure) {
    return HttpError.findExpected(failure)
        .orElseGet(() -> {
          logger.error("A GraphQL field failed", failure);
          return HttpError.internal();
        });
  }
}
