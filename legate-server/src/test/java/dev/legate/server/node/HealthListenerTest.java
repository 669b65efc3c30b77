package dev.legate.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HealthListenerTest {
  private static final String HOST = "127.0.0.1";

  private final AtomicBoolean ready = new AtomicBoolean();
  @AutoClose private final HealthListener listener = new HealthListener(HOST, 0, ready::get);

  @BeforeEach
  void startListener() throws IOException {
    listener.start();
  }

  @Test
  void servesOnlyLivenessAndReadiness() throws IOException {
    assertThat(fetchStatus("/healthz")).isEqualTo(200);
    assertThat(fetchStatus("/readyz")).isEqualTo(503);
    ready.set(true);
    assertThat(fetchStatus("/readyz")).isEqualTo(200);
    assertThat(fetchStatus("/metrics")).isEqualTo(404);
  }

  @Test
  void answersWhileEveryCarrierThreadIsBusy() throws IOException, InterruptedException {
    int carrierCount =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class).getParallelism();
    CountDownLatch started = new CountDownLatch(carrierCount);
    AtomicBoolean busy = new AtomicBoolean(true);
    try {
      for (int index = 0; index < carrierCount; index++) {
        Thread.startVirtualThread(() -> {
          started.countDown();
          while (busy.get()) {
            Thread.onSpinWait();
          }
        });
      }
      started.await();

      assertThat(fetchStatus("/healthz")).isEqualTo(200);
    } finally {
      busy.set(false);
    }
  }

  @Test
  void answersBesideUnfinishedRequests() throws IOException {
    try (Closer closer = Closer.create()) {
      for (int index = 0; index < 20; index++) {
        closer
            .register(new Socket(InetAddress.getLoopbackAddress(), listener.getPort()))
            .getOutputStream()
            .write('G');
      }

      assertThat(fetchStatus("/healthz")).isEqualTo(200);
    }
  }

  private int fetchStatus(String path) throws IOException {
    URI url = URI.create("http://" + HOST + ":" + listener.getPort() + path);
    var connection = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    connection.setReadTimeout(60_000);
    return connection.getResponseCode();
  }
}
