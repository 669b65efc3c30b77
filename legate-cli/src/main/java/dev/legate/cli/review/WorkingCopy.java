package dev.legate.cli.review;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import dev.legate.cli.CommandException;
import dev.legate.cli.catalog.ProjectName;
import java.io.IOException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The Git repository in the current directory. Git runs with the user's own credentials. */
final class WorkingCopy {
  private static final Pattern PROJECT_IN_URL = Pattern.compile("([^/:]+/[^/:]+?)(?:\\.git)?/*$");

  private final String remote;

  WorkingCopy(String remote) {
    this.remote = remote;
  }

  /** Returns the project of the remote, or empty outside a clone. */
  Optional<ProjectName> findProject() {
    return queryGit("config", "--get", "remote." + remote + ".url")
        .map(PROJECT_IN_URL::matcher)
        .filter(Matcher::find)
        .map(url -> ProjectName.parse(url.group(1)));
  }

  /** Pushes the current branch under its own name, and returns that name. */
  String pushCurrentBranch() {
    String branch =
        queryGit("branch", "--show-current")
            .filter(name -> !name.isEmpty())
            .orElseThrow(
                () -> new CommandException("No branch is checked out; pass --source BRANCH"));
    runGit("push", "--", remote, "HEAD:refs/heads/" + branch);
    return branch;
  }

  /** Fetches {@code ref} and checks out its commit without moving any local branch. */
  void checkOut(String ref, String commitId) {
    runGit("fetch", "--quiet", "--", remote, ref);
    runGit("switch", "--quiet", "--detach", "--", commitId);
  }

  private static Optional<String> queryGit(String... arguments) {
    return executeGit(ProcessBuilder.Redirect.DISCARD, arguments);
  }

  private static void runGit(String... arguments) {
    if (executeGit(ProcessBuilder.Redirect.INHERIT, arguments).isEmpty()) {
      throw new CommandException("git %s failed".formatted(arguments[0]));
    }
  }

  /** Returns the standard output, or empty if Git fails. */
  private static Optional<String> executeGit(
      ProcessBuilder.Redirect standardError, String... arguments) {
    try {
      Process process =
          new ProcessBuilder(Lists.asList("git", arguments))
              .redirectInput(ProcessBuilder.Redirect.INHERIT)
              .redirectError(standardError)
              .start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
      return process.onExit().join().exitValue() == 0 ? Optional.of(output) : Optional.empty();
    } catch (IOException e) {
      throw new CommandException("Cannot run git: " + e.getMessage(), e);
    }
  }
}
