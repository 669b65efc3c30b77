package dev.legate.server.gerrit;

import java.io.IOException;

/** The SSH channel of one command. */
public interface GerritClient {
  /** Writes and flushes {@code line}. */
  void printLine(String line) throws IOException;

  /** Returns false once the client has left or the node is stopping. */
  boolean isActive();

  /** Keeps proxies and the server's idle timeout from closing a silent connection. */
  void sendKeepAlive() throws IOException;
}
