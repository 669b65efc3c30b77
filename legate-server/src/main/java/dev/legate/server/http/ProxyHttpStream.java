package dev.legate.server.http;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.legate.cluster.rpc.RpcException;
import dev.legate.cluster.rpc.RpcStream;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.server.proto.ProxyHeader;
import dev.legate.server.proto.ProxyRequestPart;
import dev.legate.server.proto.ProxyResponsePart;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.eclipse.jetty.http.HttpField;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.MetaData;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EofException;
import org.eclipse.jetty.server.HttpStream;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;
import org.jspecify.annotations.Nullable;

/**
 * Jetty's transport for one proxied request. Reads and writes block instead of calling back later,
 * which suits handlers that each have a virtual thread.
 */
final class ProxyHttpStream implements HttpStream {
  private final String traceId;
  private final RpcStream<ProxyResponsePart, ProxyRequestPart> stream;
  private final Consumer<ProxyResponsePart.Builder> lastPartEditor;
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private volatile Duration idleTimeout;

  /** What the next read returns, once the last part has arrived or the stream has failed. */
  private volatile Content.@Nullable Chunk finalChunk;

  private volatile boolean committed;
  private volatile @Nullable ProxyResponsePart lastPart;

  ProxyHttpStream(
      ProxyRequestPart firstPart,
      RpcStream<ProxyResponsePart, ProxyRequestPart> stream,
      Duration idleTimeout,
      Consumer<ProxyResponsePart.Builder> lastPartEditor) {
    this.stream = stream;
    this.idleTimeout = idleTimeout;
    this.lastPartEditor = lastPartEditor;
    traceId = firstPart.getHead().getTraceId();
    finalChunk = firstPart.getLast() ? toChunk(firstPart) : null;
  }

  /**
   * Discards the unread part of the request and ends the response. The sender may start its next
   * request then, so this waits until the handler has returned.
   */
  void finishExchange() {
    try {
      completion.join();
    } catch (CompletionException e) {
      throw new OutcomeUnknownException("the response was aborted", e);
    }
    while (!read().isLast()) {}
    ProxyResponsePart.Builder part = requireNonNull(lastPart).toBuilder();
    lastPartEditor.accept(part);
    stream.send(part.build(), idleTimeout);
  }

  @Override
  public Content.Chunk read() {
    Content.Chunk chunk = finalChunk;
    if (chunk == null) {
      chunk = receiveChunk();
    }
    finalChunk = Content.Chunk.next(chunk);
    return chunk;
  }

  @Override
  public void demand() {
    throw new IllegalStateException("read() never returns null");
  }

  @Override
  public @Nullable Throwable consumeAvailable() {
    // finishExchange() consumes the rest.
    return null;
  }

  @Override
  public void prepareResponse(HttpFields.Mutable headers) {}

  @Override
  public void send(
      MetaData.Request request,
      MetaData.@Nullable Response response,
      boolean last,
      @Nullable ByteBuffer content,
      Callback callback) {
    ProxyResponsePart.Builder part = ProxyResponsePart.newBuilder();
    if (response != null) {
      committed = true;
      part.setStatus(response.getStatus());
      for (HttpField field : response.getHttpFields()) {
        // A handler that closes its connection means the client's.
        if (!NodeProxy.CONNECTION_HEADERS.contains(field.getName()) || field.is("Connection")) {
          part.addHeaders(
              ProxyHeader.newBuilder().setName(field.getName()).setValue(field.getValue()));
        }
      }
    }
    try {
      sendContent(part, content == null ? BufferUtil.EMPTY_BUFFER : content, last);
    } catch (RpcException e) {
      callback.failed(new EofException(e));
      return;
    }
    callback.succeeded();
  }

  @Override
  public Runnable cancelSend(Throwable cause, Callback callback) {
    stream.close();
    return () -> callback.failed(cause);
  }

  @Override
  public void succeeded() {
    completion.complete(true);
  }

  @Override
  public void failed(Throwable cause) {
    completion.completeExceptionally(new CompletionException(cause));
  }

  @Override
  public String getId() {
    return traceId;
  }

  @Override
  public boolean isCommitted() {
    return committed;
  }

  @Override
  public long getIdleTimeout() {
    return idleTimeout.toMillis();
  }

  @Override
  public void setIdleTimeout(long millis) {
    idleTimeout = Duration.ofMillis(millis);
  }

  private void sendContent(ProxyResponsePart.Builder part, ByteBuffer content, boolean last) {
    while (content.remaining() > NodeProxy.CHUNK_BYTES) {
      stream.send(
          part.setContent(ByteString.copyFrom(content, NodeProxy.CHUNK_BYTES)).build(),
          idleTimeout);
      part.clear();
    }
    part.setContent(ByteString.copyFrom(content));
    if (last) {
      lastPart = part.setLast(true).build();
    } else {
      stream.send(part.build(), idleTimeout);
    }
  }

  private Content.Chunk receiveChunk() {
    try {
      ProxyRequestPart part =
          requireNonNull(stream.receive(idleTimeout), "The request lacks its last part");
      if (part.getNeedsAcknowledgement()) {
        stream.send(ProxyResponsePart.newBuilder().setAcknowledgement(true).build(), idleTimeout);
      }
      return toChunk(part);
    } catch (RpcException e) {
      return Content.Chunk.from(new EofException(e));
    }
  }

  private static Content.Chunk toChunk(ProxyRequestPart part) {
    return Content.Chunk.from(part.getContent().asReadOnlyByteBuffer(), part.getLast());
  }
}
