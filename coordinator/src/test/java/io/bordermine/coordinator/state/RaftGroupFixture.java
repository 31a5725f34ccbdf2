package io.bordermine.coordinator.state;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.coordinator.ClusterStateStore.LeaderState;
import io.bordermine.coordinator.state.raft.RaftSettings;
import io.bordermine.core.Cut;
import io.bordermine.protocol.wire.NodeEndpoint;
import io.bordermine.runtime.Address;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.Network;
import io.bordermine.runtime.system.FileDisk;
import io.bordermine.runtime.system.ProcessExecutors;
import io.bordermine.runtime.transport.LinkLimit;
import io.bordermine.runtime.transport.TcpNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** Three replicated stores in this process, on real sockets and files, with link cuts. */
final class RaftGroupFixture implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  final List<Member> members;
  private final int siteCount;
  private final Path directory;
  private final @Nullable LinkLimit linkLimit;
  private long sequence;

  RaftGroupFixture(Path directory, int siteCount) throws IOException {
    this(directory, siteCount, null);
  }

  /** All connections that one member opens share a link with {@code linkLimit}. */
  RaftGroupFixture(Path directory, int siteCount, @Nullable LinkLimit linkLimit)
      throws IOException {
    this.linkLimit = linkLimit;
    this.directory = directory;
    this.siteCount = siteCount;
    members = List.of(new Member("a"), new Member("b"), new Member("c"));
    for (Member member : members) {
      member.start();
    }
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    long deadline = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertTrue(System.nanoTime() < deadline, "condition is false after timeout " + TIMEOUT);
      Thread.sleep(5);
    }
  }

  static <T> T waitForValue(Supplier<Optional<T>> findValue) throws InterruptedException {
    List<T> found = new ArrayList<>();
    waitUntil(() -> findValue.get().map(found::add).isPresent());
    return found.getFirst();
  }

  Optional<Member> findLeader() {
    return members.stream()
        .filter(member -> !member.isolated && member.findState().isPresent())
        .findAny();
  }

  Member waitForLeader() throws InterruptedException {
    return waitForValue(this::findLeader);
  }

  void waitUntilReady() throws InterruptedException {
    waitUntil(() -> members.stream().allMatch(Member::isReady));
  }

  List<Member> getOthers(Member excluded) {
    return members.stream().filter(member -> !member.equals(excluded)).toList();
  }

  /** Publishes a higher cut on whichever member leads, and returns it. */
  Cut publishNextCut() throws InterruptedException {
    Cut cut = StoreFixtures.createCut(siteCount, ++sequence);
    waitUntil(() -> findLeader().filter(leader -> leader.tryPublish(cut)).isPresent());
    return cut;
  }

  @Override
  public void close() {
    for (Member member : members) {
      member.stop();
      member.tcp.close();
    }
  }

  /** One coordinator. Its port stays bound across restarts, so that no other test can take it. */
  final class Member implements Network {
    final String id;
    final Path dataDirectory;
    final Path memoryDirectory;
    final FailingDisk.Faults faults = new FailingDisk.Faults();
    volatile boolean isolated;
    private final TcpNetwork tcp = new TcpNetwork("test", null, 1);
    private final Network outbound =
        linkLimit == null ? tcp : tcp.withLinkLimit(linkLimit, _ -> true);
    private final NodeEndpoint endpoint;
    private final Queue<Connection> acceptedConnections = new ConcurrentLinkedQueue<>();
    private volatile Optional<Run> run = Optional.empty();

    private record Run(
        ProcessExecutors executors, CoordinatorStore store, StoreFixtures.RoleRecorder recorder) {}

    Member(String id) throws IOException {
      this.id = id;
      dataDirectory = directory.resolve(id);
      memoryDirectory = directory.resolve(id + "-memory");
      endpoint =
          NodeEndpoint.newBuilder()
              .setId(id)
              .setHost("127.0.0.1")
              .setNodePort(tcp.bind("127.0.0.1", 0))
              .build();
    }

    RaftSettings createSettings() {
      List<NodeEndpoint> peers = getOthers(this).stream().map(peer -> peer.endpoint).toList();
      return new RaftSettings(id, peers, dataDirectory.resolve("raft"));
    }

    void start() throws IOException {
      ProcessExecutors executors = new ProcessExecutors(1, 1);
      CoordinatorStore store =
          CoordinatorStore.openReplicated(
              executors.createRuntime(this, new FailingDisk(new FileDisk(dataDirectory), faults)),
              createSettings(),
              StoreFixtures.createSites(siteCount),
              new FileDisk(memoryDirectory));
      StoreFixtures.attachSites(store);
      run = Optional.of(new Run(executors, store, new StoreFixtures.RoleRecorder(store)));
    }

    void stop() {
      run.ifPresent(stopped -> {
        stopped.store.close();
        acceptedConnections.forEach(Connection::close);
        acceptedConnections.clear();
        stopped.executors.close();
      });
      run = Optional.empty();
    }

    CoordinatorStore getStore() {
      return run.orElseThrow().store;
    }

    boolean isReady() {
      return getStore().findProblem().isEmpty();
    }

    Optional<LeaderState> findState() {
      return run.flatMap(current -> current.recorder.findState());
    }

    boolean tryPublish(Cut cut) {
      return findState()
          .map(state ->
              getStore()
                  .publish(state.term(), state.membership().version(), cut)
                  .handle((_, error) -> error == null)
                  .join())
          .orElse(false);
    }

    /** Copies the files of this member, which must be stopped or idle. */
    Path backUpDisk() throws IOException {
      Path backup = Files.createTempDirectory(directory, "backup").resolve(id);
      copyTree(dataDirectory, backup);
      return backup;
    }

    void restoreDisk(Path backup) throws IOException {
      wipeDisk();
      copyTree(backup, dataDirectory);
    }

    void wipeDisk() throws IOException {
      FileUtils.deleteFully(dataDirectory);
    }

    long countFiles(String prefix) {
      return Stream.of(requireNonNull(dataDirectory.toFile().list()))
          .filter(name -> name.startsWith(prefix) && !name.endsWith(".tmp"))
          .count();
    }

    List<Path> listFiles() throws IOException {
      try (Stream<Path> paths = Files.walk(dataDirectory.resolve("raft"))) {
        return paths.filter(Files::isRegularFile).sorted().toList();
      }
    }

    @Override
    public Cancellable listen(
        String service, EventLoop loop, Function<Connection, Connection.Handler> acceptor) {
      return tcp.listen(
          service,
          loop,
          connection -> {
            acceptedConnections.add(connection);
            return acceptor.apply(connection);
          });
    }

    @Override
    public Connection connect(Address address, EventLoop loop, Connection.Handler handler) {
      Member target =
          members.stream()
              .filter(member -> member.endpoint.getNodePort() == address.port())
              .findAny()
              .orElseThrow();
      return new LossyConnection(
          outbound.connect(address, loop, handler), () -> isolated || target.isolated);
    }
  }

  private static void copyTree(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        try {
          Files.copy(path, target.resolve(source.relativize(path)));
        } catch (NoSuchFileException e) {
          // A running member deletes `empty-start` shortly after it is ready.
          if (!path.endsWith("empty-start")) {
            throw e;
          }
        }
      }
    }
  }

  private record LossyConnection(Connection delegate, BooleanSupplier isCut) implements Connection {
    @Override
    public void send(byte[] message) {
      if (!isCut.getAsBoolean()) {
        delegate.send(message);
      }
    }

    @Override
    public void sendBulk(byte[] message) {
      if (!isCut.getAsBoolean()) {
        delegate.sendBulk(message);
      }
    }

    @Override
    public Peer getPeer() {
      return delegate.getPeer();
    }

    @Override
    public long getSentBytes() {
      return delegate.getSentBytes();
    }

    @Override
    public void close() {
      delegate.close();
    }
  }
}
