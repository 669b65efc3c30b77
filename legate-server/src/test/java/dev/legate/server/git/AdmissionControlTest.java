package dev.legate.server.git;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.server.git.AdmissionControl.Transfer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class AdmissionControlTest {
  private final AdmissionControl admission =
      new AdmissionControl(
          new GitConfig(
              /* maxRequests= */ 3,
              /* maxRequestsPerUser= */ 2,
              /* bulkThreads= */ 1,
              /* targetUtilization= */ 1,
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
  void keepsClonePermitsForOtherUsers() {
    AdmissionControl fourClones =
        new AdmissionControl(
            new GitConfig(10, 10, 1, 1, /* maxClones= */ 4, Duration.ZERO, 0),
            new SimpleMeterRegistry());
    for (int i = 0; i < 3; i++) {
      fourClones.admit("ci").admitClone();
    }

    assertThatThrownBy(fourClones.admit("ci")::admitClone).hasMessageContaining("clones of ci");
    Transfer last = fourClones.admit("asha");
    last.admitClone();
    assertThatThrownBy(fourClones.admit("jonas")::admitClone)
        .hasMessageContaining("4 clones in progress");
    last.close();
    assertThatNoException().isThrownBy(fourClones.admit("jonas")::admitClone);
  }
}
