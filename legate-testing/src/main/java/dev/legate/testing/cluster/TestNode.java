package dev.legate.testing.cluster;

import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;

/** One node, reached directly. {@link TestCluster} controls its process. */
public record TestNode(String site, String name, URI url, int sshPort, Path dataDirectory)
    implements Endpoint {
  public boolean isReady() {
    return anonymousApi().withTimeout(Duration.ofSeconds(2)).isAvailable("/readyz");
  }

  public String sshRemoteUrl(TestProject project) {
    return "ssh://git@%s:%d/%s.git".formatted(url.getHost(), sshPort, project.fullName());
  }
}
