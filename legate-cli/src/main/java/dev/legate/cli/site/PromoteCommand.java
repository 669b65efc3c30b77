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

  @Option(
      names = "--keep-credentials",
      description =
          "Leave tokens and SSH keys valid even if every site was restored or lost. Those that were revoked after the backups then work again.")
  private boolean keepsCredentials;

  @Option(
      names = "--renew-numbers",
      description =
          "At the primary, with no loss: replace the span of review numbers that it has from a promotion.")
  private boolean renewsNumbers;

  @Option(
      names = "--allow-missing-projects",
      description =
          "Promote a site that lacks projects. Those that no survivor has are empty until a site with a copy rejoins.")
  private boolean allowsMissingProjects;

  @Override
  public Integer call() throws InterruptedException {
    JsonNode started =
        options
            .createClient()
            .post(
                SitePoller.toSitePath(site) + "/promote",
                Map.of(
                    "lost",
                    lostSites,
                    "keep_credentials",
                    keepsCredentials,
                    "renew_numbers",
                    renewsNumbers,
                    "allow_missing_projects",
                    allowsMissingProjects));
    if (started.path("expiresCredentials").asBoolean()) {
      options
          .getErr()
          .println(
              "No site knows the revocations since the backup. All other tokens and SSH keys expire; the token of this command stays valid. Repeat later suspensions and removals of access.");
    }
    started.path("lostSites").forEach(this::printLostSite);
    JsonNode status =
        new SitePoller(options)
            .pollUntil(
                SitePoller.STATUS_PATH,
                current ->
                    !current.path("state").asText().equals("promoting")
                        && !(SiteText.isServing(current) && current.hasNonNull("switchover")),
                current ->
                    SiteText.isServing(current)
                        ? SiteText.describeSwitchover(current.path("switchover"))
                        : site + " is " + SiteText.describeState(current));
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
            "Continuing without %s%s. Writes that only it has are missing until it rejoins.%n",
            name,
            lost.hasNonNull("lastContact")
                ? ", whose last contact was " + lost.path("lastContact").asText()
                : "");
    for (JsonNode hook : lost.path("webhooks")) {
      options.getErr().printf("This webhook of %s no longer fires: %s%n", name, hook.asText());
    }
  }
}
