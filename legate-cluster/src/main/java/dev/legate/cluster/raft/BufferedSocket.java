package dev.legate.cluster.raft;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketImpl;
import org.jspecify.annotations.Nullable;

/** A socket below TLS, which otherwise reads a record's header and body in two system calls. */
final class BufferedSocket extends Socket {
  private @Nullable InputStream input;

  /** Accepts instances of this class. */
  static final class Listener extends ServerSocket {
    Listener() throws IOException {}

    @Override
    public Socket accept() throws IOException {
      Socket socket = new BufferedSocket((SocketImpl) null);
      implAccept(socket);
      return socket;
    }
  }

  BufferedSocket() {
    super(Proxy.NO_PROXY);
  }

  private BufferedSocket(@Nullable SocketImpl implementation) throws SocketException {
    super(implementation);
  }

  @Override
  public synchronized InputStream getInputStream() throws IOException {
    if (input == null) {
      input = new BufferedInputStream(super.getInputStream(), PeerServer.BUFFER_BYTES);
    }
    return input;
  }
}
