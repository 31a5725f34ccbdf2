package io.bordermine.coordinator.engine.storage;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.bordermine.coordinator.engine.context.Futures;
import io.bordermine.coordinator.engine.context.WorkQueue;
import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.coordinator.routing.ReplySum;
import io.bordermine.coordinator.state.io.SerialQueue;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.protocol.wire.LogRecord;
import io.bordermine.protocol.wire.LogSegment;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.runtime.NodeRuntime;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This coordinator's copy of the reply log. It occupies only a few disk threads, so that the state
 * log finds a free one. Any thread may read payloads; the rest is confined to the event loop.
 */
public final class ReplyLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplyLog.class);
  private static final Duration SYNC_DELAY = Duration.ofSeconds(1);
  private static final Duration WARNING_INTERVAL = Duration.ofMinutes(10);
  private static final int READER_COUNT = 3;
  private static final int MAX_BATCH_BYTES = 4 << 20;

  /** A segment holds the records of about this period, or a share of the log if that is more. */
  private static final Duration SEGMENT_PERIOD = Duration.ofSeconds(30);

  private static final int SEGMENTS_PER_LOG = 32;
  private static final int MIN_SEGMENT_BYTES = 64 << 10;

  /** Smaller segments would have parts of a few records. */
  private static final int MIN_SPLIT_SEGMENT_BYTES = 256 * LogParts.GROUP_COUNT;

  /** The random low bits of an epoch, which differ even if a lost disk repeats a term. */
  private static final int EPOCH_RANDOM_BITS = 24;

  final SegmentFiles files;

  /** The size of the log if all vectors were merged. Only a leader knows it. */
  final AtomicLong liveBytes = new AtomicLong();

  private final NodeRuntime runtime;
  private final long maxSegmentBytes;
  private final Counter readBytes;
  private final Counter writeFailures;
  private final SerialQueue writer;
  private final WorkQueue reads;
  private final Map<Long, MessageLite> unwrittenPayloads = new ConcurrentHashMap<>();
  private final NavigableSet<Long> corruptOffsets = new ConcurrentSkipListSet<>();
  private volatile Function<Chunk, CompletableFuture<Void>> repairer =
      _ -> CompletableFuture.completedFuture(null);
  private Runnable onWrite = () -> {};
  private Batch openBatch = new Batch();
  private long epoch;
  private long endOffset;
  private long unwrittenBytes;
  private long periodStartNanos;
  private long periodBytes;
  private long previousPeriodBytes;

  private boolean usesParts;
  private long writeFailureCount;
  private long lastFailureNanos;
  private boolean lastWriteFailed;
  private boolean syncScheduled;

  private record Append(Chunk chunk, LogRecord header, MessageLite payload) {}

  /** Records that one disk task writes. Appends join it until that task starts. */
  private static final class Batch {
    final List<Append> appends = new ArrayList<>();
    long byteCount;
    boolean closed = true;

    synchronized boolean add(Append append) {
      if (!closed) {
        appends.add(append);
        byteCount += append.chunk().countBytes();
        closed = byteCount >= MAX_BATCH_BYTES;
        return true;
      }
      return false;
    }

    synchronized List<Append> close() {
      closed = true;
      return appends;
    }
  }

  /** Opens the log on the disk of {@code runtime}, blocking the caller. */
  public ReplyLog(NodeRuntime runtime, long maxSegmentBytes, MeterRegistry registry)
      throws IOException {
    this.runtime = runtime;
    this.maxSegmentBytes = maxSegmentBytes;
    periodStartNanos = runtime.loop().nanoTime();
    files = new SegmentFiles(runtime.disk());
    readBytes = registry.counter("bordermine.reply.log.read.bytes");
    writeFailures = registry.counter("bordermine.reply.log.write.failures");
    registry.gauge("bordermine.reply.log.bytes", files, SegmentFiles::getByteCount);
    registry.gauge("bordermine.reply.log.live.bytes", liveBytes);
    writer = new SerialQueue(runtime.diskExecutor());
    reads = new WorkQueue(runtime.diskExecutor(), READER_COUNT, Integer.MAX_VALUE);
  }

  void setListeners(Runnable writeListener, Function<Chunk, CompletableFuture<Void>> repairTask) {
    onWrite = writeListener;
    repairer = repairTask;
  }

  /** Lets the leader of {@code term} append. No write may be in progress. */
  void startEpoch(long term) {
    long previousTerm = files.getSegments().getLastEpoch() >> EPOCH_RANDOM_BITS;
    epoch =
        (Math.max(term, previousTerm + 1) << EPOCH_RANDOM_BITS)
            | runtime.random().nextInt(1 << EPOCH_RANDOM_BITS);
    endOffset = files.getSegments().getEnd();
    corruptOffsets.clear();
    updateSegmentBytes();
  }

  /**
   * Queues a record, which can be read at once. A failed write makes it unreadable. The payload
   * goes to {@code part} only if the log is large or busy, so that a small one has few files.
   */
  Chunk appendRecord(LogRecord.Builder fields, MessageLite payload, int part) {
    if (usesParts && part != LogParts.MAIN) {
      fields.setPart(part).setPartPosition(0);
    }
    LogRecord header = fields.build();
    Chunk chunk = SegmentFiles.locateRecord(endOffset, header, payload.getSerializedSize());
    endOffset = chunk.getEnd();
    unwrittenBytes += chunk.countBytes();
    periodBytes += chunk.countBytes();
    unwrittenPayloads.put(chunk.offset(), payload);
    Append append = new Append(chunk, header, payload);
    if (!openBatch.add(append)) {
      openBatch = new Batch();
      openBatch.closed = false;
      openBatch.add(append);
      writeBatch(openBatch, epoch, updateSegmentBytes());
    }
    return chunk;
  }

  private long updateSegmentBytes() {
    long segmentBytes = computeSegmentBytes();
    usesParts = segmentBytes >= Math.max(maxSegmentBytes / 4, MIN_SPLIT_SEGMENT_BYTES);
    return segmentBytes;
  }

  /** Returns the size of new segments, which keeps the log of a small or quiet cluster small. */
  long computeSegmentBytes() {
    long periodCount = (runtime.loop().nanoTime() - periodStartNanos) / SEGMENT_PERIOD.toNanos();
    if (periodCount > 0) {
      periodStartNanos += periodCount * SEGMENT_PERIOD.toNanos();
      previousPeriodBytes = periodBytes / periodCount;
      periodBytes = 0;
    }
    long shareBytes = files.getByteCount() / SEGMENTS_PER_LOG;
    return Math.min(
        maxSegmentBytes,
        Math.max(
            Math.max(MIN_SEGMENT_BYTES, shareBytes),
            Math.min(maxSegmentBytes / 4, Math.max(periodBytes, previousPeriodBytes))));
  }

  private void writeBatch(Batch batch, long batchEpoch, long segmentBytes) {
    CompletableFuture<Void> written =
        submitWrite(() -> {
          List<Append> appends = batch.close();
          files.requireFreeSpace();
          for (Append append : appends) {
            files.appendRecord(
                batchEpoch,
                append.chunk().offset(),
                append.header(),
                append.payload().toByteArray(),
                segmentBytes);
          }
        });
    var _ =
        written.whenCompleteAsync(
            (_, failure) -> {
              batch.close().forEach(append -> unwrittenPayloads.remove(append.chunk().offset()));
              unwrittenBytes -= batch.byteCount;
              lastWriteFailed = failure != null;
              if (failure != null) {
                recordWriteFailure(failure);
              }
              onWrite.run();
            },
            runtime.loop());
  }

  void recordWriteFailure(Throwable failure) {
    if (!hasFailedWithin(WARNING_INTERVAL)) {
      LOGGER.warn(
          "Cannot save the sites' counts, so the bounds of an absent site may widen: {}",
          failure.toString());
    }
    writeFailureCount++;
    writeFailures.increment();
    lastFailureNanos = runtime.loop().nanoTime();
  }

  boolean hasLastWriteFailed() {
    return lastWriteFailed;
  }

  boolean hasFailedWithin(Duration duration) {
    return writeFailureCount > 0
        && runtime.loop().nanoTime() - lastFailureNanos <= duration.toNanos();
  }

  /** Runs {@code write} after all earlier ones. It becomes durable within about a second. */
  CompletableFuture<Void> submitWrite(Tasks.IoAction write) {
    if (!syncScheduled) {
      syncScheduled = true;
      runtime
          .loop()
          .schedule(
              SYNC_DELAY,
              () -> {
                syncScheduled = false;
                var _ = syncWrites();
              });
    }
    return writer.submitOperation(() -> Tasks.runAsync(Runnable::run, write));
  }

  /** Completes when all earlier writes have failed or are durable. */
  CompletableFuture<Void> syncWrites() {
    return writer
        .submitOperation(() -> Tasks.runAsync(Runnable::run, files::syncFiles))
        .exceptionally(_ -> null);
  }

  /** The smallest read goes first, because a tier's snapshots wait for its forecasts. */
  private <T> CompletableFuture<T> submitRead(long byteCount, Tasks.IoTask<T> read) {
    return Tasks.supplyAsync(
        task -> reads.submitTask(Math.clamp(byteCount, 0, Integer.MAX_VALUE), task), read);
  }

  /** Completes when all earlier writes have failed or can be read from the files. */
  CompletableFuture<Void> awaitWrites() {
    return writer.submitOperation(() -> CompletableFuture.completedFuture(null));
  }

  CompletableFuture<Void> deleteUnusedFiles(LogUsage usage) {
    return submitWrite(() -> {
      files.deleteParts(usage.findUnusedParts(files.getSegments()));
      corruptOffsets.headSet(files.getSegments().getStart()).clear();
    });
  }

  long getEndOffset() {
    return endOffset;
  }

  public long getWrittenEnd() {
    return files.getSegments().getEnd();
  }

  boolean usesParts() {
    return usesParts;
  }

  long getUnwrittenBytes() {
    return unwrittenBytes;
  }

  long getWriteFailureCount() {
    return writeFailureCount;
  }

  /** Returns whether any record has been found corrupt, and lets later reads try them again. */
  boolean forgetCorruptRecords() {
    boolean hadAny = !corruptOffsets.isEmpty();
    corruptOffsets.clear();
    return hadAny;
  }

  int getCorruptRecordCount() {
    return corruptOffsets.size();
  }

  /** Returns whether this copy has all of {@code vector}, as far as is known. */
  public boolean isReadable(SiteVector vector) {
    Segments segments = files.getSegments();
    return vector.chunks().stream()
        .allMatch(chunk ->
            !corruptOffsets.contains(chunk.offset())
                && (unwrittenPayloads.containsKey(chunk.offset()) || segments.hasRecord(chunk)));
  }

  boolean isWritten(SiteVector vector) {
    return isReadable(vector) && vector.chunks().stream().allMatch(files.getSegments()::hasRecord);
  }

  /** Returns the headers from {@code offset} on, at most {@code maxCount}. */
  public CompletableFuture<List<LogEntry>> readEntries(long offset, int maxCount) {
    return submitRead(0, () -> files.readEntries(offset, maxCount));
  }

  /**
   * Passes the headers of each segment to {@code receiver}, the last segment first. It reads a few
   * at once, and calls {@code receiver} on any thread. A read error skips the rest of its segment.
   */
  public CompletableFuture<Void> scanBackward(Consumer<List<LogEntry>> receiver) {
    List<LogSegment> segments = files.getSegments().list().reversed();
    List<CompletableFuture<Void>> deliveries = new ArrayList<>();
    CompletableFuture<Void> start = CompletableFuture.completedFuture(null);
    for (int index = 0; index < segments.size(); index++) {
      LogSegment segment = segments.get(index);
      CompletableFuture<Void> turn =
          index < READER_COUNT ? start : deliveries.get(index - READER_COUNT);
      deliveries.add(
          turn.thenCompose(_ -> readSegment(segment))
              .thenAcceptBoth(
                  index == 0 ? start : deliveries.getLast(),
                  (entries, _) -> receiver.accept(entries)));
    }
    return deliveries.isEmpty() ? start : deliveries.getLast();
  }

  private CompletableFuture<List<LogEntry>> readSegment(LogSegment segment) {
    List<LogEntry> entries = new ArrayList<>();
    return submitRead(
            0,
            () -> {
              files.readSegment(segment, segment.getStart(), Integer.MAX_VALUE, entries);
              return entries;
            })
        .exceptionally(_ -> entries);
  }

  /** Parses a payload on {@code executor}. Fails if no responsive coordinator has it intact. */
  public <T> CompletableFuture<T> readPayload(Chunk chunk, Parser<T> parser, Executor executor) {
    readBytes.increment((double) chunk.countBytes());
    MessageLite unwritten = unwrittenPayloads.get(chunk.offset());
    CompletableFuture<byte[]> bytes =
        unwritten == null
            ? readWrittenPayload(chunk)
            : CompletableFuture.supplyAsync(unwritten::toByteArray, executor);
    return bytes.thenApplyAsync(
        payload -> {
          try {
            return parseWithoutCopy(parser, payload);
          } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
          }
        },
        executor);
  }

  /** The message refers to {@code bytes}, which must not change. */
  static <T> T parseWithoutCopy(Parser<T> parser, byte[] bytes)
      throws InvalidProtocolBufferException {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
    input.enableAliasing(true);
    return parser.parseFrom(input);
  }

  private CompletableFuture<byte[]> readWrittenPayload(Chunk chunk) {
    return findPayload(chunk)
        .thenCompose(payload ->
            payload.isPresent()
                ? CompletableFuture.completedFuture(payload)
                : repairer.apply(chunk).thenCompose(_ -> findPayload(chunk)))
        .thenApply(payload -> {
          if (payload.isEmpty() && files.getSegments().hasRecord(chunk)) {
            corruptOffsets.add(chunk.offset());
          }
          return payload.orElseThrow(() ->
              new UncheckedIOException(
                  new IOException(
                      "the reply log's record at offset %d is absent or corrupt"
                          .formatted(chunk.offset()))));
        });
  }

  CompletableFuture<Optional<byte[]>> findPayload(Chunk chunk) {
    return submitRead(chunk.countBytes(), () -> files.readPayload(chunk))
        .exceptionally(_ -> Optional.empty());
  }

  /** Returns one reply that equals the sum of those of {@code vector}. */
  CompletableFuture<Reply> mergeVector(SiteVector vector) {
    Executor workers = runtime.backgroundWorkers();
    return vector.chunks().size() == 1
        ? readPayload(vector.chunks().getFirst(), Reply.parser(), workers)
        : readVector(vector, workers).thenApplyAsync(sum -> sum.encode().build(), workers);
  }

  /** Returns the sum of the replies of {@code vector}, which {@code executor} decodes. */
  public CompletableFuture<CountChanges> readVector(SiteVector vector, Executor executor) {
    ReplySum sum = new ReplySum(Runnable::run);
    return Futures.runForEach(
            vector.chunks(),
            1,
            chunk ->
                readPayload(chunk, Reply.parser(), executor).thenAcceptAsync(sum::add, executor))
        .thenComposeAsync(_ -> sum.computeSum(), executor);
  }
}
