package dev.legate.server.ssh;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.core.RefusedException;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.proto.Credential;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.KeyPair;
import java.security.PublicKey;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.sshd.common.AttributeRepository.AttributeKey;
import org.apache.sshd.common.SshConstants;
import org.apache.sshd.common.cipher.BuiltinCiphers;
import org.apache.sshd.common.compression.BuiltinCompressions;
import org.apache.sshd.common.io.nio2.Nio2ServiceFactoryFactory;
import org.apache.sshd.common.kex.BuiltinDHFactories;
import org.apache.sshd.common.mac.BuiltinMacs;
import org.apache.sshd.common.session.Session;
import org.apache.sshd.common.session.SessionListener;
import org.apache.sshd.common.util.threads.ThreadUtils;
import org.apache.sshd.core.CoreModuleProperties;
import org.apache.sshd.server.ServerBuilder;
import org.apache.sshd.server.SshServer;
import org.apache.sshd.server.auth.pubkey.UserAuthPublicKeyFactory;
import org.apache.sshd.server.channel.ChannelSession;
import org.apache.sshd.server.forward.RejectAllForwardingFilter;

/** Accepts SSH connections: public keys only, any user name, no shell and no forwarding. */
final class SshListener implements Closeable {
  private static final AttributeKey<Credential> CREDENTIAL = new AttributeKey<>();
  private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_CHANNELS_PER_CONNECTION = 32;

  private final SshConfig config;
  private final SshCommands commands;
  private final SshServer server = SshServer.setUpDefaultServer();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  SshListener(
      SshConfig config,
      Supplier<KeyPair> hostKey,
      Function<PublicKey, Optional<Principal>> authenticator,
      SshCommands commands,
      MeterRegistry meters) {
    this.config = config;
    this.commands = commands;
    server.setHost(config.host());
    server.setPort(config.port());
    server.setKeyPairProvider(_ -> List.of(hostKey.get()));
    server.setUserAuthFactories(List.of(UserAuthPublicKeyFactory.INSTANCE));
    // SSHD calls this again right before it verifies a signature, so the last key is the proven
    // one.
    server.setPublickeyAuthenticator((_, key, session) -> acceptKey(authenticator, key, session));
    server.setChannelFactories(List.of(BoundedChannelSession.FACTORY));
    server.setForwardingFilter(RejectAllForwardingFilter.INSTANCE);
    server.setCommandFactory(this::createCommand);
    server.setShellFactory(channel -> createCommand(channel, ""));
    server.setChannelStreamWriterResolver((channel, _) ->
        new BoundedChannelWriter((BoundedChannelSession) channel, config.idleTimeout()));
    configureTransport();
    limitConnections(meters);
  }

  void start() throws IOException {
    server.start();
  }

  /** Lets running commands finish, and refuses new ones. */
  @Override
  public void close() throws IOException {
    executor.shutdown();
    var _ = Uninterruptibles.awaitTerminationUninterruptibly(executor, config.stopTimeout());
    server.stop();
  }

  private static boolean acceptKey(
      Function<PublicKey, Optional<Principal>> authenticator, PublicKey key, Session session) {
    try {
      Optional<Principal> principal = authenticator.apply(key);
      principal.ifPresent(found -> session.setAttribute(CREDENTIAL, found.credential()));
      return principal.isPresent();
    } catch (RefusedException unavailable) {
      // "Permission denied" would send the user to look for a problem with the key.
      try {
        session.disconnect(
            SshConstants.SSH2_DISCONNECT_SERVICE_NOT_AVAILABLE, unavailable.getMessage());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      return false;
    }
  }

  private ChannelCommand createCommand(ChannelSession channel, String commandLine) {
    return new ChannelCommand(
        commands, channel.getSession().getAttribute(CREDENTIAL), commandLine, executor);
  }

  private void configureTransport() {
    server.setCipherFactories(
        List.of(
            BuiltinCiphers.cc20p1305_openssh,
            BuiltinCiphers.aes128gcm,
            BuiltinCiphers.aes256gcm,
            BuiltinCiphers.aes128ctr,
            BuiltinCiphers.aes256ctr));
    server.setMacFactories(
        List.of(
            BuiltinMacs.hmacsha256etm,
            BuiltinMacs.hmacsha512etm,
            BuiltinMacs.hmacsha256,
            BuiltinMacs.hmacsha512));
    // These sign with SHA-1. RSA keys still work, as rsa-sha2-256 and rsa-sha2-512.
    server.setSignatureFactories(
        server.getSignatureFactories().stream()
            .filter(signature -> !signature.getName().matches("ssh-(rsa|dss).*"))
            .toList());
    // OpenSSH 9.0 to 9.8 prefer sntrup761, which adds 100 ms to each command
    // (journal/read-path.md).
    server.setKeyExchangeFactories(
        Stream.of(
                BuiltinDHFactories.mlkem768x25519,
                BuiltinDHFactories.curve25519,
                BuiltinDHFactories.curve25519_libssh,
                BuiltinDHFactories.ecdhp256,
                BuiltinDHFactories.ecdhp384,
                BuiltinDHFactories.dhg16_512)
            .map(ServerBuilder.DH2KEX)
            .toList());
    // Packs are already compressed.
    server.setCompressionFactories(List.of(BuiltinCompressions.none));
    CoreModuleProperties.SERVER_IDENTIFICATION.set(server, "Legate");
    CoreModuleProperties.TCP_NODELAY.set(server, true);
    server.setSessionFactory(new QuickAckSessionFactory(server));
    CoreModuleProperties.SOCKET_BACKLOG.set(server, config.maxConnections());
    // The lookup of a key can wait for the catalog, on the thread that read the packet. SSHD reads
    // one packet of a connection at a time, so maxConnections bounds the waiting threads.
    server.setIoServiceFactoryFactory(
        new Nio2ServiceFactoryFactory(() -> ThreadUtils.newCachedThreadPool("io")));
    CoreModuleProperties.AUTH_TIMEOUT.set(server, AUTHENTICATION_TIMEOUT);
    CoreModuleProperties.IDLE_TIMEOUT.set(server, config.idleTimeout());
    CoreModuleProperties.NIO2_MIN_WRITE_TIMEOUT.set(server, config.idleTimeout());
    CoreModuleProperties.WINDOW_TIMEOUT.set(server, config.idleTimeout());
    CoreModuleProperties.WAIT_FOR_SPACE_TIMEOUT.set(server, config.idleTimeout());
    CoreModuleProperties.MAX_CONCURRENT_CHANNELS.set(server, MAX_CHANNELS_PER_CONNECTION);
  }

  private void limitConnections(MeterRegistry meters) {
    Set<Session> sessions = ConcurrentHashMap.newKeySet();
    meters.gaugeCollectionSize("legate.ssh.connections", List.of(), sessions);
    server.addSessionListener(
        new SessionListener() {
          @Override
          public void sessionCreated(Session session) {
            sessions.add(session);
            if (sessions.size() > config.maxConnections() || executor.isShutdown()) {
              session.close(true);
            }
          }

          @Override
          public void sessionClosed(Session session) {
            sessions.remove(session);
          }
        });
  }
}
