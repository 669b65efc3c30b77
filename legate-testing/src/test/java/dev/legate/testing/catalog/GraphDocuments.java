package dev.legate.testing.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.Resources;
import dev.legate.server.catalog.GitHubJson;
import graphql.schema.GraphQLFieldDefinition;
import graphql.schema.GraphQLInputObjectType;
import graphql.schema.GraphQLInputValueDefinition;
import graphql.schema.GraphQLInterfaceType;
import graphql.schema.GraphQLNamedType;
import graphql.schema.GraphQLSchema;
import graphql.schema.GraphQLTypeUtil;
import graphql.schema.GraphQLUnionType;
import graphql.schema.idl.SchemaParser;
import graphql.schema.idl.UnExecutableSchemaGenerator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Derives one document for each root field of the GraphQL schema. A query selects every field that
 * its root field leads to. A required argument without a value here fails the test.
 */
final class GraphDocuments {
  private final GraphQLSchema schema;
  private final Map<String, String> literalsByArgument = new HashMap<>();

  GraphDocuments(PrivateProjectFixture fixture) throws IOException {
    schema =
        UnExecutableSchemaGenerator.makeUnExecutableSchema(
            new SchemaParser()
                .parse(Resources.toString(Resources.getResource("schema.graphql"), UTF_8)));
    JsonNode review = fixture.admin.get(fixture.project.apiPath("/pulls")).get(0);
    putLiteral(review.path("node_id"), "id", "pullRequestId", "labelableId", "subjectId");
    putLiteral(review.at("/base/repo/node_id"), "repositoryId");
    putLiteral(review.at("/base/repo/name"), "name");
    putLiteral(
        review.at("/base/repo/owner/login"),
        "owner",
        "organization.login",
        "repositoryOwner.login");
    putLiteral(review.at("/base/repo/owner/node_id"), "ownerId");
    putLiteral("PRIVATE", "visibility");
    putLiteral(review.at("/user/login"), "user.login");
    putLiteral(review.at("/base/ref"), "baseRefName", "headRefName", "headRef", "qualifiedName");
    putLiteral(review.at("/head/sha"), "oid");
    putLiteral(review.path("number"), "number");
    putLiteral("\"1\"", "slug", "title", "body", "tagName");
    putLiteral("[\"%s\"]".formatted(GitHubJson.formatNodeId("Label", "a")), "labelIds");
    putLiteral("\"org:%s\"".formatted(fixture.project.owner()), "query");
    putLiteral("ISSUE", "type");
    putLiteral("COMMENT", "event");
  }

  /** Returns the documents by root field. */
  Map<String, String> listQueries() {
    return schema.getQueryType().getFieldDefinitions().stream()
        .collect(
            Collectors.toMap(
                GraphQLFieldDefinition::getName,
                field -> "{" + selectField(field, new HashSet<>()) + "}"));
  }

  Map<String, String> listMutations() {
    return schema.getMutationType().getFieldDefinitions().stream()
        .collect(
            Collectors.toMap(
                GraphQLFieldDefinition::getName,
                field -> "mutation {" + formatCall(field) + " {__typename}}"));
  }

  private void putLiteral(Object literal, String... argumentNames) {
    Stream.of(argumentNames).forEach(name -> literalsByArgument.put(name, literal.toString()));
  }

  /** Selects the fields of each type where that type first occurs. */
  private String selectField(GraphQLFieldDefinition field, Set<String> visitedTypes) {
    GraphQLNamedType type = GraphQLTypeUtil.unwrapAll(field.getType());
    if (GraphQLTypeUtil.isLeaf(type)) {
      return formatCall(field);
    }
    List<? extends GraphQLNamedType> objectTypes =
        switch (type) {
          case GraphQLInterfaceType supertype -> schema.getImplementations(supertype);
          case GraphQLUnionType union -> union.getTypes();
          default -> List.of(type);
        };
    var selection = new StringBuilder(formatCall(field) + " {__typename");
    for (GraphQLNamedType objectType : objectTypes) {
      String name = objectType.getName();
      if (visitedTypes.add(name)) {
        for (GraphQLFieldDefinition child : schema.getObjectType(name).getFieldDefinitions()) {
          selection.append(
              " ... on %1$s {%1$s_%2$s: %3$s}"
                  .formatted(name, child.getName(), selectField(child, visitedTypes)));
        }
      }
    }
    return selection + "}";
  }

  private String formatCall(GraphQLFieldDefinition field) {
    String arguments =
        formatArguments(
            field.getName(),
            field.getArguments().stream()
                .filter(argument -> GraphQLTypeUtil.isNonNull(argument.getType()))
                .toList());
    return field.getName() + (arguments.isEmpty() ? "" : "(" + arguments + ")");
  }

  private String formatArguments(
      String fieldName, List<? extends GraphQLInputValueDefinition> arguments) {
    List<String> assignments = new ArrayList<>();
    for (GraphQLInputValueDefinition argument : arguments) {
      String name = argument.getName();
      String literal =
          GraphQLTypeUtil.unwrapAll(argument.getType()) instanceof GraphQLInputObjectType input
              ? "{" + formatArguments(fieldName, input.getFields()) + "}"
              : literalsByArgument.getOrDefault(
                  fieldName + "." + name, literalsByArgument.get(name));
      if (literal != null) {
        assignments.add(name + ": " + literal);
      }
    }
    return String.join(", ", assignments);
  }
}
