package dev.legate.server.scim;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import com.unboundid.scim2.common.Path;
import com.unboundid.scim2.common.exceptions.BadRequestException;
import com.unboundid.scim2.common.exceptions.ScimException;
import com.unboundid.scim2.common.filters.Filter;
import com.unboundid.scim2.common.utils.FilterEvaluator;
import com.unboundid.scim2.common.utils.JsonUtils;
import dev.legate.server.http.RequestContext;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The query parameters that select resources and their attributes. */
final class ScimQuery {
  static final int MAX_PAGE_SIZE = 1000;

  private static final int DEFAULT_PAGE_SIZE = 100;
  private static final Set<String> ALWAYS_RETURNED = Set.of("schemas", "id");
  private static final Pattern MEMBERSHIP_ATTRIBUTE = Pattern.compile("(?i)\\b(members|groups)\\b");

  private final RequestContext request;
  private final List<Path> included;
  private final List<Path> excluded;

  /** Refuses invalid paths, so a write must construct it first. */
  ScimQuery(RequestContext request) throws BadRequestException {
    this.request = request;
    this.included = parsePaths(request, "attributes");
    this.excluded = parsePaths(request, "excludedAttributes");
  }

  <T> ObjectNode renderList(ScimResources<T> resources) throws ScimException {
    String filterText = request.queryParam("filter").orElse("");
    Optional<Filter> filter =
        filterText.isBlank() ? Optional.empty() : Optional.of(ScimPaths.parseFilter(filterText));
    boolean filtersMemberships = MEMBERSHIP_ATTRIBUTE.matcher(filterText).find();
    long startIndex = Math.max(1, readNumber("startIndex", 1));
    int pageSize = Math.clamp(readNumber("count", DEFAULT_PAGE_SIZE), 0, MAX_PAGE_SIZE);
    List<ObjectNode> page = new ArrayList<>();
    long totalCount = 0;
    for (Iterator<T> candidates = resources.streamCandidates(filter).iterator();
        candidates.hasNext(); ) {
      T entity = candidates.next();
      if (filter.isEmpty()
          || FilterEvaluator.evaluate(
              filter.get(), resources.renderResource(entity, filtersMemberships))) {
        totalCount++;
        if (totalCount >= startIndex && page.size() < pageSize) {
          page.add(renderResource(resources, entity));
        }
      }
    }
    return ScimJson.createList(page, totalCount, startIndex);
  }

  <T> ObjectNode renderResource(ScimResources<T> resources, T entity) throws ScimException {
    boolean includesMemberships =
        excluded.stream()
            .noneMatch(path -> MEMBERSHIP_ATTRIBUTE.matcher(path.toString()).matches());
    ObjectNode resource = resources.renderResource(entity, includesMemberships);
    if (!included.isEmpty()) {
      List<List<String>> names = new ArrayList<>(Lists.transform(included, ScimQuery::listNames));
      ALWAYS_RETURNED.forEach(name -> names.add(List.of(name)));
      retainAttributes(resource, names);
    }
    for (Path path : excluded) {
      if (!ALWAYS_RETURNED.contains(Ascii.toLowerCase(path.toString()))) {
        JsonUtils.removeValues(path, resource);
      }
    }
    return resource;
  }

  /** Keeps the attributes that {@code paths} name, relative to {@code value}. */
  private static void retainAttributes(JsonNode value, List<List<String>> paths) {
    if (value.isArray()) {
      value.forEach(element -> retainAttributes(element, paths));
    } else if (value instanceof ObjectNode object && !paths.contains(List.of())) {
      for (String name : object.propertyStream().map(Map.Entry::getKey).toList()) {
        List<List<String>> remainders =
            paths.stream()
                .filter(path -> path.getFirst().equalsIgnoreCase(name))
                .map(path -> path.subList(1, path.size()))
                .toList();
        if (remainders.isEmpty()) {
          object.remove(name);
        } else {
          retainAttributes(object.get(name), remainders);
        }
      }
    }
  }

  private static List<String> listNames(Path path) {
    return Stream.concat(
            Stream.ofNullable(path.getSchemaUrn()),
            Streams.stream(path).map(Path.Element::getAttribute))
        .toList();
  }

  private long readNumber(String name, long defaultValue) throws BadRequestException {
    Long value = Longs.tryParse(request.queryParam(name).orElse(Long.toString(defaultValue)));
    if (value == null) {
      throw BadRequestException.invalidValue(name + " must be an integer");
    }
    return value;
  }

  private static List<Path> parsePaths(RequestContext request, String parameter)
      throws BadRequestException {
    List<Path> paths = new ArrayList<>();
    for (String text :
        Splitter.on(',')
            .trimResults()
            .omitEmptyStrings()
            .split(request.queryParam(parameter).orElse(""))) {
      paths.add(ScimPaths.parsePath(text));
    }
    return paths;
  }
}
