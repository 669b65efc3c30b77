package dev.legate.server.auth;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SshKey;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.interfaces.DSAPublicKey;
import java.security.interfaces.RSAPublicKey;
import java.util.List;
import java.util.Map;
import org.apache.sshd.common.config.keys.KeyUtils;
import org.apache.sshd.common.config.keys.OpenSshCertificate;
import org.apache.sshd.common.config.keys.PublicKeyEntry;
import org.apache.sshd.common.config.keys.PublicKeyEntryResolver;
import org.apache.sshd.common.digest.BuiltinDigests;

/**
 * A parsed line of an OpenSSH {@code .pub} file.
 *
 * @param encoded the algorithm and the Base64 data, in canonical form
 */
public record SshPublicKey(String encoded, String fingerprint, String comment) {
  private static final int MIN_RSA_BITS = 2048;
  private static final int MAX_LINE_LENGTH = 16 << 10;

  /** Parses {@code text} as people paste it, and refuses private, malformed and weak keys. */
  public static SshPublicKey parse(String text) {
    String line = text.replace("\uFEFF", "").strip();
    if (line.contains("PRIVATE KEY")) {
      throw createRefusal("key is a private key; send the content of the .pub file instead");
    }
    if (line.length() > MAX_LINE_LENGTH || line.lines().count() != 1) {
      throw createRefusal("key must be one line in OpenSSH format, such as 'ssh-ed25519 AAAA…'");
    }
    List<String> fields =
        Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().limit(3).splitToList(line);
    PublicKey key = decodeKey(fields);
    if (key instanceof OpenSshCertificate) {
      throw createRefusal("key is an SSH certificate; send the .pub file without -cert instead");
    }
    if (isWeak(key)) {
      throw createRefusal("key is too weak; use Ed25519, ECDSA, or RSA with at least 2048 bits");
    }
    return new SshPublicKey(
        PublicKeyEntry.toString(key),
        computeFingerprint(key),
        fields.size() > 2 ? fields.get(2) : "");
  }

  /** Returns the catalog's form of this key. A blank {@code title} stands for the key's comment. */
  public SshKey.Builder toCatalogKey(String title) {
    return SshKey.newBuilder()
        .setFingerprint(fingerprint)
        .setPublicKey(encoded)
        .setTitle(title.isBlank() ? comment : title.strip());
  }

  /** Also checks the key of a certificate, which a format before 7 can have stored. */
  static boolean isWeak(PublicKey key) {
    return switch (key) {
      case OpenSshCertificate certificate -> isWeak(certificate.getCertPubKey());
      case RSAPublicKey rsa -> rsa.getModulus().bitLength() < MIN_RSA_BITS;
      default -> key instanceof DSAPublicKey;
    };
  }

  public static String computeFingerprint(PublicKey key) {
    return KeyUtils.getFingerPrint(BuiltinDigests.sha256, key);
  }

  private static PublicKey decodeKey(List<String> fields) {
    try {
      return PublicKeyEntry.parsePublicKeyEntry(fields.get(0) + " " + fields.get(1))
          .resolvePublicKey(null, Map.of(), PublicKeyEntryResolver.FAILING);
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      throw createRefusal("key is not an Ed25519, ECDSA or RSA public key in OpenSSH format");
    }
  }

  private static RefusedException createRefusal(String message) {
    return new RefusedException(Code.INVALID, message);
  }
}
