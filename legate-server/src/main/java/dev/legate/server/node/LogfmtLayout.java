package dev.legate.server.node;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.LayoutBase;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.common.base.CharMatcher;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * Formats an event as one line of {@code key=value} pairs. A stack trace follows on indented lines.
 * Values are escaped, so a user's text cannot forge a line or a field.
 */
public final class LogfmtLayout extends LayoutBase<ILoggingEvent> {
  private static final CharMatcher UNQUOTED =
      CharMatcher.inRange('!', '~').and(CharMatcher.noneOf("\"=\\")).precomputed();

  @Override
  public String doLayout(ILoggingEvent event) {
    StringBuilder line =
        new StringBuilder(256).append("time=").append(Instant.ofEpochMilli(event.getTimeStamp()));
    String loggerName = event.getLoggerName();
    appendField(line, "level", event.getLevel());
    appendField(line, "logger", loggerName.substring(loggerName.lastIndexOf('.') + 1));
    appendField(line, "message", event.getFormattedMessage());
    event.getMDCPropertyMap().forEach((key, value) -> appendField(line, key, value));
    if (event.getKeyValuePairs() != null) {
      event.getKeyValuePairs().forEach(pair -> appendField(line, pair.key, pair.value));
    }
    line.append('\n');
    if (event.getThrowableProxy() != null) {
      line.append(ThrowableProxyUtil.asString(event.getThrowableProxy()).indent(2));
    }
    return line.toString();
  }

  private static void appendField(StringBuilder line, String key, @Nullable Object value) {
    String text = String.valueOf(value);
    line.append(' ').append(key).append('=');
    if (UNQUOTED.matchesAllOf(text)) {
      line.append(text);
    } else {
      JsonStringEncoder.getInstance().quoteAsString(text, line.append('"'));
      line.append('"');
    }
  }
}
