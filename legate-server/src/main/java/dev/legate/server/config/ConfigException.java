package dev.legate.server.config;

import java.io.IOException;
import java.nio.file.Path;

/** The configuration file is unreadable or invalid. The message names the file and the key. */
public final class ConfigException extends IOException {
  private static final long serialVersionUID = 1;

  ConfigException(Path file, String problem) {
    super(file + ": " + problem);
  }

  ConfigException(Path file, String problem, Throwable cause) {
    super(file + ": " + problem, cause);
  }
}
