package dev.legate.cluster.raft;

import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.tls.NodeIdentity;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSocket;

/** One TLS connection to another node's Raft port. Any thread may close it to end a call. */
final class PeerConnection implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;

  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;

  private PeerConnection(Socket socket, SSLSocket secure) throws IOException {
    this.socket = socket;
    input =
        new DataInputStream(
            new BufferedInputStream(secure.getInputStream(), PeerServer.BUFFER_BYTES));
    output =
        new DataOutputStream(
            new BufferedOutputStream(secure.getOutputStream(), PeerServer.BUFFER_BYTES));
  }

  static PeerConnection open(SSLContext tls, String site, NodeAddress address) throws IOException {
    Socket socket = new BufferedSocket();
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(PeerServer.HANDSHAKE_TIMEOUT_MILLIS);
      socket.connect(
          new InetSocketAddress(address.host(), address.raftPort()), CONNECT_TIMEOUT_MILLIS);
      SSLSocket secure =
          (SSLSocket)
              tls.getSocketFactory().createSocket(socket, address.name(), address.raftPort(), true);
      secure.startHandshake();
      NodeIdentity peer = NodeIdentity.ofPeer(secure.getSession());
      if (!peer.equals(new NodeIdentity(site, address.name()))) {
        throw new SSLPeerUnverifiedException(address + " presented the certificate of " + peer);
      }
      socket.setSoTimeout(0);
      return new PeerConnection(socket, secure);
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  void writeRequest(PeerRequest request) throws IOException {
    request.writeTo(output);
  }

  PeerReply readReply() throws IOException {
    return PeerReply.readFrom(input);
  }

  boolean isOpen() {
    return !socket.isClosed();
  }

  @Override
  public void close() {
    // Closing the TLS layer instead would wait for a blocked write.
    PeerServer.closeQuietly(socket);
  }
}
