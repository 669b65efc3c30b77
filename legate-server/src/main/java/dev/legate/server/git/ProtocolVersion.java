package dev.legate.server.git;

import com.google.common.base.Splitter;
import org.jspecify.annotations.Nullable;

/** The version of the fetch protocol. Pushes always use version 0. */
public enum ProtocolVersion {
  V0,
  V2;

  /** Parses the {@code Git-Protocol} header or the {@code GIT_PROTOCOL} environment variable. */
  public static ProtocolVersion parse(@Nullable String parameters) {
    return parameters != null && Splitter.on(':').splitToList(parameters).contains("version=2")
        ? V2
        : V0;
  }
}
