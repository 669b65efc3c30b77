package dev.legate.testing.benchmark.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cli.local.LocalFiles;
import dev.legate.cli.local.Polling;
import dev.legate.testing.benchmark.CoreSet;
import dev.legate.testing.benchmark.Parallel;
import dev.legate.testing.benchmark.workload.Remote;
import dev.legate.testing.client.ProcessResult;
import dev.legate.testing.cluster.TestUser;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The directory, the port and the processes of one peer server. Closing removes them all. */
final class PeerProcesses {
  static final String HOST = "127.0.0.1";

  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final CoreSet cores;
  private final int port = findFreePort();
  private TestUser user = new TestUser("developer", UUID.randomUUID().toString());
  private final Map<String, String> environment = new HashMap<>();
  private final List<ProcessHandle> processes = new CopyOnWriteArrayList<>();
  private List<String> commandPrefix = List.of();

  PeerProcesses(Path directory, CoreSet cores) throws IOException {
    this.directory = directory;
    this.cores = cores;
    environment.putAll(Map.of("HOME", directory.toString(), "GIT_CONFIG_NOSYSTEM", "1"));
    Runtime.getRuntime().addShutdownHook(new Thread(this::stop));
  }

  static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  Path directory() {
    return directory;
  }

  int port() {
    return port;
  }

  TestUser user() {
    return user;
  }

  URI getUrl() {
    return URI.create("http://" + HOST + ":" + port);
  }

  void preferPrograms(Path programDirectory) {
    environment.put("PATH", programDirectory + ":" + System.getenv("PATH") + ":/usr/sbin");
  }

  /** Writes the resource {@code name} to the directory, with each {@code @KEY@} replaced. */
  String writeConfig(String name, Map<String, Object> values) throws IOException {
    String text = Resources.toString(Resources.getResource(PeerProcesses.class, name), UTF_8);
    for (Map.Entry<String, Object> value : values.entrySet()) {
      text = text.replace("@" + value.getKey() + "@", value.getValue().toString());
    }
    return Files.writeString(directory.resolve(name), text).toString();
  }

  void setToken(String token) {
    user = new TestUser(user.login(), token);
  }

  /** If this process is root, runs later commands as nobody, as Gitea and PostgreSQL require. */
  void dropPrivileges() {
    if (System.getProperty("user.name").equals("root")) {
      run("chown", "--recursive", "nobody", ".");
      commandPrefix = List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups");
      environment.put("USER", "nobody");
    }
  }

  /** Runs a command that must succeed, and returns its standard output. */
  @CanIgnoreReturnValue
  String run(String... command) {
    return ProcessResult.run(createBuilder(command), TIMEOUT).requireSuccess().stdout();
  }

  void start(String... command) throws IOException {
    File log = directory.resolve("output.log").toFile();
    processes.add(
        createBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log))
            .start()
            .toHandle());
  }

  /** Starts {@code mainClass} with the port and the expected credentials in its environment. */
  void startJava(Class<?> mainClass) throws IOException {
    environment.putAll(
        Map.of(
            "CLASSPATH",
            System.getProperty("java.class.path"),
            "PORT",
            Integer.toString(port),
            "CREDENTIALS",
            user.login() + ":" + user.token()));
    start(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Xmx3g",
        mainClass.getName());
  }

  void awaitListener(int listenerPort) throws IOException {
    if (!Polling.waitUntil(
            TIMEOUT,
            () -> isListening(listenerPort) || !processes.stream().allMatch(ProcessHandle::isAlive))
        || !isListening(listenerPort)) {
      throw new IOException(
          "The server did not start: " + Files.readString(directory.resolve("output.log")));
    }
  }

  /**
   * Waits for the server, whose repository {@code LOGIN/NAME.git} {@code projectCreator} creates.
   */
  GitServer awaitServer(Consumer<String> projectCreator) throws IOException {
    awaitListener(port);
    return new GitServer() {
      @Override
      public List<Remote> createProjects(String prefix, int count) {
        return Parallel.map(
            count,
            index -> {
              String name = prefix + "-" + index;
              projectCreator.accept(name);
              return new Remote(
                  List.of(getUrl().resolve("/" + user.login() + "/" + name + ".git")), user);
            });
      }

      @Override
      public List<ProcessHandle> listProcesses() {
        return processes;
      }

      @Override
      public void finishMaintenance() {
        run("find", ".", "-name", "*.git", "-prune", "-exec", "git", "-C", "{}", "gc", ";");
      }

      @Override
      public void close() {
        stop();
      }
    };
  }

  /** Returns a creator of bare repositories that sync and check what they receive. */
  Consumer<String> prepareBareRepositories() throws IOException {
    Path template = Files.createDirectories(directory.resolve("template"));
    Files.move(Path.of(writeConfig("gitconfig", Map.of())), template.resolve("config"));
    return name ->
        run(
            "git",
            "init",
            "--bare",
            "--initial-branch=main",
            "--template=" + template,
            "repositories/" + user.login() + "/" + name + ".git");
  }

  private synchronized void stop() {
    List<ProcessHandle> all =
        processes.stream()
            .flatMap(process -> Stream.concat(Stream.of(process), process.descendants()))
            .toList();
    all.forEach(ProcessHandle::destroyForcibly);
    processes.forEach(process -> process.onExit().join());
    processes.clear();
    LocalFiles.deleteRecursively(directory);
  }

  private ProcessBuilder createBuilder(String... command) {
    ProcessBuilder builder =
        new ProcessBuilder("taskset", "--cpu-list", cores.toString()).directory(directory.toFile());
    builder.command().addAll(commandPrefix);
    builder.command().addAll(List.of(command));
    builder.environment().keySet().removeIf(name -> name.startsWith("GIT_"));
    builder.environment().putAll(environment);
    return builder;
  }

  private static boolean isListening(int port) {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
