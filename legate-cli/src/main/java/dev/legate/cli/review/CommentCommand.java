package dev.legate.cli.review;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.ClientOptions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code legate review comment} command. */
@Command(
    name = "comment",
    description = "Comment on a review or on a line of it, or reply to a thread.")
final class CommentCommand implements Runnable {
  @Mixin private final ClientOptions options = new ClientOptions();
  @Mixin private final ProjectOptions project = new ProjectOptions();

  @Parameters(paramLabel = "NUMBER")
  private int number;

  @Option(
      names = {"-m", "--message"},
      paramLabel = "TEXT",
      required = true,
      description = "Markdown.")
  private @Nullable String message;

  @Option(names = "--file", paramLabel = "PATH", description = "A file of the current revision.")
  private @Nullable String file;

  @Option(names = "--line", paramLabel = "N", description = "A line of --file.")
  private @Nullable Integer line;

  @Option(
      names = "--reply-to",
      paramLabel = "THREAD",
      description = "A thread ID, as `show` prints it.")
  private @Nullable Long threadId;

  @Option(names = "--resolve", description = "Also resolve the thread.")
  private @Nullable Boolean resolve;

  @Override
  public void run() {
    boolean inline = file != null || threadId != null;
    if (!inline && (line != null || resolve != null)) {
      throw new CommandException("--line needs --file, and --resolve needs --reply-to");
    }
    ObjectNode body =
        JsonNodeFactory.instance
            .objectNode()
            .put("body", message)
            .put("path", file)
            .put("line", line)
            .put("in_reply_to", threadId)
            .put("resolved", resolve);
    String path = inline ? project.getPullPath(number) : project.getIssuePath(number);
    JsonNode comment = options.createClient().post(path + "/comments", body);
    options.printResult(comment, comment.path("html_url").asText());
  }
}
