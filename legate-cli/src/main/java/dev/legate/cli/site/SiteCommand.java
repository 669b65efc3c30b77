package dev.legate.cli.site;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.databind.JsonNode;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.ClientOptions;
import dev.legate.cli.client.Column;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code legate site} commands. */
@Command(
    name = "site",
    description = "Monitor replication, change the sites, and recover from the loss of one.",
    subcommands = {
      SiteStatusCommand.class,
      SiteVerifyCommand.class,
      SwitchoverCommand.class,
      PromoteCommand.class,
      RejoinCommand.class
    })
public final class SiteCommand {
  private static final String PATTERN_DESCRIPTION =
      "OWNER/NAME, OWNER or *. The most specific pattern decides, and a site starts with *.";
  private static final String READ_ONLY_DESCRIPTION =
      "Serve only reads from the copies, and pass every write to the primary.";

  @Command(name = "list", description = "List the sites of the installation.")
  void listSites(@Mixin ClientOptions options) {
    options.printTable(
        options.createClient().get(SitePoller.SITES_PATH).path("sites"),
        Column.of("SITE", "/site"),
        Column.of("ROLE", "/role"),
        Column.of("INCARNATION", "/incarnation"),
        new Column("STATE", SiteText::describeState),
        new Column("PROJECTS", SiteText::describeProjects));
  }

  @Command(
      name = "add",
      description = "Add a replica, and wait until it has its projects. Run at the primary.")
  void addSite(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "SITE") String site,
      @Parameters(
              paramLabel = "NODE=HOST:PORT",
              description = "The RPC address at which the primary reaches each node.")
          @Nullable Map<String, String> addresses,
      @Option(
              names = "--subscribe",
              split = ",",
              paramLabel = "PATTERN",
              description = "Store only these projects: OWNER/NAME, OWNER or *.")
          @Nullable List<String> patterns,
      @Option(names = "--read-only", description = READ_ONLY_DESCRIPTION) boolean readOnly,
      @Option(names = "--no-wait", description = "Return while the copy continues.") boolean noWait)
      throws InterruptedException {
    JsonNode sites =
        options
            .createClient()
            .put(
                SitePoller.toSitePath(site),
                Map.of(
                    "addresses",
                    requireNonNullElse(addresses, Map.of()),
                    "patterns",
                    requireNonNullElse(patterns, List.of()),
                    "read_only",
                    readOnly));
    if (noWait) {
      options.printResult(
          sites, "Added %s. `legate site status` shows the progress of the copy.".formatted(site));
      return;
    }
    SitePoller poller = new SitePoller(options);
    sites = poller.awaitProjectUpdates();
    if (patterns != null || readOnly) {
      String subscription = SiteText.describeSubscription(poller.awaitSubscription(site));
      options.printResult(sites, "Added %s. %s".formatted(site, subscription));
      return;
    }
    poller.awaitDrain(peer -> peer.path("site").asText().equals(site));
    options.printResult(sites, "Added %s, which now has every project.".formatted(site));
  }

  @Command(
      name = "subscribe",
      description = "Make a replica store the matching projects too, and wait until it has them.")
  void subscribeSite(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "SITE") String site,
      @Parameters(paramLabel = "PATTERN", arity = "1..*", description = PATTERN_DESCRIPTION)
          List<String> patterns,
      @Option(names = "--read-only", description = READ_ONLY_DESCRIPTION) boolean readOnly,
      @Option(names = "--no-wait", description = "Return while the copy continues.") boolean noWait)
      throws InterruptedException {
    JsonNode subscription =
        options
            .createClient()
            .post(
                SitePoller.toSitePath(site) + "/subscribe",
                Map.of("patterns", patterns, "read_only", readOnly));
    printSubscription(
        options, noWait ? subscription : new SitePoller(options).awaitSubscription(site));
  }

  @Command(
      name = "unsubscribe",
      description =
          "Make a replica deliver its writes to the matching projects, and erase its copies. More specific subscriptions stay.")
  void unsubscribeSite(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "SITE") String site,
      @Parameters(paramLabel = "PATTERN", arity = "1..*", description = PATTERN_DESCRIPTION)
          List<String> patterns,
      @Option(names = "--no-wait", description = "Return while the site leaves the projects.")
          boolean noWait)
      throws InterruptedException {
    JsonNode subscription =
        options
            .createClient()
            .post(SitePoller.toSitePath(site) + "/unsubscribe", Map.of("patterns", patterns));
    options
        .getErr()
        .printf(
            "In the projects that it leaves, the webhooks of %s stop, and its drafts are hidden.%n",
            site);
    printSubscription(
        options, noWait ? subscription : new SitePoller(options).awaitSubscription(site));
  }

  @Command(name = "subscription", description = "Show the rules that select a site's projects.")
  void showSubscription(
      @Mixin ClientOptions options, @Parameters(paramLabel = "SITE") String site) {
    printSubscription(
        options, options.createClient().get(SitePoller.toSitePath(site) + "/subscription"));
  }

  private static void printSubscription(ClientOptions options, JsonNode subscription) {
    options.printResult(subscription, SiteText.describeSubscription(subscription));
    if (!options.isJson()) {
      options.printTable(
          subscription.path("rules"), Column.of("PATTERN", "/pattern"), Column.of("MODE", "/mode"));
      if (subscription.path("pendingProjects").asLong(-1) != 0) {
        options.getOut().println(SiteText.describePendingProjects(subscription));
      }
    }
  }

  @Command(
      name = "retire",
      description =
          "Continue without a replica that is lost, and take its leases. Run at the primary.")
  void retireSite(
      @Mixin ClientOptions options,
      @Parameters(paramLabel = "SITE") String site,
      @Option(
              names = "--confirm",
              paramLabel = "SITE",
              required = true,
              description = "The site's name, again.")
          String confirmation)
      throws InterruptedException {
    options
        .createClient()
        .post(SitePoller.toSitePath(site) + "/retire", Map.of("confirm", confirmation));
    options.printResult(
        new SitePoller(options).awaitProjectUpdates(),
        "Retired %1$s. If it returns, `legate site rejoin %1$s` rescues its undelivered writes."
            .formatted(site));
  }

  @Command(
      name = "confirm-disks",
      description =
          "State that this site's disks were not rolled back, if all of its nodes have restarted and its witness is unavailable.")
  void confirmDisks(@Mixin ClientOptions options) throws InterruptedException {
    JsonNode before = options.createClient().get(SitePoller.STATUS_PATH);
    options.createClient().post("/api/legate/v1/disks/confirmation", null);
    if (before.path("disks").asText().equals("outdated")) {
      options.printResult(
          before,
          "The new witness is adopted. The disks stay outdated; rejoin or promote the site.");
      return;
    }
    JsonNode status =
        new SitePoller(options)
            .pollUntil(
                SitePoller.STATUS_PATH,
                current -> Set.of("current", "outdated").contains(current.path("disks").asText()),
                current -> "The disks are " + current.path("disks").asText());
    if (status.path("disks").asText().equals("outdated")) {
      throw new CommandException("The site is " + SiteText.describeState(status));
    }
    options.printResult(
        status, "The disks of %s are confirmed.".formatted(status.path("site").asText()));
  }

  @Command(
      name = "resume",
      description = "Retry the replication of a project that is stopped at this site.")
  void resumeProject(
      @Mixin ClientOptions options, @Parameters(paramLabel = "OWNER/NAME") String project) {
    options.printResult(
        options.createClient().post(LeaseCommand.toProjectPath(project) + "/outbox/resume", null),
        "Resumed %s. It stops again if the cause remains.".formatted(project));
  }
}
