package dev.legate.server.review;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The {@code commit-msg} hook that adds a Change-Id, at the path where Gerrit clients look. */
public final class CommitMessageHook {
  public static final String HTTP_PATH = "/tools/hooks/commit-msg";

  private CommitMessageHook() {}

  public static byte[] getScript() {
    try {
      return Resources.toByteArray(Resources.getResource(CommitMessageHook.class, "commit-msg"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
