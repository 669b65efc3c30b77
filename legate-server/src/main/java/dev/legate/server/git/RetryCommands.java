package dev.legate.server.git;

import static dev.legate.server.git.ShellWords.quoteWord;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import java.util.stream.Collectors;

/**
 * Formats shell commands that push a refused commit to another ref, with the same push options.
 *
 * <p>A push tells the server neither the remote's name nor the local branch. The short commands
 * assume the usual ones, and the server refuses them if that leads to another commit.
 */
record RetryCommands(IncomingPush push, String commitId) {
  private static final String EXPECT_PREFIX = "expect=";
  private static final int ABBREVIATION_LENGTH = 10;

  /** Refuses {@code newId} unless it starts with the value of each option {@code expect}. */
  static void requireExpectedId(PushRequest request, String newId) {
    for (String option : request.options()) {
      if (option.startsWith(EXPECT_PREFIX) && !(EXPECT_PREFIX + newId).startsWith(option)) {
        throw new RefusedException(
            Code.CONFLICT,
            "the pushed commit is %s, which contradicts -o %s"
                .formatted(abbreviateId(newId), option));
      }
    }
  }

  String formatRenameAndPush(String branch, String newBranch) {
    return "git branch -m %1$s %2$s && git push -u %3$sorigin %2$s -o %4$s"
        .formatted(
            quoteWord(branch),
            quoteWord(newBranch),
            formatOptions(),
            EXPECT_PREFIX + abbreviateId(commitId));
  }

  String formatPushToOrigin(String refName) {
    return formatPush("origin", refName);
  }

  /** Returns a command that assumes nothing about the local branches and remotes. */
  String formatPushToUrl(String refName) {
    return formatPush(
        push.origin().remoteBaseUrl() + "/" + push.access().fullName() + ".git", refName);
  }

  private String formatPush(String remote, String refName) {
    return "git push %s%s %s"
        .formatted(
            formatOptions(), quoteWord(remote), quoteWord(abbreviateId(commitId) + ":" + refName));
  }

  private String formatOptions() {
    return push.request().options().stream()
        .filter(option -> !option.startsWith(EXPECT_PREFIX))
        .map(option -> "-o " + quoteWord(option) + " ")
        .collect(Collectors.joining());
  }

  private static String abbreviateId(String objectId) {
    return objectId.substring(0, ABBREVIATION_LENGTH);
  }
}
