package dev.legate.testing.client;

import java.io.IOException;

/** The server reported an error inside the Git protocol: an ERR packet or side band 3. */
public final class RemoteErrorException extends IOException {
  RemoteErrorException(String message) {
    super(message.strip());
  }
}
