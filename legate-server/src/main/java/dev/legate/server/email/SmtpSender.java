package dev.legate.server.email;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import dev.legate.server.auth.Secrets;
import jakarta.mail.Message;
import jakarta.mail.MessagingException;
import jakarta.mail.Session;
import jakarta.mail.Transport;
import jakarta.mail.internet.AddressException;
import jakarta.mail.internet.InternetAddress;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.eclipse.angus.mail.smtp.SMTPAddressFailedException;
import org.eclipse.angus.mail.smtp.SMTPSendFailedException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Passes messages to the site's SMTP server. */
final class SmtpSender {
  private static final Logger logger = LoggerFactory.getLogger(SmtpSender.class);
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

  /** Long, because giving up on the reply to a complete message would send it twice. */
  private static final Duration REPLY_TIMEOUT = Duration.ofMinutes(2);

  private static final int MIN_PERMANENT_FAILURE_CODE = 500;

  enum Result {
    SENT,
    /** The server will never accept this message. */
    REJECTED,
    /** The server may accept this message later, and others now. */
    DEFERRED,
    /** The server accepts no message now. */
    UNAVAILABLE
  }

  private final EmailConfig config;
  private final Session session;
  private final String domain;

  SmtpSender(EmailConfig config) {
    this.config = config;
    domain = config.from().replaceAll(".*@|>.*", "");
    Properties properties = new Properties();
    Map.of(
            "host",
            config.server().getHost(),
            "port",
            config.server().getPort(),
            "connectiontimeout",
            CONNECT_TIMEOUT.toMillis(),
            "timeout",
            REPLY_TIMEOUT.toMillis(),
            "writetimeout",
            REPLY_TIMEOUT.toMillis(),
            "starttls.required",
            config.security() == EmailConfig.Security.STARTTLS,
            "ssl.enable",
            config.security() == EmailConfig.Security.TLS,
            "ssl.checkserveridentity",
            true,
            // A failure after the server has accepted the message must not repeat it.
            "quitwait",
            false)
        .forEach((name, value) -> properties.setProperty("mail.smtp." + name, value.toString()));
    session = Session.getInstance(properties);
  }

  Result sendEmail(AttentionEmail email) {
    try {
      Path passwordFile = config.passwordFile();
      Transport.send(
          createMessage(email),
          config.username(),
          passwordFile == null ? null : Secrets.readSecret(passwordFile));
      return Result.SENT;
    } catch (MessagingException | IOException e) {
      Result result = classifyFailure(Throwables.getRootCause(e));
      logger.warn(
          "An email was not sent: result={}, id={}, cause={}",
          result,
          email.id(),
          Throwables.getRootCause(e).toString());
      return result;
    }
  }

  private MimeMessage createMessage(AttentionEmail email) throws MessagingException {
    // The library would send the low byte of each character, which gives another address.
    if (!CharMatcher.ascii().matchesAllOf(email.address())) {
      throw new AddressException("The address is not ASCII", email.address());
    }
    var message =
        new MimeMessage(session) {
          @Override
          protected void updateMessageID() throws MessagingException {
            setHeader("Message-ID", formatId(email.id()));
          }
        };
    message.setFrom(config.from());
    message.setRecipient(
        Message.RecipientType.TO, new InternetAddress(email.address(), /* strict= */ true));
    message.setSubject(email.subject(), UTF_8.name());
    message.setText(email.text(), UTF_8.name());
    message.setHeader("In-Reply-To", formatId(email.threadId()));
    message.setHeader("References", formatId(email.threadId()));
    message.setHeader("Auto-Submitted", "auto-generated");
    return message;
  }

  private String formatId(String id) {
    return "<%s@%s>".formatted(id, domain);
  }

  private static Result classifyFailure(Throwable failure) {
    return switch (failure) {
      case AddressException _ -> Result.REJECTED;
      case SMTPAddressFailedException recipient -> classifyReply(recipient.getReturnCode());
      case SMTPSendFailedException content
          when List.of("DATA", ".").contains(content.getCommand()) ->
          classifyReply(content.getReturnCode());
      default -> Result.UNAVAILABLE;
    };
  }

  private static Result classifyReply(int code) {
    return switch (code) {
      // The connection was lost, the server is stopping, or it requires authentication.
      case -1, 421, 530 -> Result.UNAVAILABLE;
      default -> code >= MIN_PERMANENT_FAILURE_CODE ? Result.REJECTED : Result.DEFERRED;
    };
  }
}
