package dev.legate.cluster.rpc;

import com.google.common.base.Suppliers;
import io.grpc.netty.shaded.io.netty.channel.Channel;
import java.net.SocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** A server's open sockets. Only a call shows which of them come from another site. */
final class AcceptedSockets {
  private final Map<SocketAddress, Supplier<LinkSocket>> socketsByAddress =
      new ConcurrentHashMap<>();

  void addSocket(Channel channel) {
    SocketAddress address = channel.remoteAddress();
    Supplier<LinkSocket> socket = Suppliers.memoize(() -> new LinkSocket(channel));
    socketsByAddress.put(address, socket);
    var _ = channel.closeFuture().addListener(_ -> socketsByAddress.remove(address, socket));
  }

  /** Gives the socket of {@code remoteAddress} the options of a link, unless it has closed. */
  Optional<LinkSocket> findLinkSocket(SocketAddress remoteAddress) {
    return Optional.ofNullable(socketsByAddress.get(remoteAddress)).map(Supplier::get);
  }
}
