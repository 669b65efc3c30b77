package dev.legate.server.web.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Collectors;

/**
 * The stored values that a form edits, as a browser would submit them.
 *
 * <p>A page sends back the fingerprint of each value that it showed. That tells the user's changes
 * from fields that are merely older than the stored value.
 */
public final class FormValues {
  private static final String ORIGINAL_PREFIX = "original.";

  private static final String REPLACED_PREFIX = "replaced.";

  private final Map<String, List<String>> values = new LinkedHashMap<>();
  private final Set<String> secretNames = new HashSet<>();

  @CanIgnoreReturnValue
  public FormValues add(String name, Object value) {
    return addAll(name, List.of(value.toString()));
  }

  @CanIgnoreReturnValue
  public FormValues addCheckbox(String name, boolean checked) {
    return add(name, checked ? "on" : "");
  }

  @CanIgnoreReturnValue
  public FormValues addAll(String name, List<String> selected) {
    values.put(name, selected);
    return this;
  }

  /** Adds a field that the page shows empty. {@code version} changes with its stored value. */
  @CanIgnoreReturnValue
  public FormValues addSecret(String name, int version) {
    secretNames.add(name);
    return add(name, version);
  }

  /** Returns the hidden fields that the form must have. */
  public Map<String, String> listOriginals() {
    Map<String, String> fields = new LinkedHashMap<>();
    values.forEach((name, value) -> fields.put(ORIGINAL_PREFIX + name, computeFingerprint(value)));
    return fields;
  }

  /**
   * Returns the submitted form, in which {@link Form#findChange} finds only what the user changed.
   *
   * @throws HttpError with status 412 if someone else has changed one of the same fields. The
   *     header {@code Edit-Conflicts} then has the form fields that allow replacing those values.
   */
  public Form readChanges(RequestContext request) {
    Form form = Form.fromBody(request);
    Set<String> unchangedNames = new HashSet<>();
    StringBuilder conflicts = new StringBuilder();
    StringJoiner replacedFields = new StringJoiner("&");
    values.forEach((name, stored) -> {
      boolean secret = secretNames.contains(name);
      String original = form.get(ORIGINAL_PREFIX + name);
      String submitted = computeFingerprint(form.getAll(name));
      String current = computeFingerprint(stored);
      if (secret ? form.get(name).isEmpty() : submitted.equals(original)) {
        unchangedNames.add(name);
      } else if (!original.isEmpty()
          && !current.equals(original)
          && (secret || !current.equals(submitted))
          && !current.equals(form.get(REPLACED_PREFIX + name))) {
        conflicts
            .append("The %s has changed since you loaded it.".formatted(name.replace('_', ' ')))
            .append(secret ? "" : " It is now:\n\n" + String.join(", ", stored))
            .append("\n\n");
        replacedFields.add(REPLACED_PREFIX + name + "=" + current);
      }
    });
    if (!conflicts.isEmpty()) {
      request.http().header("Edit-Conflicts", replacedFields.toString());
      throw new HttpError(412, "edit_conflict", conflicts + "Save again to replace it with yours.");
    }
    return form.markUnchanged(unchangedNames);
  }

  /** Ignores the order of checkboxes, and what browsers alter: line breaks and NUL characters. */
  private static String computeFingerprint(List<String> value) {
    String text = value.stream().sorted().flatMap(String::lines).collect(Collectors.joining("\n"));
    return Hashing.farmHashFingerprint64()
        .hashString(text.replace('\0', '\ufffd'), UTF_8)
        .toString();
  }
}
