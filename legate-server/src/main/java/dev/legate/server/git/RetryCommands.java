package dev.legate.server.git;

import static dev.legate.server.git.ShellWords.quoteWord;

import dev.legate.core.ref.RefNames;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * Formats shell commands that push a refused commit to another ref, with the same push options.
 *
 * <p>A push tells the server neither the remote's name, nor the local branch, nor what is checked
 * out. So the commands look up the first two, and never use HEAD.
 */
record RetryCommands(IncomingPush push, String commitId) {
  private static final int ABBREVIATION_LENGTH = 12;

  String formatPush(String refName) {
    return "git push %s %s".formatted(formatArguments(), quoteWord(abbreviateId() + ":" + refName));
  }

  /** Renames the local {@code branch} if it is at the commit, and else pushes the commit by ID. */
  String formatRenameAndPush(String branch, String newBranch) {
    return ("git branch --points-at %1$s %2$s | grep -q . && git branch -m %2$s %3$s && src=%3$s"
            + " || src=%1$s; git push -u %4$s \"$src\":%5$s")
        .formatted(
            abbreviateId(),
            quoteWord(branch),
            quoteWord(newBranch),
            formatArguments(),
            quoteWord(RefNames.BRANCH_PREFIX + newBranch));
  }

  private String formatArguments() {
    return push.request().options().stream()
        .map(option -> "-o " + quoteWord(option) + " ")
        .collect(Collectors.joining("", "", formatRemote()));
  }

  /** Selects a remote of this project, preferably at this site, or else the project's URL. */
  private String formatRemote() {
    String baseUrl = push.origin().baseUrl();
    String project = push.access().fullName();
    String program =
        "tolower($2)~\"[:/]%s(.git)?/?$\"&&(!n++||index($2,\"%s\")){r=$1}END{print r}"
            .formatted(
                project.toLowerCase(Locale.ROOT), baseUrl.substring(baseUrl.indexOf("//") + 2));
    return "\"$(git remote -v | awk -v %s %s)\""
        .formatted(quoteWord("r=" + baseUrl + "/" + project + ".git"), quoteWord(program));
  }

  private String abbreviateId() {
    return commitId.substring(0, ABBREVIATION_LENGTH);
  }
}
