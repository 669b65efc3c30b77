package dev.legate.server.http;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.federation.Federation;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.RequestKind;
import dev.legate.storage.io.Spool;
import dev.legate.storage.scheduler.PeriodicTask;
import dev.legate.storage.scheduler.Scheduler;
import io.javalin.Javalin;
import io.javalin.config.JavalinConfig;
import io.javalin.http.HandlerType;
import io.javalin.http.servlet.DefaultTasks;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.eclipse.jetty.http.UriCompliance;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.IO;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/** Serves a route table over HTTP or HTTPS, with a virtual thread for each request. */
public final class HttpServer implements AutoCloseable {
  private static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration CROWDED_IDLE_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_HEADER_BYTES = 16 << 10;
  private static final int ACCEPT_QUEUE_SIZE = 1024;
  private static final List<HandlerType> METHODS =
      List.of(
          HandlerType.GET,
          HandlerType.POST,
          HandlerType.PUT,
          HandlerType.PATCH,
          HandlerType.DELETE);

  private final HttpConfig config;
  private final ProxyReceiver receiver;
  private final AcceptedChannels acceptedChannels;
  private final AtomicInteger runningRequestCount = new AtomicInteger();
  private final Javalin javalin;
  private final @Nullable HttpsCertificate certificate;
  private final PeriodicTask maintenance;
  private volatile boolean draining;

  public HttpServer(
      HttpConfig config,
      UnaryOperator<String> sshUrlFormatter,
      Routes routes,
      AccessControl accessControl,
      RefusedKeys refusedKeys,
      SiteCluster cluster,
      Federation federation,
      Supplier<Spool> spools,
      Admission admission,
      Scheduler scheduler,
      MeterRegistry meters)
      throws IOException {
    this.config = config;
    acceptedChannels = new AcceptedChannels(config.maxConnections());
    receiver = new ProxyReceiver(cluster, config.idleTimeout());
    cluster.rpcServer().registerStream(NodeProxy.METHOD, (_, stream) -> receiver.receive(stream));
    cluster
        .rpcServer()
        .registerStream(
            PrimaryProxy.METHOD,
            (caller, stream) ->
                receiver.receiveFromReplica(federation.primaryRelay(), caller.site(), stream));
    HttpConfig.Tls tls = config.tls();
    certificate = tls == null ? null : new HttpsCertificate(tls);
    maintenance =
        scheduler.createTask("http-maintenance", MAINTENANCE_INTERVAL, this::maintainConnector);
    EarlyRefusals earlyRefusals =
        new EarlyRefusals(
            config, count -> admission.computeQueueFill(RequestKind.FETCH, count), meters);
    Dispatcher dispatcher =
        new Dispatcher(
            config,
            accessControl,
            refusedKeys,
            cluster,
            new NodeProxy(cluster, spools, config.idleTimeout(), meters),
            new PrimaryProxy(federation, new RelayedKeys(cluster), spools, config.idleTimeout()),
            admission,
            earlyRefusals,
            meters);
    javalin =
        Javalin.create(javalinConfig -> {
          configureServer(javalinConfig);
          javalinConfig.jetty.modifyServer(server -> server.setHandler(earlyRefusals));
          javalinConfig.appData(RequestContext.SSH_URL_FORMATTER, sshUrlFormatter);
          registerRoutes(javalinConfig, routes, dispatcher);
        });
  }

  public void start() {
    javalin.start();
    receiver.startAccepting(javalin.jettyServer().server().getConnectors()[0]);
    maintenance.start();
  }

  /** Keeps serving, but ends each connection after its response, so that clients move elsewhere. */
  public void startDraining() {
    draining = true;
    receiver.stopAccepting();
  }

  /** Stops accepting connections and waits up to {@code stopTimeout} for requests in progress. */
  @Override
  public void close() {
    maintenance.close();
    try (acceptedChannels) {
      awaitRunningRequests();
      javalin.stop();
    }
  }

  private void maintainConnector() {
    acceptedChannels.closeIdleIfCrowded(
        javalin.jettyServer().server().getConnectors()[0], CROWDED_IDLE_TIMEOUT);
    if (certificate != null) {
      certificate.reloadIfChanged();
    }
  }

  /** Jetty's own graceful stop would end a request whose client pauses for a second. */
  private void awaitRunningRequests() {
    for (Connector connector : javalin.jettyServer().server().getConnectors()) {
      IO.close((Closeable) connector.getTransport());
      ((ServerConnector) connector).setAccepting(false);
    }
    Deadline deadline = Deadline.after(config.stopTimeout());
    while (runningRequestCount.get() > 0 && !deadline.isExpired()) {
      Uninterruptibles.sleepUninterruptibly(STOP_POLL_INTERVAL);
    }
    javalin.jettyServer().server().setStopTimeout(deadline.getRemaining().toMillis());
  }

  @SuppressWarnings("unchecked") // Javalin declares generic varargs.
  private void configureServer(JavalinConfig javalinConfig) {
    javalinConfig.startup.showJavalinBanner = false;
    javalinConfig.startup.showOldJavalinVersionWarning = false;
    javalinConfig.startup.startupWatcherEnabled = false;
    javalinConfig.jetty.threadPool = createThreadPool();
    // Dispatcher replaces Javalin's filters and error pages.
    javalinConfig.requestLifeCycle(DefaultTasks.INSTANCE.getHTTP());

    javalinConfig.jetty.modifyHttpConfiguration(http -> {
      http.setRequestHeaderSize(MAX_HEADER_BYTES);
      // Paths name Git files, which may contain a backslash. None maps to the local file system.
      http.setUriCompliance(
          UriCompliance.LEGACY.with(
              "GIT_PATHS", UriCompliance.Violation.SUSPICIOUS_PATH_CHARACTERS));
      // Git opens a connection for each command, which would fill a new cache every time.
      http.setHeaderCacheSize(0);
      http.addCustomizer(new NestedGitPaths());
    });
    javalinConfig.jetty.addConnector(this::createPublicConnector);
  }

  private void registerRoutes(JavalinConfig javalinConfig, Routes routes, Dispatcher dispatcher) {
    // A page's route would otherwise take an unknown API path for OWNER/REPO.
    Stream.concat(routes.listRoutes().stream(), createNotFoundRoutes("/api/*"))
        .sorted(Route.MATCH_ORDER)
        .forEach(route -> registerRoute(javalinConfig, route, dispatcher));
    createNotFoundRoutes("*").forEach(route -> registerRoute(javalinConfig, route, dispatcher));
  }

  private static Stream<Route> createNotFoundRoutes(String path) {
    RouteHandler notFound =
        _ -> {
          throw HttpError.notFound("Not Found");
        };
    return METHODS.stream()
        .map(method ->
            new Route(
                method,
                path,
                AccessRule.PUBLIC,
                Route.Client.API,
                CredentialScheme.NONE,
                Routes::renderJsonError,
                notFound));
  }

  private void registerRoute(JavalinConfig javalinConfig, Route route, Dispatcher dispatcher) {
    // Javalin would otherwise answer HEAD with 200 without running any handler.
    for (HandlerType method :
        route.isWrite() ? List.of(route.method()) : List.of(HandlerType.GET, HandlerType.HEAD)) {
      javalinConfig.routes.addHttpHandler(
          method,
          route.path(),
          http -> {
            if (draining) {
              http.header("Connection", "close");
            }
            runningRequestCount.incrementAndGet();
            try {
              dispatcher.dispatch(route, http);
            } finally {
              runningRequestCount.decrementAndGet();
            }
          });
    }
  }

  /** Selectors stay on platform threads; a virtual one would wait behind a second poller. */
  private static QueuedThreadPool createThreadPool() {
    QueuedThreadPool pool = new QueuedThreadPool();
    pool.setName("http");
    pool.setReservedThreads(0);
    // For a thread without a name, Logback uses reflection in every log call.
    pool.setVirtualThreadsExecutor(
        Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name("request").factory()));
    return pool;
  }

  private ServerConnector createPublicConnector(Server server, HttpConfiguration http) {
    if (certificate == null) {
      return bind(
          new HttpConnector(server, new HttpConnectionFactory(http)), config.host(), config.port());
    }
    HttpConfiguration https = new HttpConfiguration(http);
    // Health checks address a node directly, under a name that the site's certificate lacks.
    https.addCustomizer(new SecureRequestCustomizer(/* sniHostCheck= */ false));
    return bind(
        new HttpConnector(
            server,
            new SslConnectionFactory(certificate.getContextFactory(), "http/1.1"),
            new HttpConnectionFactory(https)),
        config.host(),
        config.port());
  }

  private ServerConnector bind(ServerConnector connector, String host, int port) {
    connector.setHost(host);
    connector.setPort(port);
    connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
    connector.setIdleTimeout(config.idleTimeout().toMillis());
    connector.getSelectorManager().addEventListener(acceptedChannels);
    return connector;
  }
}
