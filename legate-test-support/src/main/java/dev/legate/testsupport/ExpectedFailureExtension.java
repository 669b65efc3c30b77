package dev.legate.testsupport;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import java.lang.reflect.Method;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    ExpectedFailure expected =
        invocationContext.getExecutable().getAnnotation(ExpectedFailure.class);
    expectFailure(expected.journal(), expected.message(), invocation::proceed);
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    interceptTestMethod(invocation, invocationContext, extensionContext);
  }

  static void expectFailure(String journal, String message, Executable test) throws Throwable {
    Pattern pattern = Pattern.compile(message, Pattern.DOTALL);
    checkArgument(!pattern.matcher("").find(), "message=\"%s\" matches every failure", message);
    try {
      test.execute();
    } catch (Throwable failure) {
      if (Throwables.getCausalChain(failure).stream()
          .noneMatch(cause -> pattern.matcher(cause.toString()).find())) {
        throw failure;
      }
      throw new TestAbortedException("Expected failure, see journal/" + journal, failure);
    }
    throw new AssertionError(
        "The test passed. Remove @ExpectedFailure, and update journal/" + journal);
  }
}
