package dev.legate.server.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.server.git.AdmissionControl.Transfer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AdmissionControlTest {
  private final AdmissionControl admission =
      new AdmissionControl(
          new GitConfig(
              /* maxRequests= */ 3,
              /* maxRequestsPerUser= */ 2,
              /* bulkThreads= */ 1,
              /* maxClones= */ 1,
              Duration.ZERO,
              0),
          new SimpleMeterRegistry());

  @Test
  void refusesOnlyTheUserAtTheLimit() {
    Transfer first = admission.admit("ci");
    admission.admit("ci");

    assertThatThrownBy(() -> admission.admit("ci")).hasMessageContaining("ci has 2 Git requests");
    admission.admit("asha");
    assertThatThrownBy(() -> admission.admit("jonas"))
        .hasMessageContaining("the server has 3 Git requests");
    first.close();
    assertThatNoException().isThrownBy(() -> admission.admit("ci"));
  }

  @Test
  void aSmallTransferProceedsWhileClonesHoldEveryPermit() throws IOException {
    admission.admit("ci").admitClone();

    assertThatThrownBy(admission.admit("ci")::admitClone)
        .hasMessageContaining("1 clones in progress");
    assertThat(
            admission.admit("asha").meter(new ByteArrayInputStream(new byte[4096])).readAllBytes())
        .hasSize(4096);
  }
}
