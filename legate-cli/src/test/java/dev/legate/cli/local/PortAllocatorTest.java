package dev.legate.cli.local;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

class PortAllocatorTest {
  @Test
  void releasedRangesCanBeReservedAgain() {
    assertThatCode(
            () -> {
              for (int index = 0; index < 200; index++) {
                PortAllocator.releaseRange(PortAllocator.reserveRange(15, /* seed= */ index));
              }
            })
        .doesNotThrowAnyException();
  }
}
