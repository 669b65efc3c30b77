package dev.legate.server.ssh;

import static jdk.net.ExtendedSocketOptions.TCP_QUICKACK;

import org.apache.sshd.common.io.IoSession;
import org.apache.sshd.common.io.nio2.Nio2Session;
import org.apache.sshd.common.session.helpers.AbstractSession;
import org.apache.sshd.common.util.Readable;
import org.apache.sshd.server.SshServer;
import org.apache.sshd.server.session.SessionFactory;

/**
 * Acknowledges each TCP segment of a handshake at once. OpenSSH keeps Nagle's algorithm on until it
 * has authenticated, and twice sends two packets in a row, each time waiting 40 ms for a delayed
 * ACK.
 */
final class QuickAckSessionFactory extends SessionFactory {
  QuickAckSessionFactory(SshServer server) {
    super(server);
  }

  @Override
  public void messageReceived(IoSession connection, Readable message) throws Exception {
    if (!AbstractSession.getSession(connection).isAuthenticated()
        && connection instanceof Nio2Session nio
        && nio.getSocket().supportedOptions().contains(TCP_QUICKACK)) {
      nio.getSocket().setOption(TCP_QUICKACK, true);
    }
    super.messageReceived(connection, message);
  }
}
