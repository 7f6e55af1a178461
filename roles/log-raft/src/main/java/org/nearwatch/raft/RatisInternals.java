package org.nearwatch.raft;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;

/** Reaches the parts of Ratis to which it gives no other way. */
final class RatisInternals {
  /** A call that has not been passed on yet. */
  interface Call {
    @Nullable Object proceed() throws Throwable;
  }

  /** Takes each call to a wrapped object, by the name of its method. */
  interface Around {
    @Nullable Object take(String method, Object[] arguments, Call call) throws Throwable;
  }

  private RatisInternals() {}

  static Field field(Class<?> owner, String name) {
    try {
      Field field = owner.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw changed(e);
    }
  }

  static Method method(Class<?> owner, String name, Class<?>... parameters) {
    try {
      Method method = owner.getDeclaredMethod(name, parameters);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw changed(e);
    }
  }

  static Object get(Object owner, String name) {
    try {
      return field(owner.getClass(), name).get(owner);
    } catch (IllegalAccessException e) {
      throw changed(e);
    }
  }

  static void set(Object owner, String name, Object value) {
    set(owner.getClass(), owner, name, value);
  }

  static void set(Class<?> declaring, Object owner, String name, Object value) {
    try {
      field(declaring, name).set(owner, value);
    } catch (IllegalAccessException e) {
      throw changed(e);
    }
  }

  static <T> T wrap(Class<T> type, T inner, Around around) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                around.take(
                    method.getName(),
                    arguments,
                    () -> {
                      try {
                        return method.invoke(inner, arguments);
                      } catch (InvocationTargetException e) {
                        throw e.getCause();
                      }
                    })));
  }

  static LinkageError changed(ReflectiveOperationException cause) {
    return new LinkageError("this is not the Ratis that the log was built for", cause);
  }
}
