package dev.legate.cli.transfer.gerrit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.legate.cli.transfer.host.GitProcess;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.eclipse.jgit.lib.Config;

/**
 * The files in one project's {@code refs/meta/config}.
 *
 * @param hasPrologRules whether it has a {@code rules.pl}
 */
public record ProjectConfig(String text, String groupsText, boolean hasPrologRules) {
  /** Returns empty if {@code ref} does not exist. */
  public static Optional<ProjectConfig> read(GitProcess git, String ref) {
    Map<String, byte[]> files =
        git.readObjects(List.of(ref, ref + ":project.config", ref + ":groups", ref + ":rules.pl"));
    Function<String, String> readText =
        file -> new String(files.getOrDefault(ref + ":" + file, new byte[0]), UTF_8);
    return Optional.of(
            new ProjectConfig(
                readText.apply("project.config"),
                readText.apply("groups"),
                files.containsKey(ref + ":rules.pl")))
        .filter(_ -> files.containsKey(ref));
  }

  Config parse() {
    return GerritSite.parseConfig("project.config", text);
  }

  Map<String, String> parseUuidsByName() {
    Map<String, String> uuidsByName = new HashMap<>();
    groupsText
        .lines()
        .filter(line -> !line.startsWith("#"))
        .map(Splitter.on('\t').trimResults().limit(2)::splitToList)
        .filter(fields -> fields.size() == 2)
        .forEach(fields -> uuidsByName.put(fields.getLast(), fields.getFirst()));
    return uuidsByName;
  }
}
