package dev.legate.server.http;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.request.RepeatableIds;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.Revalidator;
import dev.legate.server.proto.ProxyAttempt;
import dev.legate.server.proto.RelayedUser;
import dev.legate.storage.admission.Task;
import io.javalin.config.Key;
import io.javalin.http.Context;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.eclipse.jetty.util.Fields;
import org.eclipse.jetty.util.UrlEncoded;
import org.jspecify.annotations.Nullable;

/** One HTTP request, with the identity and the project that its access rule established. */
public final class RequestContext {
  /** Maps the host name of a request to the prefix of SSH remotes. */
  static final Key<UnaryOperator<String>> SSH_URL_FORMATTER = new Key<>("ssh-url-formatter");

  /** Writes the body of a response. */
  public interface BodyWriter<T> {
    void writeTo(T output) throws IOException;
  }

  interface Forwarder {
    boolean forwardUnlessLocal(boolean isQuery) throws IOException;
  }

  private final Context http;
  private final RequestOrigin origin;
  private final long startNanos = System.nanoTime();
  private @Nullable Principal principal;
  private @Nullable ProjectAccess access;
  private @Nullable Revalidator revalidator;
  private String csrfToken = "";
  private Task task = Task.UNLIMITED;
  private @Nullable RequestBody body;
  private Forwarder forwarder = _ -> false;
  private boolean compoundWrite;
  private boolean lagCheckDeferred;

  RequestContext(Context http, RequestOrigin origin) {
    this.http = http;
    this.origin = origin;
  }

  public Context http() {
    return http;
  }

  /** Returns the task from which a handler reserves memory. */
  public Task task() {
    return task;
  }

  /** Returns the caller of a route that is not public. */
  public Principal principal() {
    return findPrincipal().orElseThrow(() -> HttpError.unauthorized("Requires authentication"));
  }

  public Optional<Principal> findPrincipal() {
    return Optional.ofNullable(principal);
  }

  /** Returns the project of a route with a project rule. */
  public ProjectAccess access() {
    checkState(access != null, "The route has no project rule: path=%s", http.path());
    return access;
  }

  /** Returns empty if the route has no project rule, or its authorization has failed. */
  public Optional<ProjectAccess> findAccess() {
    return Optional.ofNullable(access);
  }

  /**
   * For a handler that learns its project from the body: has a node that holds the project serve
   * the request and returns true, unless this node holds it or the request came from another node.
   *
   * @param isQuery the request writes nothing, whatever its method
   */
  public boolean forwardToHolder(ProjectAccess project, boolean isQuery) throws IOException {
    access = project;
    return forwarder.forwardUnlessLocal(isQuery);
  }

  /**
   * For a small push that needs the latest state: measures the lag of the local copy unless that
   * was done for this request. Returns true if another node has served the request.
   */
  public boolean forwardIfLagging() throws IOException {
    return lagCheckDeferred && forwarder.forwardUnlessLocal(/* isQuery= */ false);
  }

  /** Returns the URL of this site for use in links, without a trailing slash. */
  public String baseUrl() {
    return origin.baseUrl();
  }

  /** Returns the prefix of this site's SSH remotes, such as {@code ssh://git@host:2222}. */
  public String sshBaseUrl() {
    return origin
        .relayedUser()
        .map(RelayedUser::getSshBaseUrl)
        .orElseGet(() -> http.appData(SSH_URL_FORMATTER).apply(URI.create(baseUrl()).getHost()));
  }

  /** Returns the replica that has passed this request on, if any has. */
  public Optional<String> findRelayingSite() {
    return origin.relayedUser().map(RelayedUser::getSite);
  }

  public String clientAddress() {
    return origin.clientAddress();
  }

  /** Returns the token that this session's forms must send, or "" without a session. */
  public String csrfToken() {
    return csrfToken;
  }

  /** Returns the ID of this request in logs and in the {@code X-Request-Id} response header. */
  public String traceId() {
    return origin.traceId();
  }

  /**
   * Returns the ID that deduplicates this request's write. Repeats of a request by one user with
   * one {@code Idempotency-Key} share it, and so do the attempts of a proxied write.
   */
  public String requestId() {
    String key = http.header("Idempotency-Key");
    if (Strings.isNullOrEmpty(key) || principal == null) {
      return origin.attempt() == ProxyAttempt.ONLY_ATTEMPT
          ? origin.traceId()
          : RepeatableIds.deriveId(origin.traceId()) + "-" + origin.traceId();
    }
    String identity =
        String.join("\n", Long.toString(principal.id()), http.req().getMethod(), http.path(), key);
    return RepeatableIds.deriveId(identity);
  }

  public ProxyAttempt getProxyAttempt() {
    return origin.attempt();
  }

  /** Returns whether the response must hold for other attempts with this {@link #requestId}. */
  public boolean mayHaveOtherAttempts() {
    return origin.attempt() == ProxyAttempt.SECOND_ATTEMPT
        || (principal != null && !Strings.isNullOrEmpty(http.header("Idempotency-Key")));
  }

  /**
   * Declares a write to the route's project that has several parts, of which one can take effect
   * while another changes nothing. The record of the first does not deduplicate the second.
   */
  public void markCompoundWrite() {
    compoundWrite = true;
  }

  boolean isCompoundWrite() {
    return compoundWrite;
  }

  public String pathParam(String name) {
    return http.pathParam(name);
  }

  /** Returns a numeric path parameter. Anything else names no resource, hence 404. */
  public long pathParamAsLong(String name) {
    return requireFound(Longs.tryParse(pathParam(name)));
  }

  public int pathParamAsInt(String name) {
    return requireFound(Ints.tryParse(pathParam(name)));
  }

  /** Returns a query parameter. An empty value counts as absent. */
  public Optional<String> queryParam(String name) {
    // Javalin would drop a malformed parameter, and decode the others with the body's charset.
    Fields parameters = new Fields(/* caseSensitive= */ true);
    try {
      UrlEncoded.decodeTo(Strings.nullToEmpty(http.queryString()), parameters::add, UTF_8);
    } catch (IllegalArgumentException e) {
      throw HttpError.badRequest("The query string is not percent-encoded UTF-8");
    }
    return Optional.ofNullable(Strings.emptyToNull(parameters.getValue(name)));
  }

  /** Returns the body of a Git route as a stream that fails once the caller has lost access. */
  public InputStream openBody() {
    InputStream input = task.watchInput(http.bodyInputStream());
    return revalidator == null ? input : revalidator.wrapInput(input);
  }

  /** Returns whether the body has a known length of up to 64 KiB, and is not compressed. */
  public boolean hasSmallBody() {
    long length = http.req().getContentLengthLong();
    return length >= 0
        && length <= NodeProxy.CHUNK_BYTES
        && http.header("Content-Encoding") == null;
  }

  /** Reads a Git route's body, given {@link #hasSmallBody}. The request can still be forwarded. */
  public ByteArrayInputStream readSmallBody() throws IOException {
    byte[] content = openBody().readNBytes((int) http.req().getContentLengthLong());
    body = RequestBody.wrap(content);
    return new ByteArrayInputStream(content);
  }

  /** Returns the body of a route that is not a Git route, unparsed. */
  public ByteString readBodyBytes() {
    return receiveBody().getContent();
  }

  /** Returns the fields of a form body. */
  public Map<String, List<String>> readFormFields() {
    return receiveBody().parseForm();
  }

  /** Binds the JSON body to {@code type}. An empty body is read as an empty object. */
  public <T> T readBody(Class<T> type) {
    return receiveBody().parseJson(type);
  }

  /** Returns the stream to the client, which compresses text if the client accepts that. */
  public OutputStream openResponse() {
    return task.watchOutput(http.outputStream());
  }

  /** Like {@link #openResponse}, for content that is compressed already. */
  public OutputStream openBinaryResponse() throws IOException {
    return task.watchOutput(http.res().getOutputStream());
  }

  /** Returns a {@link System#nanoTime} at which the client had begun the request. */
  public long getStartNanos() {
    return startNanos;
  }

  /** Responds with what {@code writer} writes, once the handler has returned. */
  public void respondBuffered(BodyWriter<OutputStream> writer) {
    var buffer = new ResponseBuffer(task.newReservation());
    try {
      writer.writeTo(buffer);
    } catch (IOException | RuntimeException e) {
      // Jackson and the template engine wrap a refusal of the buffer.
      Throwables.throwIfInstanceOf(Throwables.getRootCause(e), RefusedException.class);
      Throwables.throwIfInstanceOf(Throwables.getRootCause(e), OutcomeUnknownException.class);
      Throwables.throwIfUnchecked(e);
      throw new IllegalStateException("Cannot render the response", e);
    }
    http.result(buffer.openContent());
  }

  public void respond(Object body) {
    respond(200, body);
  }

  public void respond(int status, Object body) {
    respondBuffered(output -> Json.MAPPER.writeValue(output, body));
    http.status(status).contentType(Json.CONTENT_TYPE);
  }

  /** Responds with JSON that has too many values to be built as a tree first. */
  public void respondIncrementally(BodyWriter<JsonGenerator> writer) {
    respondBuffered(output -> {
      try (JsonGenerator generator = Json.MAPPER.createGenerator(output)) {
        writer.writeTo(generator);
      }
    });
    http.contentType(Json.CONTENT_TYPE);
  }

  /** Sends JSON of any size while {@code writer} writes it. The response has no ETag. */
  public void streamJson(BodyWriter<JsonGenerator> writer) throws IOException {
    http.contentType(Json.CONTENT_TYPE);
    JsonGenerator output =
        Json.MAPPER
            .createGenerator(openResponse())
            .disable(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
            .disable(JsonGenerator.Feature.FLUSH_PASSED_TO_STREAM);
    writer.writeTo(output);
    // Closed only after success, because closing would complete a partial document.
    output.close();
  }

  public void respondNoContent() {
    http.status(204);
  }

  /** Returns the requested page. As on GitHub, values out of range are clamped. */
  public PageRequest page() {
    return new PageRequest(
        Math.clamp(queryParam("page").map(Longs::tryParse).orElse(1L), 1, PageRequest.MAX_NUMBER),
        Math.clamp(
            queryParam("per_page").map(Longs::tryParse).orElse((long) PageRequest.DEFAULT_SIZE),
            1,
            PageRequest.MAX_SIZE));
  }

  /** Responds with the requested page of {@code allItems}. */
  public <T> void respondPage(List<T> allItems, Function<? super T, ?> toJson) {
    PageRequest page = page();
    int start = Math.min(page.offset(), allItems.size());
    List<T> items = allItems.subList(start, Math.min(start + page.size(), allItems.size()));
    setPageLinks(allItems.size());
    respond(items.stream().map(toJson).toList());
  }

  /** Like {@link #respondPage(List, Function)}, but holds only the items of the page. */
  public <T> void respondCountedPage(Stream<T> allItems, Function<? super T, ?> toJson) {
    Iterator<T> items = allItems.iterator();
    int skippedCount = Iterators.advance(items, page().offset());
    List<T> pageItems = ImmutableList.copyOf(Iterators.limit(items, page().size()));
    setPageLinks(skippedCount + pageItems.size() + Iterators.size(items));
    respond(pageItems.stream().map(toJson).toList());
  }

  /** Sets the {@code Link} header for the requested page of {@code totalCount} items. */
  public void setPageLinks(int totalCount) {
    int lastPage = Math.ceilDiv(totalCount, page().size());
    setLinkHeader(page().number() < lastPage, lastPage);
  }

  /** Responds with the requested page of {@code allItems}, reading one item past its end. */
  public <T> void respondPage(Stream<T> allItems, Function<? super T, ?> toJson) {
    respondBatchedPage(allItems, items -> items.stream().map(toJson).toList());
  }

  /**
   * Like {@link #respondPage(Stream, Function)}, for a renderer that loads data for all items at
   * once.
   */
  public <T> void respondBatchedPage(Stream<T> allItems, Function<List<T>, List<?>> toJson) {
    PageRequest page = page();
    List<T> items = allItems.skip(page.offset()).limit(page.size() + 1L).toList();
    respondSlice(
        toJson.apply(items.stream().limit(page.size()).toList()), items.size() > page.size());
  }

  /** Responds with {@code items}, which the caller has already cut to {@link #page()}. */
  public void respondSlice(List<?> items, boolean hasNextPage) {
    setLinkHeader(hasNextPage, 0);
    respond(items);
  }

  void setPrincipal(Principal principal) {
    this.principal = principal;
  }

  void setAccess(ProjectAccess access) {
    this.access = access;
  }

  void setCsrfToken(String csrfToken) {
    this.csrfToken = csrfToken;
  }

  void setRevalidator(Revalidator revalidator) {
    this.revalidator = revalidator;
  }

  void setForwarder(Forwarder forwarder) {
    this.forwarder = forwarder;
  }

  /** Only the serving node repeats the authorization, because only it knows the outcome. */
  InputStream openBodyForProxy() throws IOException {
    return body == null ? task.watchInput(http.req().getInputStream()) : body.openContent();
  }

  Optional<RelayedUser> findRelayedUser() {
    return origin.relayedUser();
  }

  void setLagCheckDeferred(boolean lagCheckDeferred) {
    this.lagCheckDeferred = lagCheckDeferred;
  }

  void setTask(Task task) {
    this.task = task;
  }

  @CanIgnoreReturnValue
  RequestBody receiveBody() {
    if (body == null) {
      int maxBytes = principal == null ? RequestBody.MAX_ANONYMOUS_BYTES : RequestBody.MAX_BYTES;
      try {
        body =
            RequestBody.read(
                openBody(), http.req().getContentLengthLong(), maxBytes, task.newReservation());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return body;
  }

  /** Javalin would send the response itself, but only after its memory is released. */
  void sendBufferedResponse() throws IOException {
    InputStream content = http.resultInputStream();
    if (content != null && http.statusCode() != 304) {
      task.getWorkingSet().clear();
      content.transferTo(openResponse());
    }
  }

  private void setLinkHeader(boolean hasNextPage, int lastPage) {
    new PageLinks(http, baseUrl(), page().number()).setHeader(hasNextPage, lastPage);
  }

  private static <T> T requireFound(@Nullable T value) {
    if (value == null) {
      throw HttpError.notFound("Not Found");
    }
    return value;
  }
}
