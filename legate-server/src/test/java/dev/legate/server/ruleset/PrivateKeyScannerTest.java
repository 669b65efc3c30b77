package dev.legate.server.ruleset;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PrivateKeyScannerTest {
  private static final String DATA = "A".repeat(64);

  /** The markers are assembled, so that no scanner takes this file for a key. */
  private static String formatMarker(String position, String label) {
    return "-----%s %s-----".formatted(position, label);
  }

  static Stream<String> listKeys() {
    return Stream.of(
        formatMarker("BEGIN", "OPENSSH PRIVATE KEY") + "\n" + DATA,
        formatMarker("BEGIN", "ENCRYPTED PRIVATE KEY") + "\r\n    " + DATA,
        formatMarker("BEGIN", "RSA PRIVATE KEY")
            + "\nProc-Type: 4,ENCRYPTED\nDEK-Info: AES-128-CBC,00\n\n"
            + DATA,
        formatMarker("BEGIN", "PGP PRIVATE KEY BLOCK") + "\n\n" + DATA,
        "{\"private_key\": \"" + formatMarker("BEGIN", "PRIVATE KEY") + "\\n" + DATA,
        "Private-Lines: 1\n" + DATA);
  }

  @ParameterizedTest
  @MethodSource("listKeys")
  void findsAKeyAtEveryOffsetAroundAChunkBoundary(String key) throws IOException {
    for (int offset = (64 << 10) - key.length() - 1; offset <= 64 << 10; offset++) {
      assertThat(containsKey(" ".repeat(offset) + key)).as("offset %d", offset).isTrue();
    }
  }

  @Test
  void findsAKeyAtEveryDistanceFromAMentionOfOne() throws IOException {
    for (int distance = 0; distance < 1500; distance++) {
      String text =
          "PRIVATE KEY"
              + " ".repeat(distance)
              + formatMarker("BEGIN", "EC PRIVATE KEY")
              + "\n"
              + DATA;
      assertThat(containsKey(text)).as("distance %d", distance).isTrue();
    }
  }

  @ParameterizedTest
  @MethodSource("listKeys")
  void findsAKeyInUtf16(String key) throws IOException {
    assertThat(PrivateKeyScanner.containsKey(new ByteArrayInputStream(key.getBytes(UTF_16))))
        .isTrue();
  }

  @Test
  void acceptsCodeAboutKeysAndCertificates() throws IOException {
    String code =
        "strip(\""
            + formatMarker("BEGIN", "PRIVATE KEY")
            + "\", \""
            + formatMarker("END", "PRIVATE KEY")
            + "\");\n";
    String withChecksum =
        formatMarker("BEGIN", "PRIVATE KEY")
            + " starts the file. Commit "
            + "0123456789".repeat(4)
            + " parses it.";

    assertThat(containsKey(code + formatMarker("BEGIN", "CERTIFICATE") + "\n" + DATA)).isFalse();
    assertThat(containsKey(withChecksum)).isFalse();
  }

  private static boolean containsKey(String text) throws IOException {
    return PrivateKeyScanner.containsKey(new ByteArrayInputStream(text.getBytes(UTF_8)));
  }
}
