package dev.legate.cluster.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.StringValue;
import dev.legate.cluster.tls.CertificateAuthority;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.cluster.tls.TlsFiles;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RpcTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final StringValue EMPTY = StringValue.getDefaultInstance();
  private static final RpcMethod<StringValue, StringValue> SITE_ONLY =
      RpcMethod.unary("Test/SiteOnly", EMPTY, EMPTY);
  private static final RpcMethod<StringValue, StringValue> ANY_SITE =
      RpcMethod.unary("Test/AnySite", EMPTY, EMPTY).allowOtherSites();

  @TempDir Path directory;
  private CertificateAuthority authority;
  private RpcServer server;
  private RpcClient client;

  @BeforeEach
  void startServer() throws IOException {
    authority = CertificateAuthority.create(directory);
    server =
        new RpcServer(
            "frankfurt",
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            authority.issue("frankfurt", "a", directory.resolve("a")));
    server.start();
    client = new RpcClient("bangalore", authority.issue("bangalore", "b", directory.resolve("b")));
  }

  @AfterEach
  void stopServer() {
    client.close();
    server.close();
  }

  @Test
  void admitsOtherSitesOnlyToMethodsThatAllowThem() {
    server.register(ANY_SITE, (caller, _) -> StringValue.of(caller.site() + "/" + caller.node()));
    server.register(SITE_ONLY, (_, _) -> EMPTY);

    assertThat(callServer(client, "a", ANY_SITE)).isEqualTo("bangalore/b");
    assertThatThrownBy(() -> callServer(client, "a", SITE_ONLY))
        .hasMessageContaining("PERMISSION_DENIED");
  }

  @Test
  void siteOfAnEarlierProtocolRunsNoCallOfAnotherSite() {
    var releasedMethod =
        new RpcMethod<>(
            ANY_SITE.descriptor().toBuilder().setFullMethodName("Test/AnySite").build(),
            /* otherSitesAllowed= */ true);
    server.register(releasedMethod, (_, _) -> EMPTY);

    assertThatThrownBy(() -> callServer(client, "a", ANY_SITE))
        .hasMessageContaining("UNIMPLEMENTED");
  }

  @Test
  void rejectsCertificateOfOtherAuthority() throws IOException {
    server.register(ANY_SITE, (_, _) -> EMPTY);
    TlsFiles foreign =
        CertificateAuthority.create(directory.resolve("other"))
            .issue("frankfurt", "b", directory.resolve("foreign"));

    try (RpcClient foreignClient =
        new RpcClient(
            "frankfurt",
            new TlsFiles(
                directory.resolve("ca.pem"), foreign.certificate(), foreign.privateKey()))) {
      assertThatThrownBy(() -> callServer(foreignClient, "a", ANY_SITE))
          .isInstanceOf(RpcException.class);
    }
  }

  @Test
  void rethrowsRefusalAtCaller() {
    server.register(
        ANY_SITE,
        (_, _) -> {
          throw new RefusedException(Refusal.Code.CONFLICT, "changed");
        });

    assertThatThrownBy(() -> callServer(client, "a", ANY_SITE))
        .isInstanceOf(RefusedException.class)
        .hasMessage("changed");
  }

  @Test
  void reportsWhetherFailedRequestWasSent() {
    server.register(
        ANY_SITE,
        (_, _) -> {
          throw new OutcomeUnknownException("timeout");
        });

    assertThatThrownBy(() -> callServer(client, "a", ANY_SITE))
        .isInstanceOfSatisfying(
            RpcException.class, e -> assertThat(e.isPossiblyDelivered()).isTrue());
    assertThatThrownBy(() -> callServer(client, "other-name", ANY_SITE))
        .isInstanceOfSatisfying(
            RpcException.class, e -> assertThat(e.isPossiblyDelivered()).isFalse());
  }

  @Test
  void awaitingInputLeavesCallOpenAfterItsTimeout() {
    var method = RpcMethod.streaming("Test/Echo", EMPTY, EMPTY).allowOtherSites();
    server.registerStream(method, (_, stream) -> stream.send(stream.receive(TIMEOUT), TIMEOUT));
    RpcChannel channel =
        client.getChannel(
            new NodeIdentity("frankfurt", "a"), "127.0.0.1", server.getPort(), "test");

    try (var stream = channel.openStream(method)) {
      assertThat(stream.awaitInput(Duration.ofMillis(1))).isFalse();
      stream.send(StringValue.of("late"), TIMEOUT);

      assertThat(stream.awaitInput(TIMEOUT)).isTrue();
      assertThat(stream.receive(Duration.ZERO)).isEqualTo(StringValue.of("late"));
    }
  }

  @Test
  void ignoresProxySettingsOfJvm() {
    server.register(ANY_SITE, (_, _) -> StringValue.of("direct"));
    ProxySelector previous = ProxySelector.getDefault();
    // The RPC port is no HTTP proxy, so a tunnel through it would fail.
    ProxySelector.setDefault(
        ProxySelector.of(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort())));
    try {
      assertThat(callServer(client, "a", ANY_SITE)).isEqualTo("direct");
    } finally {
      ProxySelector.setDefault(previous);
    }
  }

  @Test
  void limitsBufferOfUnreadStreamWithinSite() throws IOException {
    RpcMethod<StringValue, StringValue> method = RpcMethod.streaming("Test/Download", EMPTY, EMPTY);
    StringValue chunk = StringValue.of("x".repeat(64 << 10));
    CompletableFuture<Integer> sentBytes = new CompletableFuture<>();
    server.registerStream(
        method,
        (_, stream) -> {
          int byteCount = 0;
          try {
            while (true) {
              stream.send(chunk, Duration.ofSeconds(1));
              byteCount += chunk.getSerializedSize();
            }
          } finally {
            sentBytes.complete(byteCount);
          }
        });

    try (var caller =
            new RpcClient("frankfurt", authority.issue("frankfurt", "c", directory.resolve("c")));
        var _ = getChannel(caller, "a").openStream(method)) {
      assertThat(sentBytes).succeedsWithin(TIMEOUT);
      assertThat(sentBytes.join()).isLessThan(1 << 20);
    }
  }

  @Test
  void cancellationReachesTheSecondHopAndKeepsTheConnection() {
    var secondHop = RpcMethod.unary("Test/SecondHop", EMPTY, EMPTY).allowOtherSites();
    CompletableFuture<String> started = new CompletableFuture<>();
    CompletableFuture<StringValue> ended = new CompletableFuture<>();
    server.register(
        secondHop,
        (_, _) -> {
          ServedCall.addEndListener(() -> ended.complete(EMPTY));
          started.complete("started");
          return ended.join();
        });
    server.register(
        ANY_SITE,
        (_, _) ->
            ServedCall.relayCalls(
                () -> getChannel(client, "a").call(secondHop, EMPTY, Duration.ofDays(1))));
    CallGroup group = new CallGroup();
    var call =
        CompletableFuture.supplyAsync(
            () -> group.runCalls(() -> callServer(client, "a", ANY_SITE)));
    assertThat(started).succeedsWithin(TIMEOUT);

    group.cancelCalls();

    assertThat(call).failsWithin(TIMEOUT).withThrowableThat().withMessageContaining("CANCELLED");
    assertThat(ended).succeedsWithin(TIMEOUT);
    assertThat(getChannel(client, "a").isConnected()).isTrue();
  }

  @Test
  void largeRequestFreesItsConnectionWhileItsHandlerRuns() {
    CompletableFuture<String> started = new CompletableFuture<>();
    CompletableFuture<StringValue> response = new CompletableFuture<>();
    server.register(
        ANY_SITE,
        (_, _) -> {
          started.complete("started");
          return response.join();
        });
    RpcChannel channel = getChannel(client, "a");
    StringValue request = StringValue.of("x".repeat(100_000));
    var call =
        CompletableFuture.supplyAsync(
            () -> new ChannelPool(List.of(channel)).call(ANY_SITE, request, TIMEOUT));
    assertThat(started).succeedsWithin(TIMEOUT);

    await().atMost(TIMEOUT.dividedBy(2)).until(() -> channel.getBytesInTransit() == 0);

    response.complete(request);
    assertThat(call).succeedsWithin(TIMEOUT).isEqualTo(request);
    assertThat(channel.getBytesInTransit()).isZero();
  }

  @Test
  void poolOpensOnlyTheConnectionsThatItKeeps() {
    var node = new NodeIdentity("frankfurt", "a");
    List<RpcChannel> channels =
        Stream.of("bulk-0", "bulk-1", "bulk-2", "bulk-3")
            .map(purpose -> client.getChannel(node, "127.0.0.1", server.getPort(), purpose))
            .toList();
    ChannelPool pool = new ChannelPool(channels);

    await()
        .atMost(TIMEOUT)
        .until(() -> pool.openConnections(/* keptCount= */ 2, /* maxHandshakeCount= */ 1) == 0);

    assertThat(pool.listOpenChannels()).isEqualTo(channels.subList(0, 2));
  }

  private RpcChannel getChannel(RpcClient caller, String expectedNode) {
    return caller.getChannel(
        new NodeIdentity("frankfurt", expectedNode), "127.0.0.1", server.getPort(), "test");
  }

  private String callServer(
      RpcClient caller, String expectedNode, RpcMethod<StringValue, StringValue> method) {
    return getChannel(caller, expectedNode).call(method, EMPTY, TIMEOUT).getValue();
  }
}
