package dev.legate.testing.benchmark.server;

import dev.legate.testing.benchmark.OpenLoop;
import dev.legate.testing.benchmark.workload.Dataset;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** The servers that a benchmark can start. */
public enum ServerKind {
  /** Canned replies: the time that the client needs by itself. */
  FLOOR(1000),
  LEGATE(500),
  JGIT(200),
  HTTP_BACKEND(20),
  GITEA(2);

  private final int warmUpRate;

  ServerKind(int warmUpRate) {
    this.warmUpRate = warmUpRate;
  }

  public GitServer start(ServerOptions options) throws IOException {
    return switch (this) {
      case FLOOR -> CannedServer.start(options.createPeer(this));
      case LEGATE -> new LegateServer(options);
      case JGIT -> JGitServer.start(options.createPeer(this));
      case HTTP_BACKEND ->
          HttpBackendServer.start(options.createPeer(this), options.requirePeerPrograms());
      case GITEA -> GiteaServer.start(options.createPeer(this), options.requirePeerPrograms());
    };
  }

  /** Fills caches and lets a JVM compile, at a load that the server can sustain. */
  public void warmUp(Dataset dataset, Duration duration) {
    for (double fraction : List.of(0.1, 0.4, 1.0, 1.0)) {
      OpenLoop.run(
          fraction * warmUpRate, duration.dividedBy(4), () -> dataset.drawProject().pushCommit(0));
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
