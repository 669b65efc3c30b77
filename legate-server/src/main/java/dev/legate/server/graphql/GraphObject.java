package dev.legate.server.graphql;

import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An object of the schema. A field that is not set is absent: null, or else empty. */
final class GraphObject {
  private final String type;
  private final Map<String, Resolver> fields = new HashMap<>();

  /** Computes a field when a query selects it. */
  interface Resolver {
    @Nullable Object resolve(Arguments arguments) throws IOException;
  }

  /** Creates an object whose type follows from the field that returns it. */
  GraphObject() {
    this("");
  }

  GraphObject(String type) {
    this.type = type;
  }

  String type() {
    return type;
  }

  @CanIgnoreReturnValue
  GraphObject put(String name, @Nullable Object value) {
    return compute(name, _ -> value);
  }

  @CanIgnoreReturnValue
  GraphObject compute(String name, Resolver resolver) {
    fields.put(name, resolver);
    return this;
  }

  /** Takes the fields {@code names} from one object, which is computed at most once. */
  @CanIgnoreReturnValue
  GraphObject computeTogether(Supplier<GraphObject> source, String... names) {
    Supplier<GraphObject> memoized = Suppliers.memoize(source::get);
    for (String name : names) {
      compute(name, arguments -> memoized.get().resolveField(name, arguments));
    }
    return this;
  }

  @Nullable Object resolveField(String name, Arguments arguments) throws IOException {
    return fields.getOrDefault(name, _ -> null).resolve(arguments);
  }
}
