package dev.legate.cli.transfer;

import com.google.common.base.Splitter;
import dev.legate.cli.CommandException;
import dev.legate.cli.catalog.ProjectName;
import dev.legate.cli.transfer.gerrit.GerritSites;
import dev.legate.cli.transfer.host.GitProcess;
import dev.legate.cli.transfer.host.TextFiles;
import dev.legate.core.catalog.CatalogNames;
import java.io.IOException;
import java.net.URL;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns URLs, directories and list files into pairs of a repository and a project name. */
final class ImportSources {
  /** Matches {@code scheme://host/path} and the scp-style {@code host:path}. */
  private static final Pattern URL = Pattern.compile("(?:[a-zA-Z+]+://[^/]*/|[^/]+:)(?<path>.*)");

  private static final Pattern QUOTED_LINE =
      Pattern.compile("\"(?<source>[^\"]+)\"(?:\\s+(?<name>\\S+))?");
  private static final Pattern NAMED_LINE = Pattern.compile("(?<source>.*\\S)\\s+(?<name>\\S+)");

  /** A repository to import. {@code location} may contain credentials. */
  record Source(String location, ProjectName project) {
    String formatProject() {
      return project.owner() + "/" + project.name();
    }

    /** Returns whether the source is reached by a protocol that hosts with issues offer. */
    boolean isHosted() {
      return URL.matcher(location).matches() && !location.matches("(?:file|git)://.*");
    }

    Optional<Path> findDirectory() {
      return URL.matcher(location).matches() ? Optional.empty() : Optional.of(Path.of(location));
    }

    /** Returns where a local source can have its Git directory. */
    List<Path> listGitDirectories() {
      return URL.matcher(location).matches()
          ? List.of()
          : List.of(Path.of(location, ".git"), Path.of(location));
    }
  }

  private final @Nullable String owner;
  private final Map<String, Source> sourcesByName = new LinkedHashMap<>();

  /** Without {@code owner}, each project's owner is the first segment of its path. */
  ImportSources(@Nullable String owner) {
    this.owner = owner;
  }

  /** Adds a URL, a repository, or every repository below a directory. */
  void add(String location) throws IOException {
    Matcher url = URL.matcher(location);
    if (url.matches()) {
      put(location, deriveName(location, url.group("path")));
      return;
    }
    Path root = requireDirectory(location);
    if (isRepository(root)) {
      put(root.toString(), deriveName(location, String.valueOf(root.getFileName())));
      return;
    }
    List<Path> repositories = findRepositories(root);
    if (repositories.isEmpty()) {
      throw new CommandException("No Git repository below " + root);
    }
    repositories.forEach(path ->
        put(path.toString(), deriveName(path.toString(), root.relativize(path).toString())));
  }

  /** Adds the lines {@code SOURCE [OWNER/NAME]} of a file. */
  void addList(Path file) throws IOException {
    TextFiles.readLines(file, this::addLine);
  }

  List<Source> toList() {
    return List.copyOf(sourcesByName.values());
  }

  /** A directory may have spaces, and needs quotes only if the line has two readings. */
  private void addLine(String line) throws IOException {
    Matcher quoted = QUOTED_LINE.matcher(line);
    Matcher named = NAMED_LINE.matcher(line);
    if (quoted.matches()) {
      addSource(quoted.group("source"), quoted.group("name"));
    } else if (!named.matches()) {
      add(line);
    } else if (!Files.isDirectory(Path.of(line))) {
      if (URL.matcher(line).matches() && NAMED_LINE.matcher(named.group("source")).matches()) {
        throw new CommandException("expected SOURCE [OWNER/NAME], but found more fields");
      }
      addSource(named.group("source"), named.group("name"));
    } else if (Files.isDirectory(Path.of(named.group("source")))
        && named.group("name").contains("/")) {
      throw new CommandException(
          "both %s and %s are directories; put the source in double quotes"
              .formatted(named.group("source"), line));
    } else {
      add(line);
    }
  }

  private void addSource(String location, @Nullable String name) throws IOException {
    if (name == null) {
      add(location);
    } else if (!URL.matcher(location).matches()) {
      put(requireDirectory(location).toString(), ProjectName.parse(CatalogNames.flattenPath(name)));
    } else {
      put(location, ProjectName.parse(CatalogNames.flattenPath(name)));
    }
  }

  private void put(String location, ProjectName project) {
    var source = new Source(location, project);
    Source other =
        sourcesByName.putIfAbsent(CatalogNames.normalize(source.formatProject()), source);
    if (other != null && !other.location().equals(location)) {
      throw new CommandException(
          GitProcess.redact(
              "%s and %s would both become %s; name them in a --list file"
                  .formatted(other.location(), location, source.formatProject())));
    }
  }

  private ProjectName deriveName(String location, String path) {
    List<String> segments =
        Splitter.on('/').omitEmptyStrings().splitToList(path.replaceFirst("\\.git/*$", ""));
    if (segments.size() < (owner == null ? 2 : 1)) {
      throw new CommandException(
          "Cannot derive OWNER/NAME from %s; pass --owner or name it in a --list file"
              .formatted(GitProcess.redact(location)));
    }
    String name =
        owner != null && URL.matcher(location).matches()
            ? segments.getLast()
            : String.join("/", segments);
    return ProjectName.parse(CatalogNames.flattenPath(owner == null ? name : owner + "/" + name));
  }

  private static Path requireDirectory(String location) {
    Path path = Path.of(location).toAbsolutePath().normalize();
    if (!Files.isDirectory(path)) {
      throw new CommandException(location + " is neither a URL nor a directory");
    }
    return path;
  }

  private static List<Path> findRepositories(Path root) throws IOException {
    List<Path> repositories = new ArrayList<>();
    Files.walkFileTree(
        root,
        Set.of(FileVisitOption.FOLLOW_LINKS),
        Integer.MAX_VALUE,
        new SimpleFileVisitor<>() {
          @Override
          public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
            if (!isRepository(directory)) {
              return FileVisitResult.CONTINUE;
            }
            // All-Users has every user's password hash and drafts.
            if (!GerritSites.isOwnRepository(directory)) {
              repositories.add(directory);
            }
            return FileVisitResult.SKIP_SUBTREE;
          }
        });
    Collections.sort(repositories);
    return repositories;
  }

  private static boolean isRepository(Path directory) {
    return Files.exists(directory.resolve(".git"))
        || (Files.isRegularFile(directory.resolve("HEAD"))
            && Files.isDirectory(directory.resolve("objects")));
  }
}
