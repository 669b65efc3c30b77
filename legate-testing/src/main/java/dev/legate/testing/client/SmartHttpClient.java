package dev.legate.testing.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Splitter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PacketLineOut;

/**
 * A Git smart HTTP client for one repository that costs a small fraction of a {@code git} process.
 * It is immutable, cheap to create and never retries a push. Packs are held in memory.
 */
public final class SmartHttpClient {
  private static final String RECEIVE_PACK = "git-receive-pack";
  private static final String UPLOAD_PACK = "git-upload-pack";
  private static final String GIT_USER_AGENT = "git/2.50.0";
  private static final Pattern OPTIONAL_CAPABILITY =
      Pattern.compile("report-status-v2|(object-format|agent)=\\S+");
  private static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(2);
  private static final HttpClient SHARED_HTTP_CLIENT = createHttpClient();

  private final URI repositoryUrl;
  private final String authorization;
  private final Duration timeout;
  private final HttpClient httpClient;

  /** Creates a client for {@code repositoryUrl}, such as {@code http://host/owner/name.git}. */
  public SmartHttpClient(URI repositoryUrl, String login, String token) {
    this(
        repositoryUrl,
        "Basic " + Base64.getEncoder().encodeToString((login + ":" + token).getBytes(UTF_8)),
        DEFAULT_TIMEOUT,
        SHARED_HTTP_CLIENT);
  }

  private SmartHttpClient(
      URI repositoryUrl, String authorization, Duration timeout, HttpClient httpClient) {
    this.repositoryUrl = repositoryUrl;
    this.authorization = authorization;
    this.timeout = timeout;
    this.httpClient = httpClient;
  }

  /** Returns an HTTP client with its own connection pool and selector thread. */
  public static HttpClient createHttpClient() {
    return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  }

  /** Returns a client that sends its requests through {@code httpClient}. */
  public SmartHttpClient withHttpClient(HttpClient httpClient) {
    return new SmartHttpClient(repositoryUrl, authorization, timeout, httpClient);
  }

  /** Returns a client whose requests throw {@link HttpTimeoutException} after {@code timeout}. */
  public SmartHttpClient withTimeout(Duration timeout) {
    return new SmartHttpClient(repositoryUrl, authorization, timeout, httpClient);
  }

  /** Returns the refs that start with any of {@code prefixes}, or all refs if there is none. */
  public Map<String, ObjectId> listRefs(String... prefixes) throws IOException {
    List<String> arguments = Arrays.stream(prefixes).map(prefix -> "ref-prefix " + prefix).toList();
    return parseRefs(sendCommand("ls-refs", arguments).readSection());
  }

  /** Returns the advertisement that stock Git downloads before each push. */
  public Map<String, ObjectId> listRefsForPush() throws IOException {
    PacketReader response = send(newRequest("/info/refs?service=" + RECEIVE_PACK));
    response.readSection();
    return parseRefs(response.readSection());
  }

  /** Sends one request, without reading the advertisement first. */
  public PushReport push(RefCommand command, byte[] pack, String... pushOptions)
      throws IOException {
    return push(List.of(command), /* isAtomic= */ false, pack, List.of(pushOptions));
  }

  public PushReport push(
      List<RefCommand> commands, boolean isAtomic, byte[] pack, List<String> pushOptions)
      throws IOException {
    return parseReport(
        commands,
        send(
            newPushRequest(commands, isAtomic ? List.of("atomic") : List.of(), pack, pushOptions)));
  }

  /** Returns the optional capabilities that stock Git would request for its next push. */
  public List<String> negotiateAsGit() throws IOException {
    PacketReader response =
        send(
            newRequest("/info/refs?service=" + RECEIVE_PACK)
                .setHeader("User-Agent", GIT_USER_AGENT));
    response.readSection();
    return OPTIONAL_CAPABILITY
        .matcher(response.readSection().getFirst())
        .results()
        .map(MatchResult::group)
        .toList();
  }

  /** Pushes as stock Git does, so that calls with equal arguments count as copies of one push. */
  public PushReport pushAsGit(RefCommand command, byte[] pack, List<String> capabilities)
      throws IOException {
    List<RefCommand> commands = List.of(command);
    return parseReport(
        commands,
        send(
            newPushRequest(commands, capabilities, pack, List.of())
                .setHeader("User-Agent", GIT_USER_AGENT)));
  }

  private HttpRequest.Builder newPushRequest(
      List<RefCommand> commands,
      List<String> optionalCapabilities,
      byte[] pack,
      List<String> pushOptions)
      throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream(pack.length + 512);
    PacketLineOut packets = new PacketLineOut(body);
    String capabilities =
        "\0report-status side-band-64k"
            + optionalCapabilities.stream().map(" "::concat).collect(Collectors.joining())
            + (pushOptions.contains("redirect") ? " report-status-v2" : "")
            + (pushOptions.isEmpty() ? "" : " push-options");
    for (RefCommand command : commands) {
      String line = command.oldId().name() + " " + command.newId().name() + " " + command.ref();
      packets.writeString(body.size() == 0 ? line + capabilities : line);
    }
    packets.end();
    if (!pushOptions.isEmpty()) {
      writeSection(packets, pushOptions);
    }
    if (commands.stream().anyMatch(command -> !command.newId().equals(ObjectId.zeroId()))) {
      body.write(pack);
    }
    return newServiceRequest(RECEIVE_PACK, body);
  }

  /** Fetches what {@code wants} reach and {@code haves} do not, in one round trip. */
  public FetchedPack fetch(Collection<ObjectId> wants, Collection<ObjectId> haves)
      throws IOException {
    return fetch(wants, haves, List.of());
  }

  /** Fetches {@code tip} without its parents. */
  public FetchedPack fetchShallow(ObjectId tip) throws IOException {
    return fetch(List.of(tip), List.of(), List.of("deepen 1"));
  }

  private FetchedPack fetch(
      Collection<ObjectId> wants, Collection<ObjectId> haves, List<String> options)
      throws IOException {
    List<String> arguments = new ArrayList<>(List.of("ofs-delta", "no-progress"));
    arguments.addAll(options);
    wants.forEach(id -> arguments.add("want " + id.name()));
    haves.forEach(id -> arguments.add("have " + id.name()));
    arguments.add("done");
    PacketReader response = sendCommand("fetch", arguments);
    response.skipPastLine("packfile");
    return new FetchedPack(wants, response.readSideBands(new ByteArrayOutputStream()));
  }

  private static Map<String, ObjectId> parseRefs(List<String> lines) {
    Map<String, ObjectId> refs = new HashMap<>();
    for (String line : lines) {
      List<String> fields = Splitter.on(' ').limit(3).splitToList(line.replace('\0', ' '));
      refs.put(fields.get(1), ObjectId.fromString(fields.get(0)));
    }
    refs.remove("capabilities^{}");
    return refs;
  }

  private static PushReport parseReport(List<RefCommand> commands, PacketReader response)
      throws IOException {
    ByteArrayOutputStream messages = new ByteArrayOutputStream();
    List<String> lines = new PacketReader(response.readSideBands(messages)).readSection();
    Set<String> reportedRefs = new HashSet<>();
    Map<String, String> rejections = new HashMap<>();
    for (String line : lines) {
      List<String> fields = Splitter.on(' ').limit(3).splitToList(line);
      reportedRefs.add(fields.get(1));
      if (fields.get(0).equals("ng")) {
        rejections.put(fields.get(1), fields.get(2));
      }
    }
    if (!commands.stream().map(RefCommand::ref).allMatch(reportedRefs::contains)) {
      throw new IOException("The report %s does not cover %s".formatted(lines, commands));
    }
    return new PushReport(rejections, messages.toString(UTF_8));
  }

  private PacketReader sendCommand(String command, List<String> arguments) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    PacketLineOut packets = new PacketLineOut(body);
    packets.writeString("command=" + command + "\n");
    packets.writeDelim();
    writeSection(packets, arguments);
    return send(newServiceRequest(UPLOAD_PACK, body).header("Git-Protocol", "version=2"));
  }

  private static void writeSection(PacketLineOut packets, List<String> lines) throws IOException {
    for (String line : lines) {
      packets.writeString(line + "\n");
    }
    packets.end();
  }

  private HttpRequest.Builder newServiceRequest(String service, ByteArrayOutputStream body) {
    return newRequest("/" + service)
        .header("Content-Type", "application/x-" + service + "-request")
        .header("Accept", "application/x-" + service + "-result")
        .POST(BodyPublishers.ofByteArray(body.toByteArray()));
  }

  private HttpRequest.Builder newRequest(String path) {
    return HttpRequest.newBuilder(URI.create(repositoryUrl + path))
        .header("User-Agent", "legate-testing")
        .header("Authorization", authorization);
  }

  private PacketReader send(HttpRequest.Builder request) throws IOException {
    // HttpRequest's own timeout ends at the response headers, so it would miss a stalled body.
    Future<HttpResponse<byte[]>> future =
        httpClient.sendAsync(request.build(), BodyHandlers.ofByteArray());
    try {
      HttpResponse<byte[]> response = future.get(timeout.toMillis(), MILLISECONDS);
      if (response.statusCode() != 200) {
        throw new HttpStatusException(response.statusCode(), new String(response.body(), UTF_8));
      }
      return new PacketReader(response.body());
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    } catch (TimeoutException e) {
      throw new HttpTimeoutException("No complete response within " + timeout);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } finally {
      if (!future.isDone()) {
        future.cancel(/* mayInterruptIfRunning= */ true);
      }
    }
  }
}
