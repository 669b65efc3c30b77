package dev.legate.server.ssh;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.SiteSecret;
import dev.legate.server.http.Json;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PublicKey;
import java.util.function.Supplier;
import org.apache.sshd.common.NamedResource;
import org.apache.sshd.common.config.keys.KeyUtils;
import org.apache.sshd.common.config.keys.PublicKeyEntry;
import org.apache.sshd.common.config.keys.writer.openssh.OpenSSHKeyPairResourceWriter;
import org.apache.sshd.common.keyprovider.KeyPairProvider;
import org.apache.sshd.common.util.security.SecurityUtils;

/** The Ed25519 key that every node of a site presents, so that clients can use a load balancer. */
final class HostKey {
  private static final String NAME = "ssh-host-key";
  private static final int KEY_BITS = 256;

  private HostKey() {}

  static Supplier<KeyPair> memoize(Catalog catalog) {
    Supplier<ByteString> encoded = SiteSecret.memoize(catalog, NAME, HostKey::generate);
    return Suppliers.memoize(() -> decode(encoded.get()));
  }

  static ObjectNode describe(PublicKey key) {
    return Json.object()
        .put("key", PublicKeyEntry.toString(key))
        .put("fingerprint", KeyUtils.getFingerPrint(key));
  }

  private static ByteString generate() {
    try (ByteString.Output output = ByteString.newOutput()) {
      OpenSSHKeyPairResourceWriter.INSTANCE.writePrivateKey(
          KeyUtils.generateKeyPair(KeyPairProvider.SSH_ED25519, KEY_BITS), NAME, null, output);
      return output.toByteString();
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("Cannot generate the SSH host key", e);
    }
  }

  private static KeyPair decode(ByteString encoded) {
    try {
      return SecurityUtils.loadKeyPairIdentities(
              null, NamedResource.ofName(NAME), encoded.newInput(), null)
          .iterator()
          .next();
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalStateException("Cannot decode the stored SSH host key", e);
    }
  }
}
