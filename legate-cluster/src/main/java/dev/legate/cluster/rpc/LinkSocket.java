package dev.legate.cluster.rpc;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.concurrent.Deadline;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelException;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollChannelOption;
import io.grpc.netty.shaded.io.netty.channel.unix.IntegerUnixChannelOption;
import io.grpc.netty.shaded.io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The options of a TCP connection to another site. Connections inside a site keep the host's
 * defaults, because BBR pauses a busy connection for 200 ms every ten seconds.
 */
final class LinkSocket {
  /** Linux accepts no lower limit. */
  private static final int MAX_RETRANSMISSION_TIMEOUT_MILLIS = 1000;

  /** Without it, the limit above would end a silent connection after about 13 seconds. */
  private static final int USER_TIMEOUT_MILLIS = 20_000;

  private static final int SOL_SOCKET = 1;
  private static final int IPPROTO_TCP = 6;
  private static final int ALGORITHM_NAME_BYTES = 16;
  private static final ChannelOption<ByteBuffer> TCP_CONGESTION =
      new RawUnixChannelOption("TCP_CONGESTION", IPPROTO_TCP, 13, ALGORITHM_NAME_BYTES);

  /** The offsets are those in {@code struct tcp_info}. Netty's own parser omits the minimum. */
  private static final int SMOOTHED_RTT_OFFSET = 68;

  private static final int MIN_RTT_OFFSET = 148;
  private static final ChannelOption<ByteBuffer> TCP_INFO =
      new RawUnixChannelOption("TCP_INFO", IPPROTO_TCP, 11, MIN_RTT_OFFSET + Integer.BYTES);
  private static final int MAX_ACK_DELAY_MICROS = 40_000;

  /** From Linux 6.15 on. */
  private static final ChannelOption<Integer> TCP_RTO_MAX_MS =
      new IntegerUnixChannelOption("TCP_RTO_MAX_MS", IPPROTO_TCP, 44);

  /** Shorter than the ten seconds after which BBR pauses a connection to measure its round trip. */
  private static final Duration MIN_PROBING_INTERVAL = Duration.ofSeconds(2);

  /** In bytes a second. Linux reads -1 as unlimited. */
  private static final ChannelOption<Integer> SO_MAX_PACING_RATE =
      new IntegerUnixChannelOption("SO_MAX_PACING_RATE", SOL_SOCKET, 47);

  /**
   * Nearly what Linux's default send buffer sustains. BBR's startup sends bursts of three times
   * that, and those of a whole pool overflow the link's buffer and lose entire chunks.
   */
  private static final long MAX_POOLED_BYTES_PER_ROUND_TRIP = 2 << 20;

  private final Channel channel;
  private final boolean limitsBackoff;
  private volatile @Nullable Deadline nextProbing;

  LinkSocket(Channel channel) {
    this.channel = channel;
    this.limitsBackoff =
        trySetOption(EpollChannelOption.TCP_USER_TIMEOUT, USER_TIMEOUT_MILLIS)
            && trySetOption(TCP_RTO_MAX_MS, MAX_RETRANSMISSION_TIMEOUT_MILLIS);
  }

  /** Returns whether the connection is open, and would resume within a second after an outage. */
  boolean isResumable() {
    return limitsBackoff && channel.isOpen();
  }

  /**
   * Selects BBR before a transfer, if the host allows it. Small messages do without, because BBR
   * would pace their packets several milliseconds apart.
   *
   * @param idle whether BBR may return to its startup phase, with the present congestion window.
   *     Otherwise a connection that once shared the link with many others gains only a quarter in
   *     every eight round trips.
   */
  void prepareTransfer(boolean idle) {
    prepareTransfer(idle, () -> {});
  }

  /** Like {@link #prepareTransfer}, and limits the bursts of a connection that is one of a pool. */
  void preparePooledTransfer(boolean idle) {
    prepareTransfer(
        idle,
        () ->
            readInfo()
                .map(info -> computePacingRate(info.getInt(MIN_RTT_OFFSET)))
                .ifPresent(rate -> trySetOption(SO_MAX_PACING_RATE, rate)));
  }

  /** Returns the value of {@link #SO_MAX_PACING_RATE}. An unknown round-trip time is negative. */
  static int computePacingRate(int minRoundTripMicros) {
    long bytesPerSecond =
        MAX_POOLED_BYTES_PER_ROUND_TRIP * 1_000_000 / Math.max(1, minRoundTripMicros);
    return bytesPerSecond > Integer.MAX_VALUE ? -1 : (int) bytesPerSecond;
  }

  private void prepareTransfer(boolean idle, Runnable setOtherOptions) {
    Deadline next = nextProbing;
    if (next == null || (idle && next.isExpired())) {
      nextProbing = Deadline.after(MIN_PROBING_INTERVAL);
      // On another thread, the file descriptor could be closed and reused meanwhile.
      channel
          .eventLoop()
          .execute(() -> {
            if (next == null || !hasOutdatedMinRoundTrip()) {
              restartBbr();
            }
            setOtherOptions.run();
          });
    }
  }

  /** Linux resets an algorithm only when it changes, and every user may select Reno. */
  @CanIgnoreReturnValue
  boolean restartBbr() {
    return channel.isOpen()
        && trySelectAlgorithm("bbr")
        && trySelectAlgorithm("reno")
        && trySelectAlgorithm("bbr");
  }

  /**
   * BBR starts from the kernel's minimum of the last five minutes. After a change to a longer route
   * that would shrink the congestion window at each restart, whereas BBR's own minimum expires.
   */
  private boolean hasOutdatedMinRoundTrip() {
    return readInfo()
        .filter(info ->
            info.getInt(SMOOTHED_RTT_OFFSET)
                > 2L * info.getInt(MIN_RTT_OFFSET) + MAX_ACK_DELAY_MICROS)
        .isPresent();
  }

  private Optional<ByteBuffer> readInfo() {
    return Optional.ofNullable(channel.isOpen() ? channel.config().getOption(TCP_INFO) : null)
        .map(info -> info.order(ByteOrder.nativeOrder()));
  }

  private boolean trySelectAlgorithm(String name) {
    byte[] bytes = Arrays.copyOf(name.getBytes(US_ASCII), ALGORITHM_NAME_BYTES);
    return trySetOption(TCP_CONGESTION, ByteBuffer.wrap(bytes));
  }

  @CanIgnoreReturnValue
  private <T> boolean trySetOption(ChannelOption<T> option, T value) {
    try {
      return channel.config().setOption(option, value);
    } catch (ChannelException _) {
      return false;
    }
  }
}
