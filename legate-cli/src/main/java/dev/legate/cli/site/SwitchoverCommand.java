package dev.legate.cli.site;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.ClientOptions;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code legate site switchover} command. */
@Command(
    name = "switchover",
    description = {
      "Move the primary role to SITE, with no loss. Run at any site.",
      "Every site must answer. The work continues if the command is interrupted; repeat it to wait again."
    })
final class SwitchoverCommand implements Callable<Integer> {
  @Mixin private final ClientOptions options = new ClientOptions();

  @Parameters(paramLabel = "SITE")
  private String site = "";

  @Option(names = "--no-wait", description = "Return while the projects follow.")
  private boolean noWait;

  @Override
  public Integer call() throws InterruptedException {
    JsonNode sites = options.createClient().post(SitePoller.toSitePath(site) + "/switchover", null);
    if (noWait) {
      options.printResult(
          sites,
          "The primary role is moving to %s. `legate site status` shows the progress."
              .formatted(site));
      return 0;
    }
    JsonNode status =
        new SitePoller(options)
            .pollUntil(
                SitePoller.STATUS_PATH,
                current -> !current.hasNonNull("switchover") || !SiteText.isServing(current),
                current -> SiteText.describeSwitchover(current.path("switchover")));
    if (!SiteText.isServing(status) || !status.path("primary").asText().equals(site)) {
      throw new CommandException(
          "The switchover was superseded: %s follows the primary %s, and is %s"
              .formatted(
                  status.path("site").asText(),
                  status.path("primary").asText(),
                  SiteText.describeState(status)));
    }
    options.printResult(status, "%s is the primary of every project.".formatted(site));
    return 0;
  }
}
