package dev.legate.cli.local;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "link", description = "Cut, heal or reshape the link between the sites.")
final class LinkCommand extends LocalSubcommand {
  static final class SitesOption {
    @Option(
        names = "--between",
        paramLabel = "SITE",
        split = ",",
        description = "Change only the link between these sites. Default: all links.")
    private List<String> sites = new ArrayList<>();
  }

  @Command(name = "cut", description = "Silently stop all traffic between the sites.")
  void cutLink(@Mixin SitesOption option) {
    changeLink(
        option.sites.isEmpty() ? LocalCluster::cutLink : cluster -> cluster.cutLink(option.sites));
  }

  @Command(name = "heal", description = "End a cut.")
  void healLink(@Mixin SitesOption option) {
    changeLink(
        option.sites.isEmpty()
            ? LocalCluster::healLink
            : cluster -> cluster.healLink(option.sites));
  }

  @Command(name = "set", description = "Change the delay or the bandwidth.")
  void setConditions(@Mixin LinkOptions options) {
    changeLink(cluster -> cluster.updateNetwork(options::applyTo));
  }

  private void changeLink(Consumer<LocalCluster> change) {
    LocalCluster cluster = getParent().openCluster();
    change.accept(cluster);
    getParent().getOut().println(LinkOptions.describeLink(cluster.getNetworkConditions()));
  }
}
