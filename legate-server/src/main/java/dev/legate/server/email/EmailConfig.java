package dev.legate.server.email;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.net.HostAndPort;
import jakarta.mail.internet.AddressException;
import jakarta.mail.internet.InternetAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The SMTP server through which a site sends email.
 *
 * @param from the sender, such as {@code Legate <legate@example.com>}
 */
public record EmailConfig(
    HostAndPort server,
    String from,
    @Nullable Security security,
    @Nullable String username,
    @Nullable Path passwordFile) {
  /** How the connection is encrypted. */
  public enum Security {
    STARTTLS,
    TLS,
    NONE
  }

  public EmailConfig {
    security = requireNonNullElse(security, Security.STARTTLS);
    checkArgument(server.hasPort(), "server must have the form HOST:PORT: %s", server);
    checkArgument(
        (username == null) == (passwordFile == null),
        "username and passwordFile must be set together");
    checkArgument(
        username == null || security != Security.NONE,
        "username requires security starttls or tls");
    try {
      new InternetAddress(from).validate();
    } catch (AddressException e) {
      throw new IllegalArgumentException("from must be an email address: " + e.getMessage(), e);
    }
  }
}
