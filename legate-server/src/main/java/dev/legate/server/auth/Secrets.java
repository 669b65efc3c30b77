package dev.legate.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;

/** Generates and hashes the secrets of tokens, sessions and sign-in links. */
public final class Secrets {
  private static final int SECRET_BYTES = 24;
  private static final SecureRandom RANDOM = new SecureRandom();

  private Secrets() {}

  /** Returns 192 random bits in hexadecimal, which needs no escaping in a URL or a cookie. */
  public static String generateSecret() {
    byte[] bytes = new byte[SECRET_BYTES];
    RANDOM.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** Reads a secret from a file, without the byte-order mark or line ending that an editor adds. */
  public static String readSecret(Path file) throws IOException {
    String secret = Files.readString(file).replace("\uFEFF", "").strip();
    if (secret.isEmpty()) {
      throw new IOException("The secret file %s is empty".formatted(file));
    }
    return secret;
  }

  /** A random secret cannot be guessed from its hash, so this needs no salt or key stretching. */
  public static String hashSecret(String secret) {
    return Hashing.sha256().hashString(secret, UTF_8).toString();
  }
}
