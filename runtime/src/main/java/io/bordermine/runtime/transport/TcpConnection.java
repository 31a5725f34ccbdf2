package io.bordermine.runtime.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.bordermine.runtime.Connection;
import io.bordermine.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.SocketException;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One end of a connection: handshake, lanes, keepalive and close. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class TcpConnection extends SimpleChannelInboundHandler<ByteBuf> implements Connection {
  private static final Logger LOGGER = LoggerFactory.getLogger(TcpConnection.class);
  private static final long MAX_QUEUED_BYTES = 2L * TcpNetwork.MAX_MESSAGE_BYTES;
  private static final int QUEUE_ENTRY_BYTES = 64;
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  // An acknowledgement costs both sides as much as a full chunk, so it waits for further chunks or
  // for a message to travel with. The delay is a tenth of the window's least queueing target.
  private static final int ACKNOWLEDGEMENT_DELAY_MILLIS = 5;
  private static final int MAX_UNACKNOWLEDGED_CHUNK_COUNT = 4;

  // Silence is counted in ticks, so that a pause of this process does not time out its peers.
  private static final int KEEPALIVE_TICKS = 2;
  private static final int SILENCE_TIMEOUT_TICKS = 8;

  private final TcpNetwork network;
  private final Channel channel;
  private final PeerSecurity security;
  private final SentByteCounter sentBytes = new SentByteCounter();
  private final Lane messageLane = new Lane(FrameType.MESSAGE);
  private final List<Lane> bulkLanes =
      IntStream.range(0, FrameType.BULK_LANE_COUNT)
          .mapToObj(index -> new Lane(FrameType.BULK + index))
          .toList();
  private final Lane revocationLane = new Lane(FrameType.REVOCATIONS);
  private final List<Lane> urgentLanes = List.of(revocationLane, messageLane);
  private final BulkQueue bulkQueue = new BulkQueue();
  private final BulkWindow window = new BulkWindow();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean flushScheduled = new AtomicBoolean();
  private volatile @Nullable Inbox inbox;
  private volatile boolean closed;

  /** Until the peer's {@link Hello}, the lowest version that it may accept. */
  private volatile int version;

  /** The service to request; empty on the accepting side. */
  private String requestedService = "";

  private boolean helloSent;
  private boolean helloReceived;
  private boolean hasUnflushedFrames;
  private int unacknowledgedChunkCount;
  private boolean acknowledgementScheduled;
  private long nextProgressNanos = System.nanoTime();
  private int ticksSinceRead;
  private int ticksSinceWrite;

  TcpConnection(TcpNetwork network, Channel channel, PeerSecurity security) {
    this.network = network;
    this.channel = channel;
    this.security = security;
    version = network.getClusterVersion();
  }

  /** Makes this the connecting side. */
  void requestService(String service, EventLoop loop, Handler handler) {
    requestedService = service;
    attachHandler(loop, connection -> handler);
  }

  void installHandlers() {
    int maxFrameBytes = FrameType.HEADER_BYTES + FrameType.MAX_PAYLOAD_BYTES;
    channel.pipeline().addLast(sentBytes);
    security.installHandler(channel.pipeline());
    channel.pipeline().addLast(new LengthFieldBasedFrameDecoder(maxFrameBytes, 1, 2), this);
  }

  /** Returns the memory that {@code message} holds in a queue. */
  static long getQueuedSize(byte[] message) {
    return (long) message.length + QUEUE_ENTRY_BYTES;
  }

  @Override
  public void send(byte[] message) {
    enqueueMessage(message, messageLane::addMessage);
  }

  @Override
  public void sendBulk(byte[] message) {
    sendBulk(message, DEFAULT_PRIORITY);
  }

  @Override
  public void sendBulk(byte[] message, int priority) {
    enqueueMessage(message, bytes -> bulkQueue.addMessage(bytes, priority, null));
  }

  @Override
  public void sendBulk(byte[] message, int priority, long tag) {
    enqueueMessage(message, bytes -> bulkQueue.addMessage(bytes, priority, tag));
  }

  @Override
  public boolean promoteBulk(long tag, int priority) {
    return bulkQueue.promoteMessages(tag, priority);
  }

  @Override
  public void cancelBulk(long tag) {
    runOnChannelThread(() -> {
      BulkQueue.Removal removal = bulkQueue.removeMessages(tag);
      queuedBytes.addAndGet(-removal.byteCount());
      removal
          .frameTypes()
          .forEach(type -> writeFrame(FrameType.CANCELLATION, Unpooled.copyInt(type)));
      flushLanes();
    });
  }

  @Override
  public Peer getPeer() {
    return security;
  }

  @Override
  public boolean isSlow() {
    return window.isSlow();
  }

  @Override
  public boolean hasRateEstimate() {
    return window.hasRateEstimate();
  }

  @Override
  public int getVersion() {
    return version;
  }

  @Override
  public long getSentBytes() {
    return sentBytes.getCount();
  }

  @Override
  public void close() {
    Objects.requireNonNull(inbox).discardMessages();
    runOnChannelThread(() -> {
      flushLanes();
      closeWithReason("closed");
    });
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    long tickMillis = network.getTickInterval().toMillis();
    var timer =
        context
            .executor()
            .scheduleWithFixedDelay(this::runTick, tickMillis, tickMillis, TimeUnit.MILLISECONDS);
    channel.closeFuture().addListener(future -> timer.cancel(false));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) throws IOException {
    Hello hello = network.createHello(requestedService, security.getRevocationHash());
    writeFrame(FrameType.HELLO, hello.encode());
    helloSent = true;
    flushLanes();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame)
      throws IOException, GeneralSecurityException {
    closeIfOutdated();
    if (closed) {
      return;
    }
    ticksSinceRead = 0;
    int header = frame.getUnsignedByte(frame.readerIndex());
    int type = header & ~FrameType.CONTINUED_FLAG;
    boolean continued = type != header;
    ByteBuf payload = frame.skipBytes(FrameType.HEADER_BYTES);
    if (helloReceived == (type == FrameType.HELLO)) {
      throw new ProtocolException("frame type " + type + " violates the handshake");
    }
    switch (type) {
      case FrameType.HELLO -> receiveHello(Hello.decode(payload, network.getClusterId()));
      case FrameType.MESSAGE -> deliverMessage(messageLane.receiveChunk(payload, continued));
      case FrameType.REVOCATIONS -> {
        byte[] list = revocationLane.receiveChunk(payload, continued);
        if (list != null) {
          security.receiveRevocations(list);
        }
      }
      case FrameType.ACKNOWLEDGEMENT -> {
        for (int count = payload.readInt(); count > 0; count--) {
          window.recordAcknowledgement(System.nanoTime());
        }
        reportProgress();
      }
      case FrameType.KEEPALIVE -> {}
      case FrameType.CLOSE -> closeWithReason("peer: " + payload.toString(UTF_8));
      case FrameType.CANCELLATION -> getBulkLane(payload.readInt()).discardReceivedChunks();
      default -> {
        Lane lane = getBulkLane(type);
        unacknowledgedChunkCount++;
        reportProgress();
        deliverMessage(lane.receiveChunk(payload, continued));
      }
    }
  }

  private Lane getBulkLane(int frameType) throws ProtocolException {
    if (frameType < FrameType.BULK || frameType >= FrameType.BULK + FrameType.BULK_LANE_COUNT) {
      throw new ProtocolException("unknown frame type " + frameType);
    }
    return bulkLanes.get(frameType - FrameType.BULK);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (unacknowledgedChunkCount >= MAX_UNACKNOWLEDGED_CHUNK_COUNT) {
      writeAcknowledgement();
    } else if (unacknowledgedChunkCount > 0 && !acknowledgementScheduled) {
      acknowledgementScheduled = true;
      context
          .executor()
          .schedule(
              () -> {
                acknowledgementScheduled = false;
                writeAcknowledgement();
                flushLanes();
              },
              ACKNOWLEDGEMENT_DELAY_MILLIS,
              TimeUnit.MILLISECONDS);
    }
    flushLanes();
  }

  private void writeAcknowledgement() {
    if (!closed && unacknowledgedChunkCount > 0) {
      writeFrame(FrameType.ACKNOWLEDGEMENT, Unpooled.copyInt(unacknowledgedChunkCount));
      unacknowledgedChunkCount = 0;
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      scheduleFlush();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    closeWithReason("connection closed by the peer");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    String reason = describeFailure(failure);
    boolean repeated =
        failure instanceof Hello.VersionException
            && channel.remoteAddress() instanceof InetSocketAddress remote
            && !network
                .getProtocolMismatches()
                .recordRefusal(remote.getHostString(), String.valueOf(failure.getMessage()));
    if (!closed && !repeated && !(failure instanceof SocketException)) {
      LOGGER.warn("closing the connection with {}: {}", channel.remoteAddress(), reason);
    }
    closeWithReason(reason);
  }

  /** The JDK's TLS errors often have their reason only in a cause. */
  static String describeFailure(Throwable failure) {
    StringBuilder description = new StringBuilder(failure.toString());
    for (Throwable cause = failure.getCause(); cause != null; cause = cause.getCause()) {
      if (description.indexOf(String.valueOf(cause.getMessage())) < 0) {
        description.append(", caused by ").append(cause);
      }
    }
    return description.toString();
  }

  /** Notifies the handler and, with best effort, the peer. Runs on the channel's thread. */
  void closeWithReason(String reason) {
    if (closed) {
      return;
    }
    closed = true;
    network.removeNamedPeer(this);
    urgentLanes.forEach(Lane::clear);
    bulkLanes.forEach(Lane::clear);
    bulkQueue.clear();
    if (channel.isActive()) {
      writeFrame(FrameType.CLOSE, Unpooled.copiedBuffer("%.1000s".formatted(reason), UTF_8));
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      long lingerMillis = network.getTickInterval().toMillis();
      channel.eventLoop().schedule(() -> channel.close(), lingerMillis, TimeUnit.MILLISECONDS);
    } else {
      channel.close();
    }
    // Last, so that getSentBytes() includes the close frame when the handler reads it.
    if (inbox != null) {
      inbox.deliverClose(reason);
    }
  }

  private void attachHandler(EventLoop loop, Function<Connection, Handler> acceptor) {
    Inbox created = new Inbox(channel, loop);
    inbox = created;
    created.attachHandler(() -> acceptor.apply(this));
  }

  private void receiveHello(Hello hello) throws IOException, GeneralSecurityException {
    if (hello.service().isEmpty() == requestedService.isEmpty()) {
      // TCP can connect a socket to itself when nothing listens on a local ephemeral port.
      throw new ProtocolException("expected exactly one side to request a service");
    }
    version = hello.selectVersion(network.getClusterVersion());
    LOGGER.debug("using protocol version {} with {}", version, channel.remoteAddress());
    helloReceived = true;
    network.endHandshake(channel);
    security.identifyPeer(hello.revocationHash());
    if (!hello.processId().isEmpty()
        && (security.hasRole("coordinator") || security.hasRole("aggregator"))) {
      network.addNamedPeer(this, hello);
    }
    if (security.isPeerRevoked()) {
      closeRevokedPeer();
    } else if (security.isPeerExpired()) {
      // A resumed TLS session does not check the certificate again.
      closeWithReason("certificate has expired");
    } else if (inbox == null) {
      network
          .findListener(hello.service())
          .ifPresentOrElse(
              listener -> attachHandler(listener.loop(), listener.acceptor()),
              () -> closeWithReason("no listener for service " + hello.service()));
    }
  }

  private void closeIfOutdated() {
    if (version < network.getClusterVersion()) {
      closeWithReason("the cluster version has risen above protocol version " + version);
    }
  }

  private void reportProgress() {
    long now = System.nanoTime();
    if (now - nextProgressNanos >= 0) {
      nextProgressNanos = now + PROGRESS_INTERVAL_NANOS;
      Objects.requireNonNull(inbox).deliverProgress();
    }
  }

  private void deliverMessage(byte @Nullable [] message) {
    if (message != null) {
      Objects.requireNonNull(inbox).deliverMessage(message);
    }
  }

  private void enqueueMessage(byte[] message, Consumer<byte[]> queue) {
    if (message.length > TcpNetwork.MAX_MESSAGE_BYTES) {
      closeOverLimit("message", message.length, TcpNetwork.MAX_MESSAGE_BYTES);
    } else if (queuedBytes.addAndGet(getQueuedSize(message)) > MAX_QUEUED_BYTES) {
      closeOverLimit("send queue", queuedBytes.get(), MAX_QUEUED_BYTES);
    } else if (!closed) {
      queue.accept(message);
      scheduleFlush();
    }
  }

  private void closeOverLimit(String subject, long byteCount, long limit) {
    var failure =
        new ProtocolException(
            "%s of %d bytes exceeds the limit of %d".formatted(subject, byteCount, limit));
    runOnChannelThread(() -> channel.pipeline().fireExceptionCaught(failure));
  }

  private void scheduleFlush() {
    if (flushScheduled.compareAndSet(false, true)) {
      runOnChannelThread(() -> {
        flushScheduled.set(false);
        flushLanes();
      });
    }
  }

  private void runOnChannelThread(Runnable task) {
    if (!closed) {
      channel.eventLoop().execute(task);
    }
  }

  private void flushLanes() {
    if (!helloSent) {
      return;
    }
    for (Lane lane : urgentLanes) {
      while (lane.hasChunk() && canWrite()) {
        writeChunk(lane.frameType, lane.takeChunk(), lane.isContinued());
      }
    }
    while (window.isOpen() && bulkQueue.hasChunk() && canWrite()) {
      BulkQueue.Chunk chunk = bulkQueue.takeChunk();
      window.recordSend(chunk.payload().readableBytes(), System.nanoTime());
      writeChunk(chunk.frameType(), chunk.payload(), chunk.isContinued());
    }
    // A flush passes through TLS even if nothing has been written.
    if (hasUnflushedFrames) {
      hasUnflushedFrames = false;
      channel.flush();
    }
  }

  /** Call it after {@code hasChunk}: a later message may already have the next version's format. */
  private boolean canWrite() {
    closeIfOutdated();
    return !closed && channel.isWritable();
  }

  private void writeChunk(int frameType, ByteBuf chunk, boolean isContinued) {
    queuedBytes.addAndGet(-(long) chunk.readableBytes() - (isContinued ? 0 : QUEUE_ENTRY_BYTES));
    writeAcknowledgement();
    writeFrame(frameType | (isContinued ? FrameType.CONTINUED_FLAG : 0), chunk);
  }

  /** A revoked node still serves its own clients, so it needs the list to refuse their tokens. */
  private void closeRevokedPeer() {
    security.takeNewerRevocations().ifPresent(revocationLane::addMessage);
    while (revocationLane.hasChunk()) {
      writeChunk(
          revocationLane.frameType, revocationLane.takeChunk(), revocationLane.isContinued());
    }
    closeWithReason("certificate is revoked");
  }

  private void writeFrame(int header, ByteBuf payload) {
    ticksSinceWrite = 0;
    hasUnflushedFrames = true;
    int length = payload.readableBytes();
    // The JDK's cipher copies a direct buffer to the heap, and a socket does the opposite.
    ByteBuf frame =
        security.equals(PeerSecurity.PLAINTEXT)
            ? channel.alloc().ioBuffer(FrameType.HEADER_BYTES + length)
            : channel.alloc().heapBuffer(FrameType.HEADER_BYTES + length);
    channel.write(frame.writeByte(header).writeShort(length).writeBytes(payload));
  }

  private void runTick() {
    if (closed) {
      return;
    }
    if (security.isPeerRevoked()) {
      closeRevokedPeer();
    } else if (security.isPeerExpired()) {
      closeWithReason("certificate has expired");
    } else if (channel.config().isAutoRead() && ++ticksSinceRead >= SILENCE_TIMEOUT_TICKS) {
      long millis = network.getTickInterval().toMillis() * SILENCE_TIMEOUT_TICKS;
      closeWithReason("peer was silent for " + millis + " ms");
    } else if (helloReceived) {
      security
          .takeNewerRevocations()
          .ifPresent(list -> enqueueMessage(list, revocationLane::addMessage));
      if (++ticksSinceWrite >= KEEPALIVE_TICKS) {
        writeFrame(FrameType.KEEPALIVE, Unpooled.EMPTY_BUFFER);
        flushLanes();
      }
    }
  }
}
