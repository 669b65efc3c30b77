package dev.legate.cli.local;

import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "link", description = "Cut, heal or reshape the link between the sites.")
final class LinkCommand extends LocalSubcommand {
  @Command(name = "cut", description = "Silently stop all traffic between the sites.")
  void cutLink() {
    changeLink(LocalCluster::cutLink);
  }

  @Command(name = "heal", description = "End a cut.")
  void healLink() {
    changeLink(LocalCluster::healLink);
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
