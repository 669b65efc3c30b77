package dev.legate.testsupport;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks the test of an open bug. The test runs, and is reported as skipped if it fails as {@link
 * #message} describes. Any other failure fails the build, and so does a pass.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureExtension.class)
public @interface ExpectedFailure {
  /** The name of the bug's file in {@code journal/}. */
  String journal();

  /** A regular expression that occurs in the failure's message or in that of a cause. */
  String message();
}
