package dev.legate.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.util.concurrent.Futures;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.CommandException;
import dev.legate.cli.catalog.ProjectName;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.RestClient;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;

/** Runs Git in one directory, with the site's token in its environment and not in its arguments. */
record GitProcess(Path directory, String siteUrl, String token) {
  private static final Pattern USER_INFO = Pattern.compile("(?<=https?://)[^/\\s]*@");
  private static final int MAX_ERROR_LINES = 8;
  private static final int MAX_LFS_POINTER_BYTES = 1024;
  private static final Pattern LFS_POINTER =
      Pattern.compile(" blob \\d+\nversion https?://(git-lfs|hawser)\\.github\\.com/spec/");

  static GitProcess create(Path directory, ClientOptions options) {
    return new GitProcess(
        directory,
        CharMatcher.is('/').trimTrailingFrom(options.getUrl().toString()),
        options.readToken());
  }

  /** Removes the credentials from every URL in {@code text}. */
  static String redact(String text) {
    return USER_INFO.matcher(text).replaceAll("");
  }

  GitProcess inDirectory(Path other) {
    return new GitProcess(other, siteUrl, token);
  }

  String formatRemoteUrl(ProjectName project) {
    return "%s/%s/%s.git"
        .formatted(siteUrl, RestClient.encode(project.owner()), RestClient.encode(project.name()));
  }

  /** Returns the standard output, or throws with the end of the standard error. */
  @CanIgnoreReturnValue
  String run(String... arguments) {
    return run(List.of(arguments), "");
  }

  @CanIgnoreReturnValue
  String run(List<String> arguments, String input) {
    return run(arguments, input, ProcessBuilder.Redirect.PIPE);
  }

  @CanIgnoreReturnValue
  String run(List<String> arguments, String input, ProcessBuilder.Redirect standardOutput) {
    var builder =
        new ProcessBuilder("git").directory(directory.toFile()).redirectOutput(standardOutput);
    builder.command().addAll(arguments);
    Map<String, String> environment = builder.environment();
    environment.remove("GIT_DIR");
    environment.put("GIT_TERMINAL_PROMPT", "0");
    environment.put("LC_ALL", "C");
    environment.put("GIT_NO_REPLACE_OBJECTS", "1");
    addConfig(
        environment, "http.%s/.extraHeader".formatted(siteUrl), "Authorization: Bearer " + token);
    addConfig(environment, "gc.auto", "0");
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
                    arguments.getFirst(),
                    summarize(new String(Futures.getUnchecked(errors), UTF_8))));
      }
      return new String(Futures.getUnchecked(output), UTF_8);
    } catch (IOException e) {
      throw new CommandException("Cannot run git: " + e.getMessage(), e);
    }
  }

  /** Returns whether a ref reaches an LFS pointer. Its attributes need not be committed. */
  boolean usesLfs() {
    String ids =
        run(
            "rev-list",
            "--all",
            "--objects",
            "--no-object-names",
            "--filter=object:type=blob",
            "--filter=blob:limit=" + MAX_LFS_POINTER_BYTES);
    return ids.lines().gather(Gatherers.windowFixed(10_000)).anyMatch(this::hasLfsPointer);
  }

  private boolean hasLfsPointer(List<String> ids) {
    return LFS_POINTER.matcher(run(List.of("cat-file", "--batch"), String.join("\n", ids))).find();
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
