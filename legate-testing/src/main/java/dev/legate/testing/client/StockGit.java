package dev.legate.testing.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The installed {@code git} in one directory, isolated from the user's configuration. */
public final class StockGit {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(5);
  private static final Map<String, String> DEFAULT_ENVIRONMENT =
      Map.of(
          "GIT_CONFIG_GLOBAL", "/dev/null",
          "GIT_CONFIG_NOSYSTEM", "1",
          "GIT_TERMINAL_PROMPT", "0",
          "GIT_AUTHOR_NAME", "Test Author",
          "GIT_AUTHOR_EMAIL", "author@example.com",
          "GIT_COMMITTER_NAME", "Test Author",
          "GIT_COMMITTER_EMAIL", "author@example.com",
          "LC_ALL", "C",
          "no_proxy", "*");

  private final Path directory;
  private final Map<String, String> environment;
  private final Duration timeout;

  private StockGit(Path directory, Map<String, String> environment, Duration timeout) {
    this.directory = directory;
    this.environment = environment;
    this.timeout = timeout;
  }

  /** Runs Git in {@code directory}, which is created if absent and need not be a repository. */
  public static StockGit inDirectory(Path directory) {
    try {
      Path absolute = Files.createDirectories(directory.toAbsolutePath());
      return new StockGit(absolute, DEFAULT_ENVIRONMENT, DEFAULT_TIMEOUT)
          .withEnvironment("GIT_CEILING_DIRECTORIES", String.valueOf(absolute.getParent()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Creates an empty repository on branch {@code main} whose origin is {@code remoteUrl}. */
  public static StockGit init(Path directory, String remoteUrl) {
    StockGit git = inDirectory(directory);
    git.run("init", "--initial-branch=main");
    git.run("remote", "add", "origin", remoteUrl);
    return git;
  }

  public static StockGit clone(Path directory, String remoteUrl) {
    StockGit git = inDirectory(directory);
    git.run("clone", remoteUrl, ".");
    return git;
  }

  public Path directory() {
    return directory;
  }

  public StockGit withEnvironment(String name, String value) {
    Map<String, String> extended = new HashMap<>(environment);
    extended.put(name, value);
    return new StockGit(directory, extended, timeout);
  }

  public StockGit withTimeout(Duration timeout) {
    return new StockGit(directory, environment, timeout);
  }

  /** Runs a Git command that must succeed. */
  public ProcessResult run(String... arguments) {
    return tryRun(arguments).requireSuccess();
  }

  /** Runs a Git command that may fail. */
  public ProcessResult tryRun(String... arguments) {
    return runProgram(Lists.asList("git", arguments));
  }

  /** Runs a line as if it were pasted into a shell. It must succeed. */
  public ProcessResult runInShell(String commandLine) {
    return runProgram(List.of("sh", "-c", commandLine)).requireSuccess();
  }

  private ProcessResult runProgram(List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command).directory(directory.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("GIT_"));
    builder.environment().putAll(environment);
    return ProcessResult.run(builder, timeout);
  }

  /** Writes and commits one file, and returns the commit's ID. */
  public String commitFile(String path, String content, String message) {
    return commitFile(path, content.getBytes(UTF_8), message);
  }

  public String commitFile(String path, byte[] content, String message) {
    try {
      MoreFiles.createParentDirectories(directory.resolve(path));
      Files.write(directory.resolve(path), content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    run("add", "--", path);
    run("commit", "--message", message);
    return resolveRevision("HEAD");
  }

  public String resolveRevision(String revision) {
    return run("rev-parse", "--verify", revision).stdout().strip();
  }

  /** Returns the object IDs that {@code remote}, a name or a URL, advertises, by ref name. */
  public SortedMap<String, String> listRemoteRefs(String remote) {
    SortedMap<String, String> refs = new TreeMap<>();
    for (String line : run("ls-remote", remote).stdout().lines().toList()) {
      int tabIndex = line.indexOf('\t');
      refs.put(line.substring(tabIndex + 1), line.substring(0, tabIndex));
    }
    return refs;
  }
}
