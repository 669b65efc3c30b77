package dev.legate.cli.local.network;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One proxied connection.
 *
 * <p>A cut is silent: neither end sees an error. As with TCP retransmission, the bytes sent during
 * a cut arrive after it, even if their sender has long given up.
 */
final class LinkConnection implements Runnable {
  private static final Logger logger = LoggerFactory.getLogger(LinkConnection.class);
  private static final int SEGMENT_BYTES = 32 * 1024;

  /** Above the bandwidth-delay product of one direction at 1 Gbit/s and a 190 ms round trip. */
  private static final int WINDOW_BYTES = 16 * 1024 * 1024;

  /** Bytes in flight. An empty segment ends the stream. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or shared.
  private record Segment(byte[] bytes, long arrivalNanos) {}

  private final EmulatedNetwork network;
  private final LinkProxy.Endpoint endpoint;
  private final Socket client;
  private final Socket target = new Socket();

  LinkConnection(EmulatedNetwork network, LinkProxy.Endpoint endpoint, Socket client) {
    this.network = network;
    this.endpoint = endpoint;
    this.client = client;
  }

  @Override
  public void run() {
    try (client;
        target;
        Pipe upstream = new Pipe(client, target, endpoint.route())) {
      boolean wasBlocked = network.awaitOpen(endpoint.route());
      wasBlocked |= network.awaitOpen(endpoint.route().reverse());
      if (wasBlocked && upstream.isSourceClosed()) {
        // The client gave up before a real handshake could have completed.
        return;
      }
      target.connect(endpoint.targetAddress());
      client.setTcpNoDelay(true);
      target.setTcpNoDelay(true);
      try (Pipe downstream = new Pipe(target, client, endpoint.route().reverse())) {
        Thread downstreamWriter = Thread.startVirtualThread(downstream::deliverSegments);
        upstream.deliverSegments();
        downstreamWriter.join();
      }
    } catch (IOException | InterruptedException e) {
      logger.debug("Connection to {} failed", endpoint.targetAddress(), e);
    }
  }

  private long getRoundTripNanos() {
    return endpoint.isWideArea() ? network.getRoundTripTime().toNanos() : 0;
  }

  /** One direction of the connection. It reads its source from construction until it is closed. */
  private final class Pipe implements AutoCloseable {
    private final BlockingQueue<Segment> inFlight = new LinkedBlockingQueue<>();
    private final Semaphore window = new Semaphore(WINDOW_BYTES);
    private final Socket source;
    private final Socket destination;
    private final Route route;
    private final Thread reader;

    Pipe(Socket source, Socket destination, Route route) {
      this.source = source;
      this.destination = destination;
      this.route = route;
      reader = Thread.startVirtualThread(this::readSegments);
    }

    boolean isSourceClosed() {
      return !reader.isAlive();
    }

    private void readSegments() {
      // The TCP handshake takes one round trip, and no data leaves before it ends.
      long establishedNanos = System.nanoTime() + getRoundTripNanos();
      byte[] buffer = new byte[SEGMENT_BYTES];
      try {
        int length;
        do {
          length = readUntilClosed(buffer);
          window.acquire(length);
          if (endpoint.isWideArea()) {
            network.consumeBandwidth(route, length);
          }
          long departureNanos = Math.max(System.nanoTime(), establishedNanos);
          inFlight.add(
              new Segment(Arrays.copyOf(buffer, length), departureNanos + getRoundTripNanos() / 2));
        } while (length > 0);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }

    /** Returns 0 at the end of the stream, and for a reset, which crosses the link like data. */
    private int readUntilClosed(byte[] buffer) {
      try {
        return Math.max(0, source.getInputStream().read(buffer));
      } catch (IOException e) {
        return 0;
      }
    }

    void deliverSegments() {
      try {
        while (true) {
          Segment segment = inFlight.take();
          long remainingNanos = segment.arrivalNanos() - System.nanoTime();
          if (remainingNanos > 0) {
            Thread.sleep(Duration.ofNanos(remainingNanos));
          }
          network.awaitOpen(route);
          if (segment.bytes().length == 0) {
            destination.shutdownOutput();
            return;
          }
          destination.getOutputStream().write(segment.bytes());
          window.release(segment.bytes().length);
        }
      } catch (IOException | InterruptedException e) {
        logger.debug("Delivery on {} ended", route, e);
      }
    }

    @Override
    public void close() {
      reader.interrupt();
    }
  }
}
