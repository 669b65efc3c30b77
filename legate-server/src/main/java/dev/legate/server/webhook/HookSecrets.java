package dev.legate.server.webhook;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.legate.cluster.witness.SiteWitness;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.SiteSecret;
import dev.legate.server.webhook.proto.EncryptedSecret;
import dev.legate.server.webhook.proto.Webhook;
import dev.legate.server.webhook.proto.WebhookOrBuilder;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Encrypts the secrets of hooks, because every site stores every hook. The key stays in this site:
 * in its local data, and so in its backups, and in its witness. See journal/webhook-secrets.md.
 */
public final class HookSecrets {
  private static final Logger logger = LoggerFactory.getLogger(HookSecrets.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int KEY_BYTES = 32;
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BITS = 128;

  private final SiteWitness witness;
  private final Supplier<ByteString> currentKey;
  private final Map<Long, ByteString> earlierKeysById = new ConcurrentHashMap<>();
  private volatile boolean isKeyInWitness;

  HookSecrets(Catalog catalog, SiteWitness witness) {
    this.witness = witness;
    currentKey = SiteSecret.memoize(catalog, "webhook-key", () -> generateBytes(KEY_BYTES));
  }

  public static boolean hasSecret(WebhookOrBuilder hook) {
    return hook.hasEncryptedSecret() || !hook.getSecret().isEmpty();
  }

  /** Returns the secret, or the empty string. Refuses if its key is unavailable. */
  String readSecret(WebhookOrBuilder hook) {
    if (!hook.hasEncryptedSecret()) {
      return hook.getSecret();
    }
    EncryptedSecret secret = hook.getEncryptedSecret();
    try {
      return runCipher(
              Cipher.DECRYPT_MODE,
              getKey(secret.getKeyId()),
              secret.getNonce(),
              secret.getCiphertext())
          .toStringUtf8();
    } catch (RefusedException | GeneralSecurityException e) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "this site lacks the key of the webhook's secret; set the secret again: "
              + e.getMessage());
    }
  }

  /** Returns false also if the stored secret cannot be read. */
  boolean hasEqualSecret(WebhookOrBuilder hook, String secret) {
    try {
      return readSecret(hook).equals(secret);
    } catch (RefusedException _) {
      return false;
    }
  }

  /** An empty {@code secret} removes the stored one. */
  void writeSecret(Webhook.Builder hook, String secret) {
    hook.clearSecret().clearEncryptedSecret();
    if (secret.isEmpty()) {
      return;
    }
    ByteString key = currentKey.get();
    var _ = tryStoreKey();
    ByteString nonce = generateBytes(NONCE_BYTES);
    try {
      hook.getEncryptedSecretBuilder()
          .setKeyId(computeKeyId(key))
          .setNonce(nonce)
          .setCiphertext(
              runCipher(Cipher.ENCRYPT_MODE, key, nonce, ByteString.copyFrom(secret, UTF_8)));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JVM has AES-GCM", e);
    }
  }

  /** Returns whether the secret is in plaintext, or under a key that backups lack. */
  boolean needsEncryption(Webhook hook) {
    return hook.hasEncryptedSecret()
        ? hook.getEncryptedSecret().getKeyId() != computeKeyId(currentKey.get())
        : hasSecret(hook);
  }

  /** Returns false if the site has a witness that still lacks the current key. */
  boolean tryStoreKey() {
    if (!isKeyInWitness && witness.isConfigured()) {
      ByteString key = currentKey.get();
      try {
        witness.storeKey(computeKeyId(key), key.toByteArray());
        isKeyInWitness = true;
      } catch (RefusedException e) {
        logger.debug("The key of webhook secrets reaches the witness later", e);
        return false;
      }
    }
    return true;
  }

  private ByteString getKey(long keyId) {
    ByteString key = currentKey.get();
    return computeKeyId(key) == keyId
        ? key
        : earlierKeysById.computeIfAbsent(keyId, _ -> ByteString.copyFrom(witness.loadKey(keyId)));
  }

  private static long computeKeyId(ByteString key) {
    return Hashing.sha256().hashBytes(key.toByteArray()).asLong();
  }

  private static ByteString runCipher(int mode, ByteString key, ByteString nonce, ByteString input)
      throws GeneralSecurityException {
    Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(
        mode,
        new SecretKeySpec(key.toByteArray(), "AES"),
        new GCMParameterSpec(TAG_BITS, nonce.toByteArray()));
    return ByteString.copyFrom(cipher.doFinal(input.toByteArray()));
  }

  private static ByteString generateBytes(int count) {
    byte[] bytes = new byte[count];
    RANDOM.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
