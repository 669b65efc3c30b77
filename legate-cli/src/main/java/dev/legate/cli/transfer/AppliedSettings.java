package dev.legate.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.client.RestClient;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The settings of one project or team that earlier imports have applied, as the server remembers
 * them. An import applies only what its source has changed since, so it follows a revocation there
 * and keeps one in Legate.
 */
final class AppliedSettings {
  private static final JsonMapper JSON =
      JsonMapper.builder().enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS).build();

  /** Any administrator of the project can edit the note, so it must not name other resources. */
  private static final Pattern REMOVABLE_KEY =
      Pattern.compile(
          "\\{}/\\w[\\w.-]*|/api/v3(?:\\{}(?:/collaborators/\\w[\\w.-]*|/branches/[^/?#]+/protection)?"
              + "|/orgs/\\w[\\w.-]*/teams/[\\w-]+\\{})");

  /**
   * Replaces the hash of a setting that outlasts its source, so that a later import can renew it.
   */
  private static final String KEPT = "kept";

  /** Precedes a part of the source that an import has read. Its value is {@link #KEPT}. */
  private static final String READ_KEY_PREFIX = "read ";

  private final RestClient api;
  private final String notePath;
  private final String subjectPath;
  private final Map<String, String> hashesByKey = new TreeMap<>();

  /** {@code subjectPath} is the part of each setting's path that a rename changes. */
  AppliedSettings(RestClient api, String notePath, String subjectPath) {
    this.api = api;
    this.notePath = notePath;
    this.subjectPath = subjectPath;
    api.get(notePath).forEachEntry((key, hash) -> hashesByKey.put(key, hash.asText()));
  }

  boolean contains(String path) {
    return hashesByKey.containsKey(toKey(path));
  }

  /** Returns whether {@code body} is what the source had at {@code path} in the last import. */
  boolean matchesApplied(String path, Object body) {
    return computeHash(body).equals(hashesByKey.get(toKey(path)));
  }

  boolean wasRead(String part) {
    return hashesByKey.containsKey(READ_KEY_PREFIX + part);
  }

  /**
   * Writes the settings that differ from the applied ones, in order, after it has removed those
   * that are gone. {@code remover} returns false for one that it keeps. Returns whether there was
   * any.
   */
  @CanIgnoreReturnValue
  boolean applySettings(
      Map<String, ?> bodiesByPath,
      Set<String> readParts,
      BiConsumer<String, Object> writer,
      Predicate<String> remover) {
    Map<String, String> before = Map.copyOf(hashesByKey);
    readParts.forEach(part -> hashesByKey.put(READ_KEY_PREFIX + part, KEPT));
    try {
      for (String key : before.keySet()) {
        String path = key.replace("{}", subjectPath);
        if (!bodiesByPath.containsKey(path)
            && !KEPT.equals(before.get(key))
            && REMOVABLE_KEY.matcher(key).matches()) {
          hashesByKey.compute(key, (_, _) -> remover.test(path) ? null : KEPT);
        }
      }
      bodiesByPath.forEach((path, body) -> {
        String hash = computeHash(body);
        if (!hash.equals(before.get(toKey(path)))) {
          writer.accept(path, body);
          hashesByKey.put(toKey(path), hash);
        }
      });
    } finally {
      if (!hashesByKey.equals(before)) {
        api.put(notePath, hashesByKey);
      }
    }
    return !hashesByKey.equals(before);
  }

  private static String computeHash(Object body) {
    return Hashing.farmHashFingerprint64()
        .hashString(JSON.valueToTree(body).toString(), UTF_8)
        .toString();
  }

  private String toKey(String path) {
    return path.replaceFirst(Pattern.quote(subjectPath), "{}");
  }
}
