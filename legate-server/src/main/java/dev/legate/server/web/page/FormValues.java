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
import java.util.stream.Collectors;

/**
 * The stored values that a form edits, as a browser would submit them.
 *
 * <p>A page sends back the fingerprint of each value that it showed. That tells the user's changes
 * from fields that are merely older than the stored value.
 */
public final class FormValues {
  private static final String ORIGINAL_PREFIX = "original.";

  private final Map<String, List<String>> values = new LinkedHashMap<>();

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

  /** Returns the hidden fields that the form must have. */
  public Map<String, String> listOriginals() {
    Map<String, String> fields = new LinkedHashMap<>();
    values.forEach((name, value) -> fields.put(ORIGINAL_PREFIX + name, computeFingerprint(value)));
    return fields;
  }

  /**
   * Returns the submitted form, in which {@link Form#findChange} finds only what the user changed.
   *
   * @throws HttpError with status 412 if someone else has changed one of the same fields, unless
   *     the form has the field {@code overwrite}
   */
  public Form readChanges(RequestContext request) {
    Form form = Form.fromBody(request);
    Set<String> unchangedNames = new HashSet<>();
    StringBuilder conflicts = new StringBuilder();
    values.forEach((name, stored) -> {
      String original = form.get(ORIGINAL_PREFIX + name);
      String submitted = computeFingerprint(form.getAll(name));
      String current = computeFingerprint(stored);
      if (submitted.equals(original)) {
        unchangedNames.add(name);
      } else if (!original.isEmpty() && !current.equals(original) && !current.equals(submitted)) {
        conflicts.append(
            "The %s has changed since you loaded it. It is now:\n\n%s\n\n"
                .formatted(name.replace('_', ' '), String.join(", ", stored)));
      }
    });
    if (!conflicts.isEmpty() && !form.has("overwrite")) {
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
