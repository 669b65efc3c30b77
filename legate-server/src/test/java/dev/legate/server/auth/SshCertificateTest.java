package dev.legate.server.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.core.RefusedException;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.util.Map;
import org.apache.sshd.common.config.keys.PublicKeyEntry;
import org.apache.sshd.common.config.keys.PublicKeyEntryResolver;
import org.junit.jupiter.api.Test;

class SshCertificateTest {
  /** From {@code ssh-keygen -t rsa -b 1024 -f key; ssh-keygen -s key -I developer key.pub}. */
  private static final String WEAK_CERTIFICATE =
      "ssh-rsa-cert-v01@openssh.com "
          + "AAAAHHNzaC1yc2EtY2VydC12MDFAb3BlbnNzaC5jb20AAAAgFwsxU0HwMAdmvHqlWzC7hjeij/fqF7pV/Fgh"
          + "cvG9HXEAAAADAQABAAAAgQCwFRlLL758fEP8BvBYODaQsxsii1AbK7/iDQ/h5m6BiuUMBkryEiOlzh3MlOEc"
          + "mvKbSscAemFzm+Ya1mtDMPnMEy3/uBVQUDQl5YBGpOdLzjgtfGAOK+3Y1TnpBagrTqLhPQHFi/bh3mP+admB"
          + "QrgD7WGXPkbLXxmNKjW+wJYHvQAAAAAAAAAAAAAAAQAAAAlkZXZlbG9wZXIAAAAAAAAAAAAAAAD/////////"
          + "/wAAAAAAAACCAAAAFXBlcm1pdC1YMTEtZm9yd2FyZGluZwAAAAAAAAAXcGVybWl0LWFnZW50LWZvcndhcmRp"
          + "bmcAAAAAAAAAFnBlcm1pdC1wb3J0LWZvcndhcmRpbmcAAAAAAAAACnBlcm1pdC1wdHkAAAAAAAAADnBlcm1p"
          + "dC11c2VyLXJjAAAAAAAAAAAAAACXAAAAB3NzaC1yc2EAAAADAQABAAAAgQCwFRlLL758fEP8BvBYODaQsxsi"
          + "i1AbK7/iDQ/h5m6BiuUMBkryEiOlzh3MlOEcmvKbSscAemFzm+Ya1mtDMPnMEy3/uBVQUDQl5YBGpOdLzjgt"
          + "fGAOK+3Y1TnpBagrTqLhPQHFi/bh3mP+admBQrgD7WGXPkbLXxmNKjW+wJYHvQAAAJQAAAAMcnNhLXNoYTIt"
          + "NTEyAAAAgAz6v52iYlE1BpmT9RvO1exvkKzcF1aJT29gM9hqD8/rlxa9j21ihVAgXf9/yqtpWZiH6Nq/dtyK"
          + "28pPumQTJh33KubO/qIx3Vn5GDj+5mjp0mx4jG4rw1oToRQuwo5frHxup85GD+WW2HsLfm+wDy8Swe6wdylQ"
          + "TrWdG/3TRS6O";

  @Test
  void refusesCertificateOfAWeakKey() {
    assertThatThrownBy(() -> SshPublicKey.parse(WEAK_CERTIFICATE))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("is an SSH certificate");
  }

  @Test
  void storedCertificateOfAWeakKeyIsWeak() throws IOException, GeneralSecurityException {
    PublicKey certificate =
        PublicKeyEntry.parsePublicKeyEntry(WEAK_CERTIFICATE)
            .resolvePublicKey(null, Map.of(), PublicKeyEntryResolver.FAILING);

    assertThat(SshPublicKey.isWeak(certificate)).isTrue();
  }
}
