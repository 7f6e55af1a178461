package org.nearwatch.raft;

import java.io.IOException;
import java.io.SyncFailedException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.nearwatch.core.io.Address;
import org.nearwatch.core.io.Disk;
import org.nearwatch.core.io.DiskFile;
import org.nearwatch.core.io.Env;
import org.nearwatch.core.io.Link;
import org.nearwatch.core.io.LinkHandler;
import org.nearwatch.core.io.Loop;
import org.nearwatch.core.io.Network;
import org.nearwatch.core.wire.Format;

/** Faults of a node's own files and links. Those of Ratis's are in {@link Innards}. */
final class Mishaps {
  private final Map<Link, LinkHandler> dialled = new HashMap<>();
  private final AtomicBoolean failsSync = new AtomicBoolean();
  private volatile Duration syncDelay = Duration.ZERO;
  private volatile List<Address> blockedSources = List.of();
  private volatile Loop loop;

  Env wrap(Env env) {
    loop = env.loop();
    Disk disk =
        (Disk)
            Proxy.newProxyInstance(
                Disk.class.getClassLoader(),
                new Class<?>[] {Disk.class},
                (_, method, arguments) -> {
                  Object result = call(env.disk(), method, arguments);
                  return result instanceof DiskFile file
                          && arguments[0].toString().startsWith("ticks-")
                      ? new Ticks(file).proxy()
                      : result;
                });
    return new Env(loop, new Links(env.network()), disk, env.level());
  }

  /** Makes each sync of the feed's ticks take this much longer. */
  void slowSyncs(Duration delay) {
    syncDelay = delay;
  }

  /** The next sync of the feed's ticks loses what it should have saved, and says so just once. */
  void failNextSync() {
    failsSync.set(true);
  }

  /** From now on the node cannot fetch the feed from these nodes, and can from any other. */
  void blockCopies(List<Address> sources) {
    blockedSources = sources;
  }

  /** Breaks every link that the node has dialled. */
  void resetLinks() {
    loop.execute(
        () -> {
          Map<Link, LinkHandler> all = Map.copyOf(dialled);
          dialled.clear();
          all.forEach(
              (link, handler) -> {
                if (link.isOpen()) {
                  link.close();
                  handler.onClosed(link);
                }
              });
        });
  }

  private static Object call(Object target, Method method, Object[] arguments) throws Throwable {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getCause();
    }
  }

  private final class Ticks {
    private final DiskFile file;
    private long syncedSize;

    Ticks(DiskFile file) {
      this.file = file;
      syncedSize = file.size();
    }

    Object proxy() {
      return Proxy.newProxyInstance(
          DiskFile.class.getClassLoader(),
          new Class<?>[] {DiskFile.class},
          (_, method, arguments) -> {
            if (method.getName().equals("sync")) {
              beforeSync();
            }
            return call(file, method, arguments);
          });
    }

    private void beforeSync() throws IOException {
      LockSupport.parkNanos(syncDelay.toNanos());
      if (failsSync.getAndSet(false)) {
        file.truncate(syncedSize);
        throw new SyncFailedException("Input/output error");
      }
      syncedSize = file.size();
    }
  }

  private final class Links implements Network {
    private final Network network;

    Links(Network network) {
      this.network = network;
    }

    @Override
    public Link connect(Address address, Format service, LinkHandler handler) {
      boolean blocked = blockedSources.contains(address) && service.name().equals("feed-copy");
      Link link = network.connect(address, blocked ? new Format("unserved", 1) : service, handler);
      dialled.put(link, handler);
      return link;
    }

    @Override
    public void serve(Format service, Function<Link, LinkHandler> acceptor) {
      network.serve(service, acceptor);
    }
  }
}
