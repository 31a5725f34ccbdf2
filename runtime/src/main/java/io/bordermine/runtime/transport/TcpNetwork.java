package io.bordermine.runtime.transport;

import io.bordermine.runtime.Address;
import io.bordermine.runtime.Cancellable;
import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import io.bordermine.runtime.Network;
import io.bordermine.runtime.Release;
import io.bordermine.runtime.security.Credentials;
import io.bordermine.runtime.security.Loopback;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The network of one process: its node port and its outgoing connections. */
public final class TcpNetwork implements Network, AutoCloseable {
  public static final int MAX_MESSAGE_BYTES = 256 << 20;

  /**
   * Marks the services among coordinators, whose TLS handshakes do not wait for those of others.
   */
  public static final String PRIORITY_PREFIX = "coordinator-";

  private static final int CONNECT_TIMEOUT_MILLIS = 4000;

  private final String clusterId;
  private final @Nullable Credentials credentials;
  private final Duration tickInterval;
  private final EventLoopGroup threads;
  private final HandshakeThreads handshakeThreads;
  private final ConnectionLimit<Channel> unidentifiedPeers;
  private final ProtocolMismatches mismatches = new ProtocolMismatches();
  private final ClockHints clockHints = new ClockHints();
  private final Map<String, Listener> listeners = new ConcurrentHashMap<>();
  private final Map<TcpConnection, Hello> namedPeers = new ConcurrentHashMap<>();
  private volatile int clusterVersion = Release.MIN_VERSION;
  private volatile String processId = "";

  record Listener(EventLoop loop, Function<Connection, Connection.Handler> acceptor) {}

  /** Without {@code credentials}, connections are plaintext and the port is loopback only. */
  public TcpNetwork(String clusterId, @Nullable Credentials credentials, int threadCount) {
    this(clusterId, credentials, threadCount, Duration.ofSeconds(2));
  }

  TcpNetwork(
      String clusterId, @Nullable Credentials credentials, int threadCount, Duration tickInterval) {
    this(clusterId, credentials, threadCount, tickInterval, ConnectionLimit.computeCapacity());
  }

  /** {@code maxHandshakeCount} limits the accepted connections whose {@link Hello} is pending. */
  @SuppressWarnings("FutureReturnValueIgnored") // The channel's handler reports the close.
  TcpNetwork(
      String clusterId,
      @Nullable Credentials credentials,
      int threadCount,
      Duration tickInterval,
      int maxHandshakeCount) {
    this.clusterId = clusterId;
    this.credentials = credentials;
    this.tickInterval = tickInterval;
    unidentifiedPeers = new ConnectionLimit<>(maxHandshakeCount, channel -> channel.close());
    // The other half is for handshakes that wait for their peer, so that a burst evicts none.
    handshakeThreads = new HandshakeThreads(threadCount, maxHandshakeCount / 2);
    threads =
        new MultiThreadIoEventLoopGroup(
            threadCount, createThreadFactory(), NioIoHandler.newFactory());
  }

  /** Netty records a stack trace for one buffer in 128, which only tests need. */
  public static void disableLeakDetection() {
    ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
  }

  /** Netty caches buffers and objects only for threads of its own class. */
  private static ThreadFactory createThreadFactory() {
    AtomicInteger nextNumber = new AtomicInteger();
    return task -> {
      Thread thread = new FastThreadLocalThread(task, "network-" + nextNumber.getAndIncrement());
      thread.setDaemon(true);
      return thread;
    };
  }

  /** Opens the node port and returns its number. Port 0 selects a free one. */
  public int bind(String host, int port) throws IOException {
    if (credentials == null) {
      Loopback.requireLoopback(host);
    }
    ChannelFuture binding =
        new ServerBootstrap()
            .group(threads)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    createConnection(channel, null).installHandlers();
                    unidentifiedPeers.addConnection(channel);
                    var _ = channel.closeFuture().addListener(_ -> endHandshake(channel));
                  }
                })
            .bind(host, port)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d: %s".formatted(host, port, binding.cause()), binding.cause());
    }
    return ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  @Override
  public Cancellable listen(
      String service, EventLoop loop, Function<Connection, Connection.Handler> acceptor) {
    var listener = new Listener(loop, acceptor);
    if (listeners.putIfAbsent(service, listener) != null) {
      throw new IllegalStateException("service " + service + " already has a listener");
    }
    return () -> listeners.remove(service, listener);
  }

  @Override
  public Connection connect(Address address, EventLoop loop, Connection.Handler handler) {
    return connectOverLink(address, loop, handler, null, NioSocketChannel::new);
  }

  /** Returns a view whose connections to {@code addresses} share one emulated link. */
  public Network withLinkLimit(LinkLimit limit, Predicate<Address> addresses) {
    var link = new EmulatedLink(limit);
    return new Network() {
      @Override
      public Cancellable listen(
          String service, EventLoop loop, Function<Connection, Connection.Handler> acceptor) {
        return TcpNetwork.this.listen(service, loop, acceptor);
      }

      @Override
      public Connection connect(Address address, EventLoop loop, Connection.Handler handler) {
        return connectOverLink(
            address, loop, handler, addresses.test(address) ? link : null, NioSocketChannel::new);
      }

      @Override
      public int getClusterVersion() {
        return clusterVersion;
      }
    };
  }

  @Override
  public void close() {
    threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(5000);
    handshakeThreads.close();
  }

  @Override
  public int getClusterVersion() {
    return clusterVersion;
  }

  /** From now on, no message is exchanged with a peer of an earlier version. */
  public void setClusterVersion(int version) {
    clusterVersion = version;
  }

  /** Names this coordinator or aggregator to its peers; see {@link #findRelease}. */
  public void setProcessId(String id) {
    processId = id;
  }

  /** Returns the release of the coordinator or aggregator {@code id}, if it is connected. */
  public Optional<Release> findRelease(String id) {
    return id.equals(processId)
        ? Optional.of(Release.CURRENT)
        : namedPeers.values().stream()
            .filter(hello -> hello.processId().equals(id))
            .map(Hello::release)
            .min(Comparator.comparingInt(Release::version));
  }

  Hello createHello(String service, int revocationHash) {
    return new Hello(
        clusterId, service, revocationHash, clusterVersion, Release.CURRENT, processId);
  }

  void addNamedPeer(TcpConnection connection, Hello hello) {
    namedPeers.put(connection, hello);
  }

  void removeNamedPeer(TcpConnection connection) {
    namedPeers.remove(connection);
  }

  public ProtocolMismatches getProtocolMismatches() {
    return mismatches;
  }

  public ClockHints getClockHints() {
    return clockHints;
  }

  HandshakeThreads getHandshakeThreads() {
    return handshakeThreads;
  }

  void endHandshake(Channel channel) {
    unidentifiedPeers.removeConnection(channel);
  }

  String getClusterId() {
    return clusterId;
  }

  Duration getTickInterval() {
    return tickInterval;
  }

  Optional<Listener> findListener(String service) {
    return Optional.ofNullable(listeners.get(service));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The listener handles the result.
  Connection connectOverLink(
      Address address,
      EventLoop loop,
      Connection.Handler handler,
      @Nullable EmulatedLink link,
      Supplier<Channel> channelFactory) {
    Channel channel;
    try {
      channel = channelFactory.get();
    } catch (ChannelException e) {
      // No file descriptor is free. The caller retries as after any other failed connection.
      String reason =
          "cannot connect to %s:%d: %s"
              .formatted(address.host(), address.port(), TcpConnection.describeFailure(e));
      loop.execute(() -> handler.onClose(reason));
      return new FailedConnection();
    }
    channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
    // The ephemeral port of this socket must not block a node that later listens on it.
    channel.config().setOption(ChannelOption.SO_REUSEADDR, true);
    if (link != null) {
      channel.pipeline().addLast(link.createHandler());
    }
    TcpConnection connection = createConnection(channel, address);
    connection.requestService(address.service(), loop, handler);
    connection.installHandlers();
    threads.register(channel);
    // Name resolution blocks, so it runs neither on the caller's loop nor on a network thread.
    Thread.startVirtualThread(() ->
        channel
            .connect(new InetSocketAddress(address.host(), address.port()))
            .addListener(result -> {
              if (!result.isSuccess()) {
                connection.closeWithReason(
                    "cannot connect to %s:%d: %s"
                        .formatted(address.host(), address.port(), result.cause()));
              }
            }));
    return connection;
  }

  private TcpConnection createConnection(Channel channel, @Nullable Address remote) {
    return new TcpConnection(
        this,
        channel,
        credentials == null
            ? PeerSecurity.PLAINTEXT
            : new MutualTls(credentials, handshakeThreads, clockHints, remote));
  }
}
