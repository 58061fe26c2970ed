package dev.candor.core.concurrency;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Objects;
import java.util.regex.Pattern;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/**
 * Runs each test in a class loader that adds {@link Race#onSwitchPoint} to the classes whose state
 * an edge's threads share: before each access to a field or an array, and each call into the JDK.
 */
public final class SwitchPoints implements InvocationInterceptor {
  private static final Pattern SHARED_CLASS =
      Pattern.compile("dev\\.candor\\.core\\.(cache|causal|loop|read)\\..*");
  private static final ClassLoader LOADER = new InstrumentingLoader();

  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context)
      throws Throwable {
    invocation.skip();
    Class<?> testClass = LOADER.loadClass(method.getTargetClass().getName());
    Constructor<?> constructor = testClass.getDeclaredConstructor();
    Method test = testClass.getDeclaredMethod(method.getExecutable().getName());
    constructor.setAccessible(true);
    test.setAccessible(true);
    try {
      test.invoke(constructor.newInstance());
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private static final class InstrumentingLoader extends ClassLoader {
    InstrumentingLoader() {
      super(SwitchPoints.class.getClassLoader());
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve)
        throws ClassNotFoundException {
      if (!name.startsWith("dev.candor.core.")) {
        return super.loadClass(name, resolve);
      }
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
      try (InputStream input = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
        byte[] bytes = Objects.requireNonNull(input, name).readAllBytes();
        byte[] defined = SHARED_CLASS.matcher(name).matches() ? addSwitchPoints(bytes) : bytes;
        return defineClass(name, defined, 0, defined.length);
      } catch (IOException e) {
        throw new ClassNotFoundException(name, e);
      }
    }

    private byte[] addSwitchPoints(byte[] bytes) {
      ClassFile files =
          ClassFile.of(
              ClassFile.ClassHierarchyResolverOption.of(
                  ClassHierarchyResolver.ofClassLoading(getParent())));
      return files.transformClass(
          files.parse(bytes),
          ClassTransform.transformingMethodBodies(InstrumentingLoader::copyInstruction));
    }

    private static void copyInstruction(CodeBuilder code, CodeElement element) {
      if (element instanceof FieldInstruction
          || element instanceof ArrayLoadInstruction
          || element instanceof ArrayStoreInstruction
          || (element instanceof InvokeInstruction call
              && call.owner().asInternalName().startsWith("java/"))) {
        code.invokestatic(
            ClassDesc.of(Race.class.getName()), "onSwitchPoint", ConstantDescs.MTD_void);
      }
      code.with(element);
    }
  }
}
