package dev.legate.testing.benchmark.link;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cli.local.LocalCluster;
import dev.legate.cli.local.network.NetworkConditions;
import dev.legate.cli.local.network.Route;
import dev.legate.server.config.NodeConfig;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.ClusterClient;
import dev.legate.testing.cluster.TestNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Carries the packets between the sites of a local cluster through {@code packet_link.c}, with the
 * bandwidth and cuts of the cluster's {@link NetworkConditions}. The nodes' own TCP then meets the
 * delay, the loss and the bottleneck, which the cluster's proxies hide from it.
 */
final class PacketLink {
  private static final String DEVICE = "wan0";
  private static final String SOURCE_NAME = "packet_link.c";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Constant, because TCP would remember the shorter round trip of a set-up for five minutes. */
  private static final Duration ONE_WAY_DELAY = Duration.ofMillis(95);

  private static final YAMLMapper YAML = new YAMLMapper();

  private final LocalCluster cluster;
  private final List<String> sites;
  private final double lossProbability;

  private PacketLink(LocalCluster cluster, double lossProbability) {
    this.cluster = cluster;
    this.sites = List.copyOf(cluster.getDescriptor().sites().keySet());
    this.lossProbability = lossProbability;
  }

  static void start(
      LocalCluster cluster, double lossProbability, Optional<String> congestionControl) {
    PacketLink link = new PacketLink(cluster, lossProbability);
    try {
      createDevice(congestionControl);
      link.redirectNodes();
      Process emulator =
          new ProcessBuilder(link.compileEmulator().toString(), DEVICE)
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      Thread.ofPlatform().daemon().name("packet-link").start(() -> link.followConditions(emulator));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void createDevice(Optional<String> congestionControl) throws IOException {
    // The nodes listen on every address, which no other host may reach.
    checkState(
        NetworkInterface.networkInterfaces().allMatch(device -> device.getName().equals("lo")),
        "--packets needs an unused network namespace, which scripts/benchmark creates");
    runIp("tuntap add dev %s mode tun vnet_hdr".formatted(DEVICE));
    runIp("address add 198.18.0.1/32 dev " + DEVICE);
    runIp("link set %s mtu 1500 txqueuelen 10000 up".formatted(DEVICE));
    runIp(
        "route add 198.18.0.0/16 dev "
            + DEVICE
            + congestionControl.map(name -> " congctl " + name).orElse(""));
  }

  private static void runIp(String arguments) {
    ProcessBuilder command = new ProcessBuilder(Splitter.on(' ').splitToList("ip " + arguments));
    ProcessResult.run(command, ClusterClient.TIMEOUT).requireSuccess();
  }

  private Path compileEmulator() throws IOException {
    Path source = cluster.getDirectory().root().resolve(SOURCE_NAME);
    Path program = source.resolveSibling("packet_link");
    Files.write(
        source, Resources.toByteArray(Resources.getResource(PacketLink.class, SOURCE_NAME)));
    var compiler =
        new ProcessBuilder(
            "cc",
            "-O2",
            "-Wall",
            "-Wextra",
            "-pthread",
            "-o",
            program.toString(),
            source.toString());
    ProcessResult.run(compiler, ClusterClient.TIMEOUT).requireSuccess();
    return program;
  }

  /** Replaces the proxies' addresses in each node's configuration. */
  private void redirectNodes() throws IOException {
    List<TestNode> nodes = new ClusterClient(cluster.getDescriptor()).nodes();
    Map<String, Integer> rpcPortsByNode = new HashMap<>();
    for (TestNode node : nodes) {
      NodeConfig config = NodeConfig.load(cluster.getDirectory().configFile(node.name()));
      rpcPortsByNode.put(node.name(), config.toNodeSettings().self().rpcPort());
    }
    for (TestNode node : nodes) {
      Path file = cluster.getDirectory().configFile(node.name());
      ObjectNode config = ((ObjectNode) YAML.readTree(file.toFile())).put("bindHost", "0.0.0.0");
      for (TestNode peer : nodes) {
        if (config.path("federation").path("addresses").path(peer.site())
            instanceof ObjectNode addresses) {
          addresses.put(
              peer.name(),
              "198.18.%d.%d:%d"
                  .formatted(
                      getSiteNumber(node.site()),
                      getSiteNumber(peer.site()),
                      requireNonNull(rpcPortsByNode.get(peer.name()))));
        }
      }
      YAML.writeValue(file.toFile(), config);
    }
  }

  private void followConditions(Process emulator) {
    PrintWriter commands = new PrintWriter(emulator.outputWriter(UTF_8));
    while (emulator.isAlive()) {
      NetworkConditions conditions = cluster.getNetworkConditions();
      for (Route route : Route.between(sites, sites)) {
        commands.printf(
            "%d %d %d %d %s%n",
            getSiteNumber(route.source()),
            getSiteNumber(route.destination()),
            ONE_WAY_DELAY.toNanos(),
            conditions.bitsPerSecond(),
            conditions.blockedRoutes().contains(route) ? 1 : lossProbability);
      }
      commands.flush();
      Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
    }
  }

  private int getSiteNumber(String site) {
    return sites.indexOf(site) + 1;
  }
}
