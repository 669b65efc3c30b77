package dev.legate.cluster.rpc;

import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import io.grpc.netty.shaded.io.netty.channel.ChannelFutureListener;
import io.grpc.netty.shaded.io.netty.channel.ChannelHandlerContext;
import io.grpc.netty.shaded.io.netty.channel.ChannelInboundHandlerAdapter;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.MultiThreadIoEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.ServerChannel;
import io.grpc.netty.shaded.io.netty.channel.epoll.Epoll;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollIoHandler;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.epoll.EpollSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.nio.NioIoHandler;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioServerSocketChannel;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the sockets of gRPC, which otherwise offers no access to a connected one. */
public final class Sockets {
  private static final Logger logger = LoggerFactory.getLogger(Sockets.class);

  /** The threads are daemons, and start with their first socket. */
  private static final EventLoopGroup EVENT_LOOPS =
      new MultiThreadIoEventLoopGroup(
          new DefaultThreadFactory("grpc", /* daemon= */ true),
          Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());

  private Sockets() {}

  /** Logs each option of the connections to other sites that this host refuses. */
  public static void checkHost() {
    Channel channel = createChannel();
    LinkSocket socket = new LinkSocket(channel);
    if (!socket.restartBbr()) {
      logger.warn(
          "This host refuses TCP BBR, so 1% packet loss can slow the link to other sites to a few Mbit/s; load the module tcp_bbr, and add bbr to net.ipv4.tcp_allowed_congestion_control");
    }
    if (!socket.isResumable()) {
      logger.info(
          "This host lacks TCP_RTO_MAX_MS (Linux 6.15), so connections to other sites start again after each cut");
    }
    // Only a registered channel can be closed.
    var _ = EVENT_LOOPS.register(channel).addListener(ChannelFutureListener.CLOSE);
  }

  /** Passes each socket of {@code builder} to {@code listener}, once it is connected. */
  static void configureClient(NettyChannelBuilder builder, Consumer<Channel> listener) {
    builder
        .eventLoopGroup(EVENT_LOOPS)
        .channelFactory(() -> {
          Channel channel = createChannel();
          channel
              .pipeline()
              .addLast(
                  new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelActive(ChannelHandlerContext context) {
                      listener.accept(channel);
                      context.fireChannelActive();
                    }
                  });
          return channel;
        });
  }

  /** Passes each socket that the server accepts to {@code listener}. */
  static void configureServer(NettyServerBuilder builder, Consumer<Channel> listener) {
    builder
        .bossEventLoopGroup(EVENT_LOOPS)
        .workerEventLoopGroup(EVENT_LOOPS)
        .channelFactory(() -> {
          ServerChannel channel =
              Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
          channel
              .pipeline()
              .addLast(
                  new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object accepted) {
                      listener.accept((Channel) accepted);
                      context.fireChannelRead(accepted);
                    }
                  });
          return channel;
        });
  }

  private static Channel createChannel() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }
}
