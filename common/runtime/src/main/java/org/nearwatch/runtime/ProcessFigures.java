package org.nearwatch.runtime;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.nio.file.Path;
import org.nearwatch.core.cluster.Node;
import org.nearwatch.core.cluster.NodeStatus;
import org.nearwatch.core.cluster.Signal;
import org.nearwatch.core.io.Loop;

/** Adds the figures that every process has to a role's own. */
public final class ProcessFigures implements Node {
  /** The system property with the machine's cores, for a JVM that is told to count fewer. */
  public static final String MACHINE_CORES = "nearwatch.machineCores";

  /** It shares the wakeups of the roles' own timers, and misses no stall of over 100 ms. */
  private static final long PROBE_MILLIS = 50;

  /** Well over the 20 ms at which the collector aims, so that its usual pauses do not count. */
  private static final long STALL_MILLIS = 50;

  private final CompilerWatch warmUp;
  private final OperatingSystemMXBean system =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private final long machineCores =
      Integer.getInteger(MACHINE_CORES, Runtime.getRuntime().availableProcessors());
  private final Node role;
  private final Loop loop;
  private final Path folder;
  private final boolean speaksForProcess;
  private long probedAtMillis;
  private long stalls;
  private long stalledMillis;

  /** Of several nodes in one process, just one speaks for it, so that sums are right. */
  public ProcessFigures(Node role, Loop loop, Path folder, boolean speaksForProcess) {
    this.speaksForProcess = speaksForProcess;
    this.role = role;
    this.loop = loop;
    this.folder = folder;
    warmUp =
        new CompilerWatch(
            ManagementFactory.getCompilationMXBean()::getTotalCompilationTime, loop.nowMillis());
    probedAtMillis = loop.nowMillis();
    loop.every(PROBE_MILLIS, this::probe);
  }

  private void probe() {
    long lateMillis = loop.nowMillis() - probedAtMillis - PROBE_MILLIS;
    probedAtMillis = loop.nowMillis();
    if (lateMillis > STALL_MILLIS) {
      stalls++;
      stalledMillis += lateMillis;
    }
  }

  @Override
  public void report(NodeStatus.Builder status) {
    role.report(status);
    status
        .figure(Signal.UPTIME_SECONDS, ManagementFactory.getRuntimeMXBean().getUptime() / 1e3)
        .figure(Signal.WARMING_UP, warmUp.isUnderWay(loop.nowMillis()) ? 1 : 0)
        .figure(Signal.MACHINE_CORES, machineCores)
        .figure(Signal.LOOP_CPU_SECONDS_TOTAL, loop.cpuNanos() / 1e9)
        .figure("loop_stalls_total", stalls)
        .figure("loop_stalled_seconds_total", stalledMillis / 1e3)
        .figure("disk_free_bytes", folder.toFile().getUsableSpace());
    if (speaksForProcess) {
      reportProcess(status);
    }
  }

  private void reportProcess(NodeStatus.Builder status) {
    long pausedMillis =
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .filter(collector -> !collector.getName().contains("Cycles"))
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum();
    long heapBytes =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && !pool.getName().contains("Eden"))
            .map(MemoryPoolMXBean::getUsage)
            .mapToLong(usage -> usage.getUsed())
            .sum();
    status
        .figure(Signal.CPU_SECONDS_TOTAL, system.getProcessCpuTime() / 1e9)
        .figure("gc_pause_seconds_total", pausedMillis / 1e3)
        .figure("heap_bytes", heapBytes)
        .figure("heap_limit_bytes", Runtime.getRuntime().maxMemory());
  }
}
