package dev.legate.server.ssh;

import java.io.IOException;
import org.apache.sshd.common.channel.Channel;
import org.apache.sshd.common.session.Session;
import org.apache.sshd.server.channel.ChannelSession;
import org.apache.sshd.server.channel.ChannelSessionFactory;

/** A channel that buffers nothing before its command, when no request reserves memory for it. */
final class BoundedChannelSession extends ChannelSession {
  static final String PROTOCOL_VARIABLE = "GIT_PROTOCOL";

  static final ChannelSessionFactory FACTORY =
      new ChannelSessionFactory() {
        @Override
        public Channel createChannel(Session session) {
          return new BoundedChannelSession();
        }
      };

  private static final int MAX_VARIABLE_LENGTH = 200;

  /** SSHD would keep any number of variables. */
  @Override
  protected void addEnvVariable(String name, String value) {
    if (name.equals(PROTOCOL_VARIABLE) && value.length() <= MAX_VARIABLE_LENGTH) {
      super.addEnvVariable(name, value);
    }
  }

  @Override
  protected void doWriteData(byte[] data, int offset, long length) throws IOException {
    if (receiver == null && !isClosing()) {
      throw new IOException("The client sent data before its command");
    }
    super.doWriteData(data, offset, length);
  }
}
