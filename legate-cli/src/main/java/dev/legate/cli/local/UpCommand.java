package dev.legate.cli.local;

import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.TextTable;
import dev.legate.cli.local.LocalCluster.Lifetime;
import dev.legate.cli.local.demo.DemoInstaller;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = "Start the cluster in the background, or resume it with its data.")
final class UpCommand extends LocalSubcommand implements Callable<Integer> {
  private static final List<String> DEFAULT_SITES = List.of("frankfurt", "bangalore");
  private static final int DEFAULT_NODE_COUNT = 3;
  private static final List<String> QUICK_COMPILER_OPTIONS =
      List.of("-XX:TieredStopAtLevel=1", "-XX:ReservedCodeCacheSize=240m");

  @Option(names = "--nodes", paramLabel = "COUNT", description = "Nodes per site. Default: 3.")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--sites",
      paramLabel = "SITE",
      split = ",",
      description = "Site names, the primary first. Default: frankfurt,bangalore.")
  private @Nullable List<String> sites;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "First of the consecutive ports to use. Default: a free range.")
  private @Nullable Integer basePort;

  @Option(names = "--demo", description = "Add sample users, projects and reviews.")
  private boolean isDemo;

  @Option(
      names = "--set",
      paramLabel = "[SITE:]KEY=VALUE",
      description = "Override a dotted key of the node configuration with a YAML value.")
  private Map<String, String> configOverrides = new LinkedHashMap<>();

  @Option(names = "--jvm-option", paramLabel = "OPTION", description = "JVM option for each node.")
  private List<String> jvmOptions = new ArrayList<>();

  @Mixin private final LinkOptions linkOptions = new LinkOptions();

  @Override
  public Integer call() throws IOException {
    LocalCluster cluster = openOrCreateCluster(getParent().getDirectory());
    boolean wasRunning = cluster.getNetworkProcess().isRunning();
    cluster.updateNetwork(linkOptions::applyTo);
    try {
      cluster.start(Lifetime.DETACHED);
    } catch (CommandException e) {
      if (!wasRunning) {
        cluster.kill();
      }
      throw e;
    }
    cluster.updateRoles();
    Path demoTokensFile = cluster.getDirectory().demoTokensFile();
    if (isDemo && !Files.exists(demoTokensFile)) {
      LocalFiles.writeJson(demoTokensFile, new DemoInstaller(cluster.getDescriptor()).install());
    }
    printSummary(cluster);
    return 0;
  }

  private LocalCluster openOrCreateCluster(Path directory) throws IOException {
    Map<String, Object> overrides = new LinkedHashMap<>();
    for (Map.Entry<String, String> entry : configOverrides.entrySet()) {
      overrides.put(entry.getKey(), new YAMLMapper().readValue(entry.getValue(), Object.class));
    }
    if (!LocalCluster.exists(directory)) {
      List<String> siteNames = Objects.requireNonNullElse(sites, DEFAULT_SITES);
      int nodesPerSite = Objects.requireNonNullElse(nodeCount, DEFAULT_NODE_COUNT);
      // The optimizing compilers would double the start-up time of nodes that share processors.
      boolean sharesProcessors =
          Runtime.getRuntime().availableProcessors() < siteNames.size() * nodesPerSite;
      ClusterSpec spec =
          new ClusterSpec(
              siteNames,
              nodesPerSite,
              /* shardCount= */ 0,
              /* spareNodeCount= */ 0,
              /* spareSites= */ List.of(),
              /* isPartitionable= */ false,
              overrides,
              jvmOptions.isEmpty() && sharesProcessors ? QUICK_COMPILER_OPTIONS : jvmOptions);
      return LocalCluster.create(
          directory, spec, basePort == null ? OptionalInt.empty() : OptionalInt.of(basePort));
    }
    LocalCluster cluster = LocalCluster.open(directory);
    ClusterSpec spec = cluster.getSpec();
    requireUnchanged("--sites", sites, spec.sites());
    requireUnchanged("--nodes", nodeCount, spec.nodeCount());
    requireUnchanged("--base-port", basePort, cluster.getLayout().basePort());
    requireUnchanged("--set", overrides.isEmpty() ? null : overrides, spec.configOverrides());
    requireUnchanged("--jvm-option", jvmOptions.isEmpty() ? null : jvmOptions, spec.jvmOptions());
    return cluster;
  }

  private void requireUnchanged(String option, @Nullable Object requested, Object existing) {
    if (requested != null && !requested.equals(existing)) {
      throw new CommandException(
          "The cluster in %s was created with %s %s, not %s. Delete it or choose another --dir."
              .formatted(getParent().getDirectory(), option, existing, requested));
    }
  }

  private void printSummary(LocalCluster cluster) {
    PrintWriter out = getParent().getOut();
    ClusterDescriptor descriptor = cluster.getDescriptor();
    TextTable table = new TextTable("SITE", "ROLE", "NODES", "URL");
    descriptor
        .sites()
        .forEach((name, site) -> table.addRow(name, site.role(), site.nodes().size(), site.url()));
    table.print(out);

    Path directory = getParent().getDirectory();
    String directoryOption =
        directory.equals(LocalCommand.DEFAULT_DIRECTORY) ? "" : " --dir '" + directory + "'";
    String site = cluster.getSpec().sites().getLast();
    URI url = ClusterLayout.toUrl(cluster.getLayout().loadBalancerPort(site));
    out.printf(
        """

        %1$s
        Administrator: %2$s, with the token %3$s

        Push from any Git repository while the link is cut:

          export LEGATE_URL=%4$s LEGATE_TOKEN=%3$s
          %8$s project create %2$s/hello
          %8$s local link cut%7$s
          git push http://%2$s:$LEGATE_TOKEN@%5$s/%2$s/hello.git HEAD:refs/heads/%6$s/hello
          %8$s local link heal%7$s
          %8$s local down%7$s
        """,
        LinkOptions.describeLink(cluster.getNetworkConditions()),
        descriptor.adminUser(),
        descriptor.adminToken(),
        url,
        url.getAuthority(),
        site,
        directoryOption,
        System.getProperty("legate.command", "legate"));
    if (Files.exists(cluster.getDirectory().demoTokensFile())) {
      out.printf(
          "%nThe tokens of the sample users are in %s%n", cluster.getDirectory().demoTokensFile());
    }
  }
}
