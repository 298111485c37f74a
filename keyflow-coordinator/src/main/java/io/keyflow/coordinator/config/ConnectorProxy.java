package io.keyflow.coordinator.config;

import static java.util.Objects.requireNonNull;

import io.keyflow.api.connector.Source;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import org.jspecify.annotations.Nullable;

/**
 * Calls a deployed job's connector, and the connector interfaces that it returns, with the job's
 * context class loader. A coordinator's threads serve several jobs, and libraries find their
 * service providers through that loader.
 */
final class ConnectorProxy implements InvocationHandler {
  private final Object target;
  private final ClassLoader classLoader;

  private ConnectorProxy(Object target, ClassLoader classLoader) {
    this.target = target;
    this.classLoader = classLoader;
  }

  static <T> T wrapConnector(Class<T> type, Object target, ClassLoader classLoader) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(), new Class<?>[] {type}, new ConnectorProxy(target, classLoader)));
  }

  @Override
  public @Nullable Object invoke(
      Object proxy, Method method, @Nullable Object @Nullable [] arguments) throws Throwable {
    if (method.getDeclaringClass() == Object.class) {
      return arguments == null ? method.invoke(this) : isOwnProxy(arguments[0]);
    }
    Thread thread = Thread.currentThread();
    ClassLoader previousLoader = thread.getContextClassLoader();
    thread.setContextClassLoader(classLoader);
    try {
      return wrapResult(method.getReturnType(), method.invoke(target, arguments));
    } catch (InvocationTargetException e) {
      // A library that is missing in the jar must not stop the coordinator.
      throw e.getCause() instanceof LinkageError error
          ? new IllegalStateException(error.toString(), error)
          : requireNonNull(e.getCause());
    } finally {
      thread.setContextClassLoader(previousLoader);
    }
  }

  private @Nullable Object wrapResult(Class<?> type, @Nullable Object result) {
    return result != null
            && type.isInterface()
            && type.getPackageName().equals(Source.class.getPackageName())
        ? wrapConnector(type, result, classLoader)
        : result;
  }

  /** Implements {@code equals}, the only method of {@link Object} with an argument to get here. */
  private boolean isOwnProxy(@Nullable Object other) {
    return other != null
        && Proxy.isProxyClass(other.getClass())
        && equals(Proxy.getInvocationHandler(other));
  }
}
