package dev.legate.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import dev.legate.cli.LegateCommand;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The code and the JVM options that a node runs with. The launch scripts select the same. */
public record NodeRuntime(List<Path> classPath) {
  static final String JAVA_COMMAND =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();

  public static NodeRuntime ofCurrentJvm() {
    NodeRuntime runtime = parse(System.getProperty("java.class.path"));
    // Directories beside Legate's jars hold only tests, and would rule out an AOT cache.
    return runtime.locateAotCache().isEmpty()
        ? runtime
        : new NodeRuntime(runtime.classPath.stream().filter(Files::isRegularFile).toList());
  }

  static NodeRuntime parse(String classPath) {
    return new NodeRuntime(
        Splitter.on(File.pathSeparator)
            .omitEmptyStrings()
            .splitToStream(classPath)
            .map(entry -> Path.of(entry).toAbsolutePath())
            .filter(Files::exists)
            .toList());
  }

  public String formatClassPath() {
    return classPath.stream().map(Path::toString).collect(joining(File.pathSeparator));
  }

  /** Returns the path for the {@link AotCache}, or nothing if Legate is not packaged in jars. */
  public Optional<Path> locateAotCache() {
    return classPath.stream()
        .filter(entry -> String.valueOf(entry.getFileName()).matches("legate-cli-.*\\.jar"))
        .findFirst()
        .map(jar -> jar.resolveSibling("node-" + computeFingerprint() + ".aot"));
  }

  /**
   * JDK 25.0.3 can accept a cache after a jar has changed, and then runs the old classes. So the
   * cache's name depends on every jar. {@code node-options.sh} computes the same value.
   */
  private String computeFingerprint() {
    String listing =
        classPath.stream()
            .map(Path::toFile)
            .map(jar -> jar.getName() + " " + jar.length() + " " + jar.lastModified() / 1000 + "\n")
            .sorted()
            .collect(joining());
    return Hashing.sha256().hashString(listing, UTF_8).toString().substring(0, 16);
  }

  /** Copies the class path and its AOT cache, which stays valid if file names and times do. */
  NodeRuntime copyTo(Path directory) {
    List<Path> copies = new ArrayList<>();
    for (Path entry : classPath) {
      Path copy = directory.resolve(String.valueOf(entry.getFileName()));
      if (Files.exists(copy)) {
        copy = directory.resolve(copies.size() + "-" + entry.getFileName());
      }
      LocalFiles.copyRecursively(entry, copy);
      copies.add(copy);
    }
    NodeRuntime runtime = new NodeRuntime(copies);
    locateAotCache()
        .filter(Files::exists)
        .ifPresent(
            file -> LocalFiles.copyRecursively(file, runtime.locateAotCache().orElseThrow()));
    return runtime;
  }

  /** Returns the options in {@code server.options}, and the class path. */
  List<String> listJvmOptions() {
    try {
      List<String> lines =
          Resources.readLines(Resources.getResource(LegateCommand.class, "server.options"), UTF_8);
      return Stream.concat(
              lines.stream().filter(line -> line.startsWith("-")),
              Stream.of("-cp", formatClassPath()))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
