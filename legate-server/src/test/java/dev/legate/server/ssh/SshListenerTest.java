package dev.legate.server.ssh;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.server.auth.Principal;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.ServerSocket;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.apache.sshd.client.SshClient;
import org.apache.sshd.client.config.hosts.HostConfigEntryResolver;
import org.apache.sshd.common.keyprovider.KeyIdentityProvider;
import org.junit.jupiter.api.Test;

class SshListenerTest {
  private static final int CLIENT_COUNT = 12;
  private static final Duration TIMEOUT = Duration.ofSeconds(50);

  private final CountDownLatch lookupsStarted = new CountDownLatch(CLIENT_COUNT);
  private final CountDownLatch catalogAvailable = new CountDownLatch(1);

  @Test
  @SuppressWarnings("NullAway") // No client gets far enough to run a command.
  void keyLookupsThatWaitForTheCatalogDelayNoOtherConnection() throws Exception {
    KeyPair key = KeyPairGenerator.getInstance("EC").generateKeyPair();
    var config = new SshConfig("127.0.0.1", findFreePort(), null, TIMEOUT, 100, TIMEOUT);
    try (var listener =
            new SshListener(config, () -> key, _ -> lookUpKey(), null, new SimpleMeterRegistry());
        SshClient client = SshClient.setUpDefaultClient()) {
      listener.start();
      client.setHostConfigEntryResolver(HostConfigEntryResolver.EMPTY);
      client.setKeyIdentityProvider(KeyIdentityProvider.wrapKeyPairs(key));
      client.start();
      try {
        for (int i = 0; i < CLIENT_COUNT; i++) {
          client.connect("git", config.host(), config.port()).verify(TIMEOUT).getSession().auth();
        }

        assertThat(lookupsStarted.await(TIMEOUT.toSeconds(), SECONDS))
            .as("every client reaches authentication")
            .isTrue();
      } finally {
        catalogAvailable.countDown();
      }
    }
  }

  private Optional<Principal> lookUpKey() {
    lookupsStarted.countDown();
    Uninterruptibles.awaitUninterruptibly(catalogAvailable);
    return Optional.empty();
  }

  private static int findFreePort() throws IOException {
    try (var socket = new ServerSocket(0)) {
      return socket.getLocalPort();
    }
  }
}
