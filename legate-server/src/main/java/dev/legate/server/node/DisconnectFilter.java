package dev.legate.server.node;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.IThrowableProxy;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.FilterReply;

/** Drops the stack traces that libraries log when a client abandons a download. */
public final class DisconnectFilter extends Filter<ILoggingEvent> {
  @Override
  public FilterReply decide(ILoggingEvent event) {
    IThrowableProxy failure = event.getThrowableProxy();
    String message = failure == null ? "" : String.valueOf(failure.getMessage());
    // Jetty reports an aborted response as asynchronous, so Javalin tries to complete it.
    boolean isAbortedResponse =
        event.getLoggerName().endsWith(".Javalin") && message.contains("os=ABORTED");
    boolean isCancelledStream =
        event.getLoggerName().startsWith("io.grpc.")
            && message.equals("Stream closed before write could take place");
    // The eviction of a stalled client abandons a write.
    boolean isAbandonedWrite = event.getLoggerName().equals("org.eclipse.jetty.util.Blocker");
    return isAbandonedWrite || isAbortedResponse || isCancelledStream
        ? FilterReply.DENY
        : FilterReply.NEUTRAL;
  }
}
