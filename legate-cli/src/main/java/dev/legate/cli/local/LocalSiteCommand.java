package dev.legate.cli.local;

import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "site", description = "Kill, start or wipe all nodes of one site.")
final class LocalSiteCommand extends LocalSubcommand {
  @Command(name = "kill", description = "Send SIGKILL.")
  void killSite(@Parameters(paramLabel = "SITE") String site) {
    getParent().openCluster().killSite(site);
    getParent().getOut().printf("Killed %s.%n", site);
  }

  @Command(name = "start", description = "Start the processes, without waiting for a quorum.")
  void startSite(@Parameters(paramLabel = "SITE") String site) {
    getParent().openCluster().startSite(site);
    getParent().getOut().printf("Started %s.%n", site);
  }

  @Command(name = "wipe", description = "Kill the nodes and delete their data. They stay stopped.")
  void wipeSite(@Parameters(paramLabel = "SITE") String site) {
    getParent().openCluster().wipeSite(site);
    getParent()
        .getOut()
        .printf(
            "Wiped %1$s. Once started, it waits for 'legate site rejoin %1$s' at the primary.%n",
            site);
  }
}
