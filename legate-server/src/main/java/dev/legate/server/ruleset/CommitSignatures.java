package dev.legate.server.ruleset;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import dev.legate.core.catalog.CatalogView;
import dev.legate.server.auth.SshPublicKey;
import java.security.MessageDigest;
import java.security.PublicKey;
import java.util.Arrays;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import org.apache.sshd.common.signature.BuiltinSignatures;
import org.apache.sshd.common.signature.Signature;
import org.apache.sshd.common.util.buffer.Buffer;
import org.apache.sshd.common.util.buffer.ByteArrayBuffer;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.util.RawParseUtils;

/** Verifies a commit's SSH signature, in OpenSSH's format SSHSIG, against the users' SSH keys. */
final class CommitSignatures {
  private static final String ARMOR_START = "-----BEGIN SSH SIGNATURE-----";
  private static final String ARMOR_END = "-----END SSH SIGNATURE-----";
  private static final byte[] MAGIC = "SSHSIG".getBytes(US_ASCII);
  private static final String NAMESPACE = "git";
  private static final String HEADER = "\ngpgsig ";
  private static final Map<String, String> DIGESTS =
      Map.of("sha256", "SHA-256", "sha512", "SHA-512");

  private CommitSignatures() {}

  static Optional<String> findProblem(
      CatalogView catalog, RevCommit commit, String committerEmail) {
    byte[] signature = commit.getRawGpgSignature();
    if (signature == null) {
      return Optional.of("is not signed; sign it with one of your SSH keys");
    }
    String armored = new String(signature, US_ASCII).strip();
    if (!armored.startsWith(ARMOR_START)) {
      return Optional.of("has no SSH signature, the only kind that counts; set gpg.format to ssh");
    }
    Optional<String> fingerprint =
        findSigningKey(armored, removeSignature(commit.getRawBuffer()))
            .map(SshPublicKey::computeFingerprint);
    if (fingerprint.isEmpty()) {
      return Optional.of("has an invalid signature");
    }
    boolean belongsToCommitter =
        catalog
            .findSshKey(fingerprint.get())
            .flatMap(key -> catalog.findAccount(key.getUserId()))
            .filter(user -> !user.getSuspended() && !user.getEmail().isEmpty())
            .filter(user -> catalog.findUserByEmail(committerEmail).equals(Optional.of(user)))
            .isPresent();
    return Optional.of(
            "is signed with the key %s, which does not belong to the one active user with the address %s"
                .formatted(fingerprint.get(), Violation.quote(committerEmail)))
        .filter(_ -> !belongsToCommitter);
  }

  /**
   * Returns the key that has signed {@code payload}, or empty for a wrong or malformed signature.
   */
  private static Optional<PublicKey> findSigningKey(String armored, byte[] payload) {
    try {
      String encoded = armored.substring(ARMOR_START.length(), armored.indexOf(ARMOR_END));
      Buffer input = new ByteArrayBuffer(Base64.getMimeDecoder().decode(encoded));
      byte[] magic = new byte[MAGIC.length];
      input.getRawBytes(magic);
      if (!Arrays.equals(magic, MAGIC) || input.getInt() != 1) {
        return Optional.empty();
      }
      PublicKey key = input.getPublicKey();
      String namespace = input.getString();
      byte[] reserved = input.getBytes();
      String digest = input.getString();
      byte[] signature = input.getBytes();
      BuiltinSignatures algorithm =
          BuiltinSignatures.fromFactoryName(new ByteArrayBuffer(signature).getString());
      // The format forbids RSA with SHA-1.
      if (!namespace.equals(NAMESPACE)
          || !DIGESTS.containsKey(digest)
          || algorithm == null
          || algorithm == BuiltinSignatures.rsa) {
        return Optional.empty();
      }
      Buffer signed = new ByteArrayBuffer();
      signed.putRawBytes(MAGIC);
      signed.putString(namespace);
      signed.putBytes(reserved);
      signed.putString(digest);
      signed.putBytes(MessageDigest.getInstance(DIGESTS.get(digest)).digest(payload));
      Signature verifier = algorithm.create();
      verifier.initVerifier(null, key);
      verifier.update(null, signed.getCompactData());
      return verifier.verify(null, signature) ? Optional.of(key) : Optional.empty();
    } catch (Exception e) {
      // The library's verifiers declare Exception.
      return Optional.empty();
    }
  }

  private static byte[] removeSignature(byte[] commit) {
    int start = RawParseUtils.headerStart("gpgsig".getBytes(US_ASCII), commit, 0) - HEADER.length();
    int end = RawParseUtils.nextLfSkippingSplitLines(commit, start + 1);
    return Bytes.concat(
        Arrays.copyOfRange(commit, 0, start), Arrays.copyOfRange(commit, end, commit.length));
  }
}
