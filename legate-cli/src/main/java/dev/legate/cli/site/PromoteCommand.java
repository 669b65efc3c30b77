package dev.legate.cli.site;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.ClientOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code legate site promote} command. */
@Command(
    name = "promote",
    description = {
      "Make this site the primary, after the primary was lost or restored.",
      "Every other site must answer or be named in --lost. The work continues if the command is interrupted; repeat it to wait again."
    })
final class PromoteCommand implements Callable<Integer> {
  @Mixin private final ClientOptions options = new ClientOptions();

  @Option(
      names = "--lost",
      split = ",",
      paramLabel = "SITE",
      description = "The sites to continue without. Each needs `legate site rejoin` if it returns.")
  private List<String> lostSites = new ArrayList<>();

  @Option(
      names = "--confirm",
      paramLabel = "SITE",
      required = true,
      description = "The name of the site at LEGATE_URL, which becomes the primary.")
  private String site = "";

  @Override
  public Integer call() throws InterruptedException {
    JsonNode started =
        options
            .createClient()
            .post(SitePoller.toSitePath(site) + "/promote", Map.of("lost", lostSites));
    started.path("lostSites").forEach(this::printLostSite);
    JsonNode status =
        new SitePoller(options)
            .pollUntil(
                SitePoller.STATUS_PATH,
                current -> !current.path("state").asText().equals("promoting"),
                current -> site + " is " + SiteText.describeState(current));
    if (!SiteText.isServing(status) || !status.path("primary").asText().equals(site)) {
      throw new CommandException(
          "The promotion has ended, but the primary is %s, and %s is %s"
              .formatted(status.path("primary").asText(), site, SiteText.describeState(status)));
    }
    options.printResult(status, "%s is the primary of every project.".formatted(site));
    return 0;
  }

  private void printLostSite(JsonNode lost) {
    String name = lost.path("site").asText();
    options
        .getErr()
        .printf(
            "Continuing without %s, whose last contact was %s. Its later writes are missing until it rejoins.%n",
            name, lost.path("lastContact").asText("before this site's start"));
    for (JsonNode hook : lost.path("webhooks")) {
      options.getErr().printf("This webhook of %s no longer fires: %s%n", name, hook.asText());
    }
  }
}
