package dev.legate.testing.benchmark.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import jakarta.servlet.DispatcherType;
import jakarta.servlet.Filter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.EnumSet;
import org.eclipse.jetty.ee10.servlet.ServletContextHandler;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jgit.http.server.GitServlet;
import org.eclipse.jgit.storage.file.WindowCacheConfig;
import org.eclipse.jgit.transport.resolver.FileResolver;

/** JGit's {@link GitServlet} on Jetty, with file repositories and automatic garbage collection. */
final class JGitServer {
  private JGitServer() {}

  static GitServer start(PeerProcesses peer) throws IOException {
    peer.startJava(JGitServer.class);
    return peer.awaitServer(peer.prepareBareRepositories());
  }

  public static void main(String[] arguments) throws Exception {
    // The defaults of 10 MiB and 128 files suit a client; a server needs more.
    WindowCacheConfig cache = new WindowCacheConfig();
    cache.setPackedGitLimit(1L << 30);
    cache.setPackedGitOpenFiles(8192);
    cache.install();

    GitServlet servlet = new GitServlet();
    servlet.setRepositoryResolver(
        new FileResolver<>(
            Path.of("repositories").toAbsolutePath().toFile(), /* exportAll= */ true));
    ServletContextHandler context = new ServletContextHandler();
    context.addServlet(servlet, "/*");
    context.addFilter(createAuthenticationFilter(), "/*", EnumSet.of(DispatcherType.REQUEST));
    Server server = new Server();
    ServerConnector connector = new ServerConnector(server);
    connector.setHost(PeerProcesses.HOST);
    connector.setPort(Integer.parseInt(System.getenv("PORT")));
    connector.setAcceptQueueSize(1024);
    server.addConnector(connector);
    server.setHandler(context);
    server.start();
  }

  private static Filter createAuthenticationFilter() {
    String expected =
        "Basic " + Base64.getEncoder().encodeToString(System.getenv("CREDENTIALS").getBytes(UTF_8));
    return (request, response, chain) -> {
      if (expected.equals(((HttpServletRequest) request).getHeader("Authorization"))) {
        chain.doFilter(request, response);
      } else {
        HttpServletResponse challenge = (HttpServletResponse) response;
        challenge.setStatus(401);
        challenge.setHeader("WWW-Authenticate", "Basic realm=\"git\"");
      }
    };
  }
}
