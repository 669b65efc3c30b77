package dev.legate.federation;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;

/** A procedure that one site runs at another, on a node that holds a given project. */
public record SiteMethod<Q extends Message, R extends Message>(
    String name, Parser<Q> requestParser, Parser<R> responseParser) {

  /** Serves a {@link SiteMethod}. */
  @FunctionalInterface
  public interface Handler<Q, R> {
    /** Handles one request from the authenticated {@code callerSite}. */
    R handle(String callerSite, long projectId, Q request);
  }
}
