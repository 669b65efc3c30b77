package dev.legate.storage.fetch;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.net.URLDecoder;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.util.StringUtils;

/**
 * Which objects a partial clone receives besides those that it names; see {@code --filter} in
 * git-rev-list(1).
 *
 * @param blobSizeLimit excludes blobs of at least this size
 * @param depthLimit excludes trees and blobs at least this far below a commit's tree
 */
public record ObjectFilter(Set<Integer> types, long blobSizeLimit, long depthLimit) {
  private static final long UNLIMITED = Long.MAX_VALUE;
  private static final int MAX_SPECIFICATION_LENGTH = 1000;
  private static final Pattern SPECIFICATION =
      Pattern.compile("(blob:none$|blob:limit=|tree:|object:type=|combine:)(.*)");
  private static final Pattern LIMIT = Pattern.compile("[0-9]+[kmgKMG]?");
  private static final Map<String, Integer> TYPES_BY_NAME =
      Map.of(
          "commit", Constants.OBJ_COMMIT,
          "tree", Constants.OBJ_TREE,
          "blob", Constants.OBJ_BLOB,
          "tag", Constants.OBJ_TAG);

  public static final ObjectFilter NONE =
      new ObjectFilter(Set.copyOf(TYPES_BY_NAME.values()), UNLIMITED, UNLIMITED);

  public static ObjectFilter parse(String specification) {
    Matcher parts = SPECIFICATION.matcher(specification);
    if (specification.length() > MAX_SPECIFICATION_LENGTH || !parts.matches()) {
      throw createRefusal(specification);
    }
    String value = parts.group(2);
    try {
      return switch (parts.group(1)) {
        case "blob:none" -> new ObjectFilter(NONE.types, 0, UNLIMITED);
        case "blob:limit=" -> new ObjectFilter(NONE.types, parseLimit(value), UNLIMITED);
        case "tree:" -> new ObjectFilter(NONE.types, UNLIMITED, parseLimit(value));
        case "object:type=" -> new ObjectFilter(Set.of(parseType(value)), UNLIMITED, UNLIMITED);
        default ->
            Splitter.on('+')
                .splitToStream(value)
                .map(part -> parse(URLDecoder.decode(part, UTF_8)))
                .reduce(NONE, ObjectFilter::intersect);
      };
    } catch (IllegalArgumentException _) {
      throw createRefusal(specification);
    }
  }

  public boolean allowsEverything() {
    return types.size() == TYPES_BY_NAME.size() && !limitsBlobSize() && !limitsDepth();
  }

  boolean allowsType(int type) {
    return types.contains(type) && !(type == Constants.OBJ_BLOB && blobSizeLimit == 0);
  }

  /** Returns whether any tree or blob at {@code depth} can pass. */
  boolean allowsDepth(int depth) {
    return depth < depthLimit && (allowsType(Constants.OBJ_TREE) || allowsType(Constants.OBJ_BLOB));
  }

  boolean limitsBlobSize() {
    return blobSizeLimit != UNLIMITED;
  }

  boolean limitsDepth() {
    return depthLimit != UNLIMITED;
  }

  private ObjectFilter intersect(ObjectFilter other) {
    return new ObjectFilter(
        Set.copyOf(Sets.intersection(types, other.types)),
        Math.min(blobSizeLimit, other.blobSizeLimit),
        Math.min(depthLimit, other.depthLimit));
  }

  private static long parseLimit(String value) {
    checkArgument(LIMIT.matcher(value).matches(), "Not a limit: %s", value);
    return StringUtils.parseLongWithSuffix(value, /* positiveOnly= */ true);
  }

  private static int parseType(String name) {
    Integer type = TYPES_BY_NAME.get(name);
    if (type == null) {
      throw new IllegalArgumentException("Unknown object type: " + name);
    }
    return type;
  }

  private static RefusedException createRefusal(String specification) {
    return new RefusedException(
        Code.INVALID,
        "the filter %s is not supported; use blob:none, blob:limit=SIZE, tree:DEPTH or object:type=TYPE"
            .formatted(specification));
  }
}
