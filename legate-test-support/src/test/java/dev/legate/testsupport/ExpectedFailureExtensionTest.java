package dev.legate.testsupport;

import static dev.legate.testsupport.ExpectedFailureExtension.expectFailure;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

class ExpectedFailureExtensionTest {
  private final AssertionError failure = new AssertionError("push", new Exception("ref\nis lost"));
  private final Executable failingTest =
      () -> {
        throw failure;
      };

  @Test
  void skipsTestWithExpectedFailure() {
    assertThatThrownBy(() -> expectFailure("bug.md", "ref.is lost", failingTest))
        .isInstanceOf(TestAbortedException.class);
  }

  @Test
  void rethrowsOtherFailure() {
    assertThatThrownBy(() -> expectFailure("bug.md", "timeout", failingTest)).isSameAs(failure);
  }

  @Test
  void failsPassingTest() {
    assertThatThrownBy(() -> expectFailure("bug.md", "lost", () -> {}))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("Remove @ExpectedFailure");
  }

  @Test
  void rejectsPatternThatMatchesEveryFailure() {
    assertThatThrownBy(() -> expectFailure("bug.md", ".*", failingTest))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
