package dev.legate.server.ssh;

import java.io.IOException;
import org.apache.sshd.common.channel.Channel;
import org.apache.sshd.common.session.Session;
import org.apache.sshd.server.channel.ChannelSession;
import org.apache.sshd.server.channel.ChannelSessionFactory;

/** A channel that buffers little until its command answers, which it does only once admitted. */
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

  /** Git sends nothing before the advertisement. */
  private static final int MAX_EARLY_BYTES = 1024;

  private volatile boolean answered;
  private long earlyBytes;

  void recordAnswer() {
    answered = true;
  }

  /** SSHD would keep any number of variables. */
  @Override
  protected void addEnvVariable(String name, String value) {
    if (name.equals(PROTOCOL_VARIABLE) && value.length() <= MAX_VARIABLE_LENGTH) {
      super.addEnvVariable(name, value);
    }
  }

  @Override
  protected void doWriteData(byte[] data, int offset, long length) throws IOException {
    earlyBytes += answered ? 0 : length;
    if (earlyBytes > MAX_EARLY_BYTES) {
      throw new IOException("The client sent %d bytes before an answer".formatted(earlyBytes));
    }
    super.doWriteData(data, offset, length);
  }
}
