package dev.legate.server.graphql;

import static java.util.Objects.requireNonNull;

import com.google.common.io.Resources;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import graphql.GraphQL;
import graphql.GraphQLContext;
import graphql.Scalars;
import graphql.execution.AbortExecutionException;
import graphql.execution.instrumentation.Instrumentation;
import graphql.execution.instrumentation.InstrumentationContext;
import graphql.execution.instrumentation.InstrumentationState;
import graphql.execution.instrumentation.parameters.InstrumentationFieldParameters;
import graphql.schema.Coercing;
import graphql.schema.DataFetcher;
import graphql.schema.DataFetchingEnvironment;
import graphql.schema.GraphQLList;
import graphql.schema.GraphQLNonNull;
import graphql.schema.GraphQLObjectType;
import graphql.schema.GraphQLScalarType;
import graphql.schema.GraphQLType;
import graphql.schema.TypeResolver;
import graphql.schema.idl.FieldWiringEnvironment;
import graphql.schema.idl.InterfaceWiringEnvironment;
import graphql.schema.idl.RuntimeWiring;
import graphql.schema.idl.ScalarInfo;
import graphql.schema.idl.ScalarWiringEnvironment;
import graphql.schema.idl.SchemaGenerator;
import graphql.schema.idl.SchemaParser;
import graphql.schema.idl.UnionWiringEnvironment;
import graphql.schema.idl.WiringFactory;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Wires the schema to {@link GraphObject}, and each field to the limits of {@link QueryContext}.
 */
final class GraphEngine {
  private GraphEngine() {}

  static GraphQL create() {
    try (InputStream definitions =
        Resources.getResource(GraphEngine.class, "/schema.graphql").openStream()) {
      RuntimeWiring wiring = RuntimeWiring.newRuntimeWiring().wiringFactory(new Wiring()).build();
      return GraphQL.newGraphQL(
              new SchemaGenerator()
                  .makeExecutableSchema(new SchemaParser().parse(definitions), wiring))
          .instrumentation(new FieldAdmission())
          .build();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static @Nullable Object fetchField(DataFetchingEnvironment field) throws IOException {
    GraphObject source = requireNonNull(field.getSource());
    QueryContext context = requireNonNull(field.getGraphQlContext().get(QueryContext.class));
    try {
      Object value =
          source.resolveField(field.getField().getName(), new Arguments(field.getArguments()));
      if (value instanceof String text) {
        context.reserveText(text);
      }
      return value == null && field.getFieldType() instanceof GraphQLNonNull required
          ? createEmptyValue(required.getWrappedType())
          : value;
    } catch (RefusedException e) {
      throw source.equals(field.getRoot()) ? e : describeReadFailure(context, e);
    }
  }

  /** A refusal after a mutation would deny that the mutation happened. */
  private static RuntimeException describeReadFailure(
      QueryContext context, RuntimeException failure) {
    return context.hasMutated()
        ? new OutcomeUnknownException(
            "outcome unknown: the result of a mutation is incomplete: " + failure.getMessage(),
            failure)
        : failure;
  }

  private static @Nullable Object createEmptyValue(GraphQLType type) {
    return switch (type) {
      case GraphQLList _ -> List.of();
      case GraphQLObjectType _ -> new GraphObject();
      default ->
          Map.<GraphQLType, Object>of(Scalars.GraphQLBoolean, false, Scalars.GraphQLInt, 0)
              .get(type);
    };
  }

  private static final class FieldAdmission implements Instrumentation {
    @Override
    public @Nullable InstrumentationContext<Object> beginFieldExecution(
        InstrumentationFieldParameters parameters, InstrumentationState state) {
      QueryContext context =
          requireNonNull(
              parameters.getExecutionContext().getGraphQLContext().get(QueryContext.class));
      if (parameters.getExecutionContext().isMutationOperation()) {
        context.markMutation();
      }
      try {
        context.admitField();
        return null;
      } catch (RefusedException | OutcomeUnknownException e) {
        throw new AbortExecutionException(describeReadFailure(context, e));
      }
    }
  }

  /** IDs exceed the 32 bits of GraphQL's {@code Int}. */
  private static final class LongOutput implements Coercing<Long, Long> {
    @Override
    public Long serialize(Object value, GraphQLContext context, Locale locale) {
      return (Long) value;
    }
  }

  private static final class Wiring implements WiringFactory {
    private static final TypeResolver TYPE_RESOLVER =
        value ->
            value.getSchema().getObjectType(requireNonNull(value.<GraphObject>getObject()).type());

    @Override
    public DataFetcher<?> getDefaultDataFetcher(FieldWiringEnvironment environment) {
      return GraphEngine::fetchField;
    }

    @Override
    public boolean providesScalar(ScalarWiringEnvironment environment) {
      return !ScalarInfo.isGraphqlSpecifiedScalar(environment.getScalarTypeDefinition().getName());
    }

    @Override
    public GraphQLScalarType getScalar(ScalarWiringEnvironment environment) {
      String name = environment.getScalarTypeDefinition().getName();
      return GraphQLScalarType.newScalar()
          .name(name)
          .coercing(name.equals("Long") ? new LongOutput() : Scalars.GraphQLString.getCoercing())
          .build();
    }

    @Override
    public boolean providesTypeResolver(InterfaceWiringEnvironment environment) {
      return true;
    }

    @Override
    public boolean providesTypeResolver(UnionWiringEnvironment environment) {
      return true;
    }

    @Override
    public TypeResolver getTypeResolver(InterfaceWiringEnvironment environment) {
      return TYPE_RESOLVER;
    }

    @Override
    public TypeResolver getTypeResolver(UnionWiringEnvironment environment) {
      return TYPE_RESOLVER;
    }
  }
}
