package io.bordermine.runtime.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Bounds the connections of one port. A connection beyond the limit closes the one that has been
 * unused longest, because refusing it would let peers without credentials exclude all others.
 */
public final class ConnectionLimit<C> {
  /** A TLS connection holds a fraction of this on the heap. */
  private static final long HEAP_BYTES_PER_CONNECTION = 256 << 10;

  private static final int MIN_CAPACITY = 1024;
  private static final int MAX_CAPACITY = 16_384;

  /** The other descriptors are for the second port, established peers and files. */
  private static final int DESCRIPTORS_PER_CONNECTION = 4;

  private final int capacity;
  private final Consumer<C> closer;
  private final SequencedSet<C> unused = new LinkedHashSet<>();
  private final Set<C> inUse = new HashSet<>();

  public ConnectionLimit(int capacity, Consumer<C> closer) {
    this.capacity = capacity;
    this.closer = closer;
  }

  /** Returns the capacity that the heap and the file descriptors of this process permit. */
  public static int computeCapacity() {
    int capacity =
        Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CONNECTION,
            MIN_CAPACITY,
            MAX_CAPACITY);
    return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        ? Math.clamp(system.getMaxFileDescriptorCount() / DESCRIPTORS_PER_CONNECTION, 1, capacity)
        : capacity;
  }

  /** Closes {@code connection} itself if the limit is reached and all others are in use. */
  public void addConnection(C connection) {
    C evicted;
    synchronized (this) {
      unused.add(connection);
      if (unused.size() + inUse.size() <= capacity) {
        return;
      }
      evicted = unused.removeFirst();
    }
    closer.accept(evicted);
  }

  public synchronized void removeConnection(C connection) {
    unused.remove(connection);
    inUse.remove(connection);
  }

  /** Protects {@code connection} from eviction until {@link #endUse}. */
  public synchronized void beginUse(C connection) {
    if (unused.remove(connection)) {
      inUse.add(connection);
    }
  }

  public synchronized void endUse(C connection) {
    if (inUse.remove(connection)) {
      unused.add(connection);
    }
  }
}
