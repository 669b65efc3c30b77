package dev.legate.cli.site;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.TerminalText;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code legate site rejoin} command. */
@Command(
    name = "rejoin",
    description = {
      "Rescue what only SITE has, and make it a replica again. Run at the primary.",
      "It serves a former primary, a retired site, and restored, rolled-back or empty disks. The work continues if the command is interrupted; repeat it to wait again."
    })
final class RejoinCommand implements Callable<Integer> {
  @Mixin private final ClientOptions options = new ClientOptions();

  @Parameters(paramLabel = "SITE")
  private String site = "";

  @Option(names = "--replace", description = "Also stop the site if it is serving users.")
  private boolean replace;

  @Option(names = "--no-wait", description = "Return while the rejoin continues.")
  private boolean noWait;

  @Override
  public Integer call() throws InterruptedException {
    JsonNode sites =
        options
            .createClient()
            .post(SitePoller.toSitePath(site) + "/rejoin", Map.of("replace", replace));
    if (noWait) {
      options.printResult(
          sites, "%s is rejoining. `legate site list` shows the progress.".formatted(site));
      return 0;
    }
    sites =
        new SitePoller(options)
            .pollUntil(
                SitePoller.SITES_PATH,
                this::hasRejoined,
                current -> site + " is " + SiteText.describeState(findSite(current)));
    printUnappliedEdits();
    options.printResult(
        sites,
        "%1$s is a replica again, and serves every project. Pushes that could not be replayed are under refs/rescue/."
            .formatted(site));
    return 0;
  }

  private void printUnappliedEdits() {
    for (JsonNode edit : options.createClient().getAllPages("/api/legate/v1/unapplied-edits")) {
      if (edit.path("site").asText().equals(site)) {
        String user = edit.path("user").asText();
        options
            .getErr()
            .println(
                TerminalText.removeControlCharacters(
                    "Not applied: %s (%s, by %s at %s)"
                        .formatted(
                            edit.path("description").asText(),
                            edit.path("project").asText("catalog"),
                            user.isEmpty() ? "the site" : user,
                            edit.path("time").asText())));
      }
    }
  }

  private boolean hasRejoined(JsonNode sites) {
    JsonNode entry = findSite(sites);
    String role = entry.path("role").asText();
    if (role.equals("retired")) {
      throw new CommandException("%s was retired during its rejoin".formatted(site));
    }
    return !role.equals("rejoining") && SiteText.isServing(entry);
  }

  private JsonNode findSite(JsonNode sites) {
    return sites
        .path("sites")
        .valueStream()
        .filter(entry -> entry.path("site").asText().equals(site))
        .findAny()
        .orElseThrow(() -> new CommandException("The primary no longer lists " + site));
  }
}
