package dev.legate.testing.cluster;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.legate.cli.local.Polling;
import dev.legate.cluster.tls.CertificateAuthority;
import dev.legate.cluster.tls.TlsFiles;
import dev.legate.testing.client.StockGit;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;

/** A node that serves HTTPS under a private authority. Only stock Git can still reach it. */
public record HttpsNode(TestNode node, Path authorityFile) {
  /** Restarts {@code node} with a certificate that is written to {@code directory}. */
  public static HttpsNode restart(TestCluster cluster, TestNode node, Path directory)
      throws IOException {
    TlsFiles tls =
        CertificateAuthority.create(directory.resolve("authority"))
            .issue(node.site(), "git", directory.resolve("https"));
    YAMLMapper yaml = new YAMLMapper();
    File file = node.dataDirectory().resolveSibling("legate.yaml").toFile();
    JsonNode config = yaml.readTree(file);
    config.withObject("/http").remove("publicUrl");
    config
        .withObject("/http/tls")
        .put("certificate", tls.certificate().toString())
        .put("privateKey", tls.privateKey().toString());
    cluster.process(node).kill();
    yaml.writeValue(file, config);
    cluster.startNode(node);
    return new HttpsNode(node, tls.authority());
  }

  public String getHost() {
    return "git." + node.site() + ".legate.internal";
  }

  /** Makes {@code git} trust the node, and returns the project's URL once the node serves it. */
  public String connect(StockGit git, TestUser user, TestProject project) {
    String address = node.url().getHost();
    String url =
        node.remoteUrl(user, project).replace("http:", "https:").replace(address, getHost());
    git.run("config", "http.sslCAInfo", authorityFile.toString());
    git.run(
        "config", "http.curloptResolve", getHost() + ":" + node.url().getPort() + ":" + address);
    checkState(
        Polling.waitUntil(TestCluster.TIMEOUT, () -> git.tryRun("ls-remote", url).exitCode() == 0),
        "%s does not serve HTTPS",
        node.name());
    return url;
  }
}
