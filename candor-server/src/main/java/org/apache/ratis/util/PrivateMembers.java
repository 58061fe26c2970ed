package org.apache.ratis.util;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/** Accesses private members of Ratis. Throws a {@link LinkageError} if its version lacks one. */
public final class PrivateMembers {
  private PrivateMembers() {}

  public static Object readField(Object owner, String name) {
    try {
      return findField(owner, name).get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis has no field " + name, e);
    }
  }

  public static void writeField(Object owner, String name, Object value) {
    try {
      findField(owner, name).set(owner, value);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis has no field " + name, e);
    }
  }

  public static Method findMethod(Class<?> owner, String name, Class<?>... parameterTypes) {
    try {
      Method method = owner.getDeclaredMethod(name, parameterTypes);
      method.setAccessible(true);
      return method;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("this version of Ratis has no method " + name, e);
    }
  }

  /** Wraps whatever {@code method} throws in an {@link IllegalStateException}. */
  public static void invokeMethod(Method method, Object owner, Object... arguments) {
    try {
      method.invoke(owner, arguments);
    } catch (InvocationTargetException e) {
      throw new IllegalStateException("Ratis's " + method.getName() + " failed", e.getCause());
    } catch (IllegalAccessException e) {
      throw new LinkageError("Ratis's " + method.getName() + " is not accessible", e);
    }
  }

  private static Field findField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
