package dev.legate.cli.installation;

import dev.legate.cli.CommandException;
import dev.legate.cli.installation.Installation.Site;
import dev.legate.cluster.tls.CertificateAuthority;
import dev.legate.cluster.tls.TlsFiles;
import dev.legate.server.config.ConfigException;
import dev.legate.server.config.ConfigFile;
import dev.legate.server.config.NodeConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code legate configure} command. */
@Command(
    name = "configure",
    description =
        "Write the configuration and certificates of every node, and each site's HAProxy and Prometheus files. A repeat keeps the certificates and the token.")
public final class ConfigureCommand implements Callable<Integer> {
  private static final int TOKEN_BYTES = 32;

  @Spec private @Nullable CommandSpec spec;

  @Parameters(
      index = "0",
      paramLabel = "DESCRIPTION",
      description = "See examples/installation.yaml.")
  private Path descriptionFile = Path.of("");

  @Parameters(
      index = "1",
      paramLabel = "OUTPUT_DIRECTORY",
      description = "Gets secrets; keep it off the nodes.")
  private Path outputDirectory = Path.of("");

  @Override
  public Integer call() throws IOException {
    Installation installation = readDescription();
    // The repeat of the command must not leave some nodes with new files and others with old ones.
    checkConfigs(installation);
    Files.createDirectories(outputDirectory);
    Files.setPosixFilePermissions(outputDirectory, PosixFilePermissions.fromString("rwx------"));
    CertificateAuthority authority = loadAuthority();
    Path tokenFile = outputDirectory.resolve("admin-token");
    if (Files.notExists(tokenFile)) {
      byte[] token = new byte[TOKEN_BYTES];
      new SecureRandom().nextBytes(token);
      Files.createFile(
          tokenFile,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Files.writeString(tokenFile, HexFormat.of().formatHex(token) + "\n");
    }
    for (Site site : installation.sites()) {
      writeSite(installation, site, authority, tokenFile);
    }
    printSteps(installation);
    return 0;
  }

  private Installation readDescription() {
    try {
      return ConfigFile.load(descriptionFile, Installation.class);
    } catch (ConfigException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
  }

  private static void checkConfigs(Installation installation) throws IOException {
    Path file = Files.createTempFile("legate", ".yaml");
    try {
      for (Site site : installation.sites()) {
        String node = site.nodes().keySet().iterator().next();
        Files.writeString(file, NodeConfigs.formatConfig(installation, site, node));
        try {
          var _ = NodeConfig.load(file);
        } catch (ConfigException e) {
          String problem =
              String.valueOf(e.getMessage())
                  .replaceFirst(Pattern.quote(file + ": ") + "(line \\d+: )?", "");
          throw new CommandException(
              "the config of %s is invalid: %s".formatted(site.name(), problem), e);
        }
      }
    } finally {
      Files.delete(file);
    }
  }

  private CertificateAuthority loadAuthority() throws IOException {
    Path directory = outputDirectory.resolve("authority");
    if (Files.exists(directory)) {
      return CertificateAuthority.load(directory);
    }
    if (Files.exists(outputDirectory.resolve("sites"))) {
      throw new CommandException(
          "%s is missing, and the existing nodes would trust no other authority; restore it"
              .formatted(directory));
    }
    return CertificateAuthority.create(directory);
  }

  private void writeSite(
      Installation installation, Site site, CertificateAuthority authority, Path tokenFile)
      throws IOException {
    Path siteDirectory = outputDirectory.resolve("sites").resolve(site.name());
    for (String node : site.nodes().keySet()) {
      Path directory = Files.createDirectories(siteDirectory.resolve("nodes").resolve(node));
      Files.writeString(
          directory.resolve("legate.yaml"), NodeConfigs.formatConfig(installation, site, node));
      Path certificates = directory.resolve("certificates");
      if (Files.notExists(TlsFiles.inDirectory(certificates).privateKey())) {
        var _ = authority.issue(site.name(), node, certificates);
      }
      if (site.equals(installation.getPrimary())) {
        Files.copy(
            tokenFile, directory.resolve("admin-token"), StandardCopyOption.REPLACE_EXISTING);
      }
      Files.write(
          siteDirectory.resolve("legate-ca.pem"),
          Files.readAllBytes(TlsFiles.inDirectory(certificates).authority()));
    }
    for (String fileName : List.of("haproxy.cfg", "prometheus.yml")) {
      Files.writeString(siteDirectory.resolve(fileName), ExampleFiles.adaptExample(fileName, site));
    }
    Files.writeString(siteDirectory.resolve("alerts.yml"), ExampleFiles.readExample("alerts.yml"));
  }

  private void printSteps(Installation installation) {
    PrintWriter output = Objects.requireNonNull(spec).commandLine().getOut();
    output.printf("Copy %s/sites/SITE/nodes/NODE to /etc/legate on each node.%n", outputDirectory);
    for (Site site : installation.sites().stream().skip(1).toList()) {
      output.printf(
          "Once %s runs for the first time, run at the primary:%n  legate site add %s %s%n",
          site.name(),
          site.name(),
          site.nodes().entrySet().stream()
              .map(node ->
                  "%s=%s:%d".formatted(node.getKey(), node.getValue(), NodeConfigs.RPC_PORT))
              .collect(Collectors.joining(" ")));
    }
  }
}
