package dev.legate.cli.transfer.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Futures;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.CommandException;
import dev.legate.cli.catalog.ProjectName;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.RestClient;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jgit.util.RawParseUtils;

/**
 * Runs Git in one directory. Only a command that reaches another repository gets the operator's
 * configuration, for credentials and proxies, and the site's token.
 */
public record GitProcess(Path directory, String siteUrl, String token) {
  private static final Pattern USER_INFO = Pattern.compile("(?<=https?://)[^/\\s]*@");
  private static final int MAX_ERROR_LINES = 8;

  /** These would select another repository, or change its history. */
  private static final ImmutableSet<String> REPOSITORY_VARIABLES =
      ImmutableSet.of(
          "GIT_ALTERNATE_OBJECT_DIRECTORIES",
          "GIT_COMMON_DIR",
          "GIT_DEFAULT_HASH",
          "GIT_DIR",
          "GIT_GRAFT_FILE",
          "GIT_INDEX_FILE",
          "GIT_NAMESPACE",
          "GIT_OBJECT_DIRECTORY",
          "GIT_SHALLOW_FILE",
          "GIT_WORK_TREE");

  /** Overrides the operator's settings that would change or stop a copy. */
  private static final ImmutableMap<String, String> REMOTE_CONFIG =
      ImmutableMap.of(
          "clone.defaultRemoteName", "origin",
          "core.hooksPath", "/dev/null",
          "core.useReplaceRefs", "false",
          // The server checks the objects.
          "fetch.fsckObjects", "false",
          "gc.auto", "0",
          "lfs.storage", "lfs",
          "maintenance.auto", "false",
          "safe.bareRepository", "all");

  public static GitProcess create(Path directory, ClientOptions options) {
    return new GitProcess(
        directory,
        CharMatcher.is('/').trimTrailingFrom(options.getUrl().toString()),
        options.readToken());
  }

  /** Removes the credentials from every URL in {@code text}. */
  public static String redact(String text) {
    return USER_INFO.matcher(text).replaceAll("");
  }

  public GitProcess inDirectory(Path other) {
    return new GitProcess(other, siteUrl, token);
  }

  public String formatRemoteUrl(ProjectName project) {
    return "%s/%s/%s.git"
        .formatted(siteUrl, RestClient.encode(project.owner()), RestClient.encode(project.name()));
  }

  /** Returns the standard output, or throws with the end of the standard error. */
  @CanIgnoreReturnValue
  public String run(String... arguments) {
    return run(List.of(arguments), "");
  }

  @CanIgnoreReturnValue
  public String run(List<String> arguments, String input) {
    return run(arguments, input, ProcessBuilder.Redirect.PIPE);
  }

  @CanIgnoreReturnValue
  public String run(List<String> arguments, String input, ProcessBuilder.Redirect standardOutput) {
    return new String(runLocally(arguments, input, standardOutput), UTF_8);
  }

  /** Returns the content of those objects that exist. A name can be {@code COMMIT:PATH}. */
  public Map<String, byte[]> readObjects(Collection<String> names) {
    byte[] output =
        runLocally(
            List.of("cat-file", "--batch", "--buffer"),
            names.stream().map(name -> name + "\n").collect(Collectors.joining()),
            ProcessBuilder.Redirect.PIPE);
    Map<String, byte[]> contentsByName = new HashMap<>();
    int offset = 0;
    for (String name : names) {
      int contentStart = RawParseUtils.nextLF(output, offset);
      String header = new String(output, offset, contentStart - offset - 1, UTF_8);
      Integer size = Ints.tryParse(header.substring(header.lastIndexOf(' ') + 1));
      offset = size == null ? contentStart : contentStart + size + 1;
      if (size != null) {
        contentsByName.put(name, Arrays.copyOfRange(output, contentStart, contentStart + size));
      }
    }
    return contentsByName;
  }

  private byte[] runLocally(
      List<String> arguments, String input, ProcessBuilder.Redirect standardOutput) {
    ProcessBuilder builder = createBuilder(arguments).redirectOutput(standardOutput);
    builder.environment().keySet().removeIf(name -> name.startsWith("GIT_CONFIG"));
    builder.environment().put("GIT_CONFIG_GLOBAL", "/dev/null");
    builder.environment().put("GIT_CONFIG_NOSYSTEM", "1");
    return runProcess(builder, input);
  }

  /** Like {@link #run}, for a command that reaches another repository. */
  @CanIgnoreReturnValue
  public String runRemote(String... arguments) {
    ProcessBuilder builder = createBuilder(List.of(arguments));
    Map<String, String> environment = builder.environment();
    addConfig(
        environment, "http.%s/.extraHeader".formatted(siteUrl), "Authorization: Bearer " + token);
    REMOTE_CONFIG.forEach((key, value) -> addConfig(environment, key, value));
    return new String(runProcess(builder, ""), UTF_8);
  }

  private ProcessBuilder createBuilder(List<String> arguments) {
    var builder = new ProcessBuilder("git").directory(directory.toFile());
    builder.command().addAll(arguments);
    Map<String, String> environment = builder.environment();
    environment.keySet().removeAll(REPOSITORY_VARIABLES);
    // The work directory may be inside a repository of the operator.
    environment.put("GIT_CEILING_DIRECTORIES", directory.resolve("..").normalize().toString());
    environment.put("GIT_TEMPLATE_DIR", "");
    environment.put("GIT_TERMINAL_PROMPT", "0");
    environment.put("LC_ALL", "C");
    environment.put("GIT_NO_REPLACE_OBJECTS", "1");
    return builder;
  }

  private static byte[] runProcess(ProcessBuilder builder, String input) {
    try (ExecutorService readers = Executors.newVirtualThreadPerTaskExecutor()) {
      Process process = builder.start();
      Future<byte[]> output = readers.submit(process.getInputStream()::readAllBytes);
      Future<byte[]> errors = readers.submit(process.getErrorStream()::readAllBytes);
      try (OutputStream standardInput = process.getOutputStream()) {
        standardInput.write(input.getBytes(UTF_8));
      }
      if (process.onExit().join().exitValue() != 0) {
        throw new CommandException(
            "git %s failed: %s"
                .formatted(
                    builder.command().get(1),
                    summarize(new String(Futures.getUnchecked(errors), UTF_8))));
      }
      return requireNonNull(Futures.getUnchecked(output));
    } catch (IOException e) {
      throw new CommandException("Cannot run git: " + e.getMessage(), e);
    }
  }

  @Override
  public String toString() {
    return "git in " + directory;
  }

  private static void addConfig(Map<String, String> environment, String key, String value) {
    int index = Integer.parseInt(environment.getOrDefault("GIT_CONFIG_COUNT", "0"));
    environment.put("GIT_CONFIG_KEY_" + index, key);
    environment.put("GIT_CONFIG_VALUE_" + index, value);
    environment.put("GIT_CONFIG_COUNT", Integer.toString(index + 1));
  }

  private static String summarize(String errors) {
    List<String> lines =
        redact(errors)
            .lines()
            .map(String::strip)
            .filter(line -> !line.isEmpty() && !line.startsWith("hint:"))
            .toList();
    return String.join(
        "\n  ", lines.subList(Math.max(0, lines.size() - MAX_ERROR_LINES), lines.size()));
  }
}
