package dev.legate.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.legate.cli.CommandException;
import dev.legate.cluster.tls.CertificateAuthority;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.cluster.tls.TlsFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code legate certificate} commands. */
@Command(
    name = "certificate",
    description = "Issue the certificates with which nodes authenticate each other.")
public final class CertificateCommand {
  @Spec private @Nullable CommandSpec spec;

  @Command(
      name = "create-authority",
      description =
          "Create the one authority of an installation. Keep its directory off the nodes.")
  void createAuthority(@Parameters(paramLabel = "DIRECTORY") Path directory) throws IOException {
    CertificateAuthority.create(directory);
    printLine("Created a certificate authority in " + directory);
  }

  @Command(name = "issue", description = "Write the content of a node's certificateDirectory.")
  void issueCertificate(
      @Option(names = "--authority", required = true, paramLabel = "DIRECTORY") Path authority,
      @Option(names = "--site", required = true, paramLabel = "SITE") String site,
      @Option(names = "--node", required = true, paramLabel = "NODE") String node,
      @Parameters(paramLabel = "OUTPUT_DIRECTORY") Path outputDirectory)
      throws IOException {
    try {
      CertificateAuthority.load(authority).issue(site, node, outputDirectory);
    } catch (IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
    printLine("Wrote the certificate and key of %s to %s".formatted(node, outputDirectory));
  }

  @Command(
      name = "renew",
      description =
          "Replace the key and certificate in each directory. Restart the nodes one at a time.")
  void renewCertificates(
      @Option(names = "--authority", required = true, paramLabel = "DIRECTORY") Path authority,
      @Parameters(paramLabel = "NODE_DIRECTORY", arity = "1..*") List<Path> directories)
      throws IOException {
    for (Path directory : directories) {
      NodeIdentity identity = TlsFiles.inDirectory(directory).readIdentity();
      TlsFiles renewed =
          CertificateAuthority.load(authority).issue(identity.site(), identity.node(), directory);
      printLine("Renewed %s until %s".formatted(identity.node(), renewed.readExpiry()));
    }
  }

  private void printLine(String line) {
    requireNonNull(spec).commandLine().getOut().println(line);
  }
}
