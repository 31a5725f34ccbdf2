package io.bordermine.benchmarks.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.bordermine.runtime.Address;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.Network;
import io.bordermine.runtime.system.ThreadEventLoop;
import io.bordermine.runtime.transport.LinkLimit;
import io.bordermine.runtime.transport.TcpNetwork;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Times a slow site's messages under {@code benchmarks/hosts/run-on-lossy-link}. The arguments are
 * an empty directory for credentials, and optionally the Mbit/s of a limit inside each site.
 */
public final class LossyLinkBenchmark {
  private static final String LOCAL_HOST = "127.1.0.1";
  private static final String REMOTE_HOST = "127.1.0.2";
  private static final int SITE_COUNT = 8;
  private static final int COMMIT_COUNT = 24;
  private static final int COMMIT_INTERVAL_MILLIS = 2000;
  private static final int PROBE_INTERVAL_MILLIS = 200;
  private static final List<Kind> KINDS = List.of(Kind.values());

  private final ThreadEventLoop loop = new ThreadEventLoop("benchmark");
  private final List<Connection> uplinks = new ArrayList<>();
  private final List<Connection> downlinks = new CopyOnWriteArrayList<>();
  private final Map<Kind, List<Long>> millisByKind = new EnumMap<>(Kind.class);
  private final Semaphore arrivals = new Semaphore(0);

  /** The sizes are those of the real day; the refreshes' are means. */
  private enum Kind {
    PROBE(50),
    PROBE_REPLY(50),
    FIRST_REPLY(200),
    PLAN(500_000),
    STEP(1_800_000),
    SMALL_REFRESH(5_000),
    MIDDLE_REFRESH(30_000),
    DEEP_REFRESH(60_000);

    final int byteCount;

    Kind(int byteCount) {
      this.byteCount = byteCount;
    }

    byte[] createMessage(double scale, long startNanos) {
      return ByteBuffer.allocate((int) (scale * byteCount))
          .putInt(KINDS.indexOf(this))
          .putLong(startNanos)
          .array();
    }

    byte[] createMessage(double scale) {
      return createMessage(scale, System.nanoTime());
    }
  }

  private final class Receiver implements Connection.Handler {
    private final int siteIndex;

    Receiver(int siteIndex) {
      this.siteIndex = siteIndex;
    }

    @Override
    public void onMessage(byte[] message) {
      ByteBuffer fields = ByteBuffer.wrap(message);
      Kind kind = KINDS.get(fields.getInt());
      long startNanos = fields.getLong();
      if (kind == Kind.PROBE) {
        uplinks.get(siteIndex).send(Kind.PROBE_REPLY.createMessage(1, startNanos));
        return;
      }
      millisByKind
          .computeIfAbsent(kind, _ -> new ArrayList<>())
          .add(Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
      arrivals.release(kind == Kind.PROBE_REPLY ? 0 : 1);
    }

    @Override
    public void onClose(String reason) {}
  }

  private LossyLinkBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    var credentials = TransportBenchmark.createCredentials(Path.of(arguments[0]), REMOTE_HOST);
    try (var leader = new TcpNetwork("benchmark", credentials, 1);
        var sites = new TcpNetwork("benchmark", credentials, 1)) {
      var benchmark = new LossyLinkBenchmark();
      var address = new Address(REMOTE_HOST, leader.bind(LOCAL_HOST, 0), "benchmark");
      leader.listen(
          address.service(),
          benchmark.loop,
          connection -> {
            benchmark.downlinks.add(connection);
            return benchmark.new Receiver(-1);
          });
      for (int index = 0; index < SITE_COUNT; index++) {
        Network network =
            arguments.length > 1
                ? sites.withLinkLimit(new LinkLimit(0, Double.parseDouble(arguments[1])), _ -> true)
                : sites;
        benchmark.uplinks.add(
            network.connect(address, benchmark.loop, benchmark.new Receiver(index)));
      }
      benchmark.measureAll();
    }
  }

  private void measureAll() throws InterruptedException {
    // A short bulk message gives the window its least round trip, as in a cluster.
    for (int round = 0; round < 20; round++) {
      List<Connection> links = round % 2 == 0 ? uplinks : downlinks;
      links.forEach(link -> link.sendBulk(Kind.FIRST_REPLY.createMessage(1)));
      awaitArrivals(SITE_COUNT);
    }
    downlinks.forEach(link -> scheduleProbe(link, drawMillis(PROBE_INTERVAL_MILLIS)));
    loop.execute(millisByKind::clear);
    downlinks.forEach(link -> link.sendBulk(Kind.PLAN.createMessage(1)));
    printTimes("download", SITE_COUNT);
    uplinks.forEach(link -> link.sendBulk(Kind.STEP.createMessage(1)));
    printTimes("upload", SITE_COUNT);
    loop.execute(() -> uplinks.forEach(this::scheduleCommits));
    printTimes("commits", 3 * COMMIT_COUNT * SITE_COUNT);
  }

  private static long drawMillis(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  private void scheduleProbe(Connection link, long delayMillis) {
    loop.schedule(
        Duration.ofMillis(delayMillis),
        () -> {
          link.send(Kind.PROBE.createMessage(1));
          scheduleProbe(link, drawMillis(2 * PROBE_INTERVAL_MILLIS));
        });
  }

  /** A site counts its tiers one after the other. */
  private void scheduleCommits(Connection link) {
    Duration offset = Duration.ofMillis(drawMillis(COMMIT_INTERVAL_MILLIS));
    for (int index = 0; index < COMMIT_COUNT; index++) {
      double scale = 0.5 + (double) index / COMMIT_COUNT;
      Duration delay = offset.plusMillis((long) index * COMMIT_INTERVAL_MILLIS);
      loop.schedule(delay, () -> link.send(Kind.SMALL_REFRESH.createMessage(scale)));
      loop.schedule(
          delay.plusMillis(30), () -> link.sendBulk(Kind.MIDDLE_REFRESH.createMessage(scale), 0));
      loop.schedule(
          delay.plusMillis(80), () -> link.sendBulk(Kind.DEEP_REFRESH.createMessage(scale), 1));
    }
  }

  private void awaitArrivals(int messageCount) throws InterruptedException {
    if (!arrivals.tryAcquire(messageCount, 120, SECONDS)) {
      throw new IllegalStateException("expected " + messageCount + " messages within 120 s");
    }
  }

  private void printTimes(String phase, int messageCount) throws InterruptedException {
    awaitArrivals(messageCount);
    loop.execute(() -> {
      millisByKind.forEach((kind, millis) -> {
        Collections.sort(millis);
        System.out.printf(
            "%s, %s: mean %.0f ms; median, p90, p99 and maximum %s%n",
            phase,
            kind,
            millis.stream().mapToLong(Long::longValue).average().orElseThrow(),
            Arrays.stream(new int[] {50, 90, 99, 100})
                .mapToObj(percent -> millis.get((millis.size() - 1) * percent / 100))
                .toList());
      });
      millisByKind.clear();
      arrivals.release();
    });
    awaitArrivals(1);
  }
}
