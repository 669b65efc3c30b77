package dev.legate.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.Base64;
import org.apache.sshd.common.config.keys.PublicKeyEntry;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialParsingTest {
  @ParameterizedTest
  @ValueSource(strings = {"alice:secret", ":secret", "secret:", "secret:x-oauth-basic"})
  void extractsTokenFromBasicCredentials(String credentials) {
    String header = "basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8));

    assertThat(Authenticator.extractToken(header)).hasValue("secret");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "Bearer", "Basic %%%", "Digest secret"})
  void findsNoTokenInMalformedHeader(String header) {
    assertThat(Authenticator.extractToken(header)).isEmpty();
  }

  @Test
  void parsesKeyAsEditorsSaveIt() throws GeneralSecurityException {
    String key = generateRsaKey(2048);

    assertThat(SshPublicKey.parse("\uFEFF " + key.replace(' ', '\t') + "  Ünal's laptop\r\n\r\n"))
        .isEqualTo(SshPublicKey.parse(key + " Ünal's laptop"));
  }

  @Test
  void refusesWeakTruncatedAndMultipleKeys() throws GeneralSecurityException {
    String key = generateRsaKey(1024);

    assertThatThrownBy(() -> SshPublicKey.parse(key)).hasMessageContaining("too weak");
    assertThatThrownBy(() -> SshPublicKey.parse(key.substring(0, 60)))
        .hasMessageContaining("OpenSSH format");
    assertThatThrownBy(() -> SshPublicKey.parse(key + "\n" + key)).hasMessageContaining("one line");
  }

  private static String generateRsaKey(int bitCount) throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
    generator.initialize(bitCount);
    return PublicKeyEntry.toString(generator.generateKeyPair().getPublic());
  }
}
