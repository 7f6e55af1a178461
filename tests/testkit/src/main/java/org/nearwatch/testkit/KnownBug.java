package org.nearwatch.testkit;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/**
 * Marks a test that shows one of the known issues, and so must fail in the way that it names. That
 * failure is reported as skipped. The test fails if it passes, or if anything else goes wrong. With
 * {@code -Dknown.bugs=fail} the mark has no effect.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBug.Excuse.class)
public @interface KnownBug {
  /** What is wrong. */
  String value();

  /**
   * A part of the failure's message, in which any run of white space counts as one space. Name the
   * assertion with {@code as} if its message could be another's.
   */
  String failsWith();

  /** Turns the named failure into an abort, and a pass into a failure. */
  final class Excuse implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
        Invocation<@Nullable Void> test,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      if ("fail".equals(System.getProperty("known.bugs"))) {
        test.proceed();
      } else {
        expect(call.getExecutable().getAnnotation(KnownBug.class), test);
      }
    }

    @Override
    public void interceptTestTemplateMethod(
        Invocation<@Nullable Void> test,
        ReflectiveInvocationContext<Method> call,
        ExtensionContext context)
        throws Throwable {
      interceptTestMethod(test, call, context);
    }

    static void expect(KnownBug bug, Invocation<@Nullable Void> test) {
      if (bug.failsWith().isBlank()) {
        throw new AssertionError("@KnownBug must name its failure in failsWith");
      }
      try {
        test.proceed();
      } catch (Throwable failure) {
        String message = String.valueOf(failure.getMessage()).replaceAll("\\s+", " ");
        if (message.contains(bug.failsWith())) {
          throw new TestAbortedException("known bug: " + bug.value(), failure);
        }
        throw new AssertionError(
            "the known bug fails with \"%s\", but this is: %s".formatted(bug.failsWith(), failure),
            failure);
      }
      throw new AssertionError(
          "the bug is gone, so remove @KnownBug and the known issue: " + bug.value());
    }
  }
}
