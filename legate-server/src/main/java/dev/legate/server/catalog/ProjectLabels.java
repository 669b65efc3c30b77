package dev.legate.server.catalog;

import com.google.common.base.Strings;
import dev.legate.core.proto.Label;
import dev.legate.core.proto.Project;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A project's labels: those that were created, and any other name that a review has had. */
public final class ProjectLabels {
  private static final String DEFAULT_COLOR = "ededed";

  private ProjectLabels() {}

  public static List<String> listNames(Project project, List<String> usedNames) {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    project.getLabelsList().forEach(label -> names.add(label.getName()));
    names.addAll(usedNames);
    return List.copyOf(names);
  }

  public static Label getLabel(Project project, String name) {
    return project.getLabelsList().stream()
        .filter(label -> label.getName().equalsIgnoreCase(name))
        .findFirst()
        .map(label -> label.toBuilder().setName(name).build())
        .orElseGet(() -> createLabel(name, /* color= */ null, /* description= */ null));
  }

  public static Label createLabel(
      String name, @Nullable String color, @Nullable String description) {
    return Label.newBuilder()
        .setName(name.strip())
        .setColor(Objects.requireNonNullElse(color, DEFAULT_COLOR))
        .setDescription(Strings.nullToEmpty(description))
        .build();
  }
}
