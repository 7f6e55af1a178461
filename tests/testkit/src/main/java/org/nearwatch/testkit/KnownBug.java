package org.nearwatch.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.opentest4j.TestAbortedException;

/**
 * Marks a test that is expected to fail, since it shows one of the README's known issues. The test
 * runs, and its failure is reported as skipped. With {@code -Dknown.bugs=fail} it fails as any
 * other.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.Excuse.class)
public @interface KnownBug {
  /** What is wrong. */
  String value();

  /** Turns the failure into an abort. */
  final class Excuse implements TestExecutionExceptionHandler {
    @Override
    public void handleTestExecutionException(ExtensionContext context, Throwable failure)
        throws Throwable {
      if ("fail".equals(System.getProperty("known.bugs"))) {
        throw failure;
      }
      String bug = context.getRequiredTestMethod().getAnnotation(KnownBug.class).value();
      throw new TestAbortedException("known bug: " + bug, failure);
    }
  }
}
