package dev.legate.server.config;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.legate.server.config.YamlDocument.joinKeys;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.type.TypeFactory;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Primitives;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Binds a YAML file to nested records. A key that is absent takes its value from the record's
 * static {@code defaults()}; without one it is required, unless its component is {@link Nullable}.
 *
 * <p>Jackson's own binding is not used because it cannot fill a record from defaults, and its
 * messages name Java classes instead of keys.
 */
public final class ConfigFile {
  /** YAML 1.1 reads such a number as octal, and YAML 1.2 as decimal. */
  private static final Pattern LEADING_ZERO = Pattern.compile("[+-]?0[0-9]+");

  private final Path file;
  private final YamlDocument document;

  private ConfigFile(Path file, YamlDocument document) {
    this.file = file;
    this.document = document;
  }

  public static <T extends Record> T load(Path file, Class<T> type) throws ConfigException {
    YamlDocument document = YamlDocument.read(file);
    try {
      return type.cast(
          new ConfigFile(file, document).bindRecord("", document.getRoot(), type, null));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Configuration records must be public: type=" + type, e);
    }
  }

  private Object bindRecord(
      String key, JsonNode node, Class<?> type, @Nullable Object inheritedDefaults)
      throws ConfigException, ReflectiveOperationException {
    if (!isAbsent(node) && !node.isObject()) {
      throw createError(key, "expected keys and values, found " + node);
    }
    RecordComponent[] components = type.getRecordComponents();
    List<String> names = Arrays.stream(components).map(RecordComponent::getName).toList();
    for (Map.Entry<String, JsonNode> property : node.properties()) {
      if (!names.contains(property.getKey())) {
        throw createError(
            joinKeys(key, property.getKey()),
            "unknown key; expected one of " + String.join(", ", names));
      }
    }
    Object defaults = inheritedDefaults != null ? inheritedDefaults : findDefaults(type);
    @Nullable Object[] values = new Object[components.length];
    for (int i = 0; i < components.length; i++) {
      Object defaultValue = defaults == null ? null : components[i].getAccessor().invoke(defaults);
      values[i] =
          bindComponent(
              joinKeys(key, names.get(i)), node.path(names.get(i)), components[i], defaultValue);
    }
    try {
      return type.getConstructor(
              Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new))
          .newInstance(values);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof IllegalArgumentException invalid) {
        throw createError(key, invalid.getMessage());
      }
      throw e;
    }
  }

  private @Nullable Object bindComponent(
      String key, JsonNode node, RecordComponent component, @Nullable Object defaultValue)
      throws ConfigException, ReflectiveOperationException {
    if (isAbsent(node)
        && (defaultValue != null
            || component.getAnnotatedType().isAnnotationPresent(Nullable.class))) {
      return defaultValue;
    }
    if (component.getType().isRecord()) {
      return bindRecord(key, node, component.getType(), defaultValue);
    }
    return bindValue(
        key, node, TypeFactory.defaultInstance().constructType(component.getGenericType()));
  }

  private Object bindValue(String key, JsonNode node, JavaType type)
      throws ConfigException, ReflectiveOperationException {
    if (isAbsent(node)) {
      throw createError(key, "a value is required");
    }
    if (type.hasRawClass(JsonNode.class)) {
      return node;
    }
    if (type.isRecordType()) {
      return bindRecord(key, node, type.getRawClass(), null);
    }
    if (type.hasRawClass(List.class)) {
      if (!node.isArray()) {
        throw createError(key, "expected a list, found " + node);
      }
      List<Object> elements = new ArrayList<>();
      for (JsonNode element : node) {
        elements.add(bindValue(key + "[" + elements.size() + "]", element, type.getContentType()));
      }
      return elements;
    }
    if (type.hasRawClass(Map.class)) {
      if (!node.isObject()) {
        throw createError(key, "expected keys and values, found " + node);
      }
      Map<String, Object> entries = new LinkedHashMap<>();
      for (Map.Entry<String, JsonNode> entry : node.properties()) {
        entries.put(
            entry.getKey(),
            bindValue(joinKeys(key, entry.getKey()), entry.getValue(), type.getContentType()));
      }
      return entries;
    }
    if (!node.isValueNode()) {
      throw createError(key, "expected a single value, found " + node);
    }
    Class<?> scalarType = Primitives.unwrap(type.getRawClass());
    try {
      return parseScalar(node.asText(), scalarType);
    } catch (NumberFormatException e) {
      throw createError(
          key,
          "expected %s, found %s"
              .formatted(scalarType == int.class ? "an integer" : "a number", node));
    } catch (IllegalArgumentException e) {
      throw createError(key, e.getMessage());
    }
  }

  private Object parseScalar(String text, Class<?> type) {
    checkArgument(
        !type.isPrimitive() || !LEADING_ZERO.matcher(text).matches(),
        "%s could be octal or decimal; write a decimal number without leading zeros",
        text);
    if (type == String.class) {
      return text;
    } else if (type == int.class) {
      return Integer.parseInt(text);
    } else if (type == long.class) {
      return Units.parseSize(text);
    } else if (type == double.class) {
      return new BigDecimal(text).doubleValue();
    } else if (type == boolean.class) {
      return parseChoice(text, List.of(true, false));
    } else if (type.isEnum()) {
      return parseChoice(text, List.of(type.getEnumConstants()));
    } else if (type == Duration.class) {
      return Units.parseDuration(text);
    } else if (type == Path.class) {
      return file.toAbsolutePath().resolveSibling(text).normalize();
    } else if (type == URI.class) {
      return URI.create(text);
    } else if (type == HostAndPort.class) {
      return HostAndPort.fromString(text);
    }
    throw new IllegalStateException("Unsupported configuration type: " + type);
  }

  private static Object parseChoice(String text, List<?> choices) {
    for (Object choice : choices) {
      if (choice.toString().equalsIgnoreCase(text)) {
        return choice;
      }
    }
    String names = choices.stream().map(Object::toString).collect(joining(", "));
    throw new IllegalArgumentException(
        "expected one of %s, found \"%s\"".formatted(names.toLowerCase(Locale.ROOT), text));
  }

  private static @Nullable Object findDefaults(Class<?> type) throws ReflectiveOperationException {
    for (Method method : type.getMethods()) {
      if (method.getName().equals("defaults")) {
        return method.invoke(null);
      }
    }
    return null;
  }

  private static boolean isAbsent(JsonNode node) {
    return node.isMissingNode() || node.isNull();
  }

  private ConfigException createError(String key, @Nullable String problem) {
    return document.createError(key, String.valueOf(problem));
  }
}
