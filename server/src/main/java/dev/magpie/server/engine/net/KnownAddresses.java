package dev.magpie.server.engine.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.magpie.server.contracts.runtime.Threads;
import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.security.Security;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers with a name's last known addresses while the name server fails or is slow. Otherwise a
 * cluster could not fail over meanwhile, since that takes new connections. Thread-safe.
 *
 * <p>ZooKeeper looks names up itself, on threads that must not wait. So this wraps the resolver of
 * the whole JVM. Java 17 has no public way to do that, and the launcher opens {@code java.net} for
 * it. The JVM's own cache stays in front.
 */
public final class KnownAddresses implements InvocationHandler {
  private static final Logger LOG = LoggerFactory.getLogger(KnownAddresses.class);

  /** A later answer serves the next caller. */
  private static final long PATIENCE_MS = 100;

  private final Object resolver;
  private final Map<String, InetAddress[]> known = new ConcurrentHashMap<>();
  private final Set<String> refreshing = ConcurrentHashMap.newKeySet();
  private final Set<String> failing = ConcurrentHashMap.newKeySet();

  private KnownAddresses(Object resolver) {
    this.resolver = resolver;
  }

  /**
   * Has the JVM keep answers and failures for a second, since a node that is new or has moved is
   * out of reach for as long. Call before any lookup.
   */
  public static void shortenCache() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  /** Call once. It does nothing if {@code java.net} is not open. */
  public static void install() {
    try {
      boolean java17 = Runtime.version().feature() == 17;
      Field field = InetAddress.class.getDeclaredField(java17 ? "nameService" : "resolver");
      field.setAccessible(true);
      if (!java17) {
        // Later versions make their resolver when it is first needed.
        Method make = InetAddress.class.getDeclaredMethod("resolver");
        make.setAccessible(true);
        make.invoke(null);
      }
      Class<?>[] type = {field.getType()};
      field.set(null, Proxy.newProxyInstance(null, type, new KnownAddresses(field.get(null))));
    } catch (InaccessibleObjectException startedWithoutTheLauncher) {
      LOG.debug("Addresses are not remembered", startedWithoutTheLauncher);
    } catch (ReflectiveOperationException unknownJava) {
      LOG.warn("With this Java, failover needs a working name server", unknownJava);
    }
  }

  @Override
  public Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
    method.setAccessible(true);
    try {
      return switch (method.getName()) {
        case "lookupAllHostAddr" -> addressesOf(method, arguments).clone();
        case "lookupByName" -> Stream.of(addressesOf(method, arguments));
        default -> method.invoke(resolver, arguments);
      };
    } catch (InvocationTargetException failed) {
      throw Objects.requireNonNull(failed.getCause());
    }
  }

  private InetAddress[] addressesOf(Method method, Object[] arguments)
      throws ReflectiveOperationException {
    String name = (String) arguments[0];
    if (known.containsKey(name)) {
      if (refreshing.add(name)) {
        CountDownLatch done = new CountDownLatch(1);
        Threads.daemon("lookup", () -> refresh(name, method, arguments, done)).start();
        boolean unused = Uninterruptibles.awaitUninterruptibly(done, PATIENCE_MS, MILLISECONDS);
      }
    } else {
      lookUp(name, method, arguments);
    }
    return Objects.requireNonNull(known.get(name));
  }

  private void refresh(String name, Method method, Object[] arguments, CountDownLatch done) {
    try {
      lookUp(name, method, arguments);
      failing.remove(name);
    } catch (ReflectiveOperationException failed) {
      if (failing.add(name)) {
        LOG.warn("Cannot look up {}, so its last known address is used", name);
      }
    } finally {
      refreshing.remove(name);
      done.countDown();
    }
  }

  private void lookUp(String name, Method method, Object[] arguments)
      throws ReflectiveOperationException {
    Object found = method.invoke(resolver, arguments);
    known.put(
        name,
        found instanceof Stream<?> stream
            ? stream.map(InetAddress.class::cast).toArray(InetAddress[]::new)
            : (InetAddress[]) found);
  }
}
