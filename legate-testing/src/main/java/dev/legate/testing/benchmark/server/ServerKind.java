package dev.legate.testing.benchmark.server;

import java.io.IOException;
import java.util.Locale;

/** The servers that a benchmark can start. */
public enum ServerKind {
  /** Canned replies: the time that the client needs by itself. */
  FLOOR,
  LEGATE,
  JGIT,
  HTTP_BACKEND,
  GITEA;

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

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
