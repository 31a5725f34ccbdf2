package io.bordermine.coordinator.engine.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.bordermine.coordinator.engine.context.Futures;
import io.bordermine.coordinator.routing.CountChanges;
import io.bordermine.coordinator.routing.ReplySum;
import io.bordermine.coordinator.state.io.SerialQueue;
import io.bordermine.coordinator.state.io.Tasks;
import io.bordermine.protocol.wire.LogRecord;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.runtime.NodeRuntime;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;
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

  private static final int SEGMENTS_PER_LOG = 128;
  private static final int MIN_SEGMENT_BYTES = 64 << 10;

  /** The random low bits of an epoch, which differ even if a lost disk repeats a term. */
  private static final int EPOCH_RANDOM_BITS = 24;

  final SegmentFiles files;
  private final NodeRuntime runtime;
  private final long maxSegmentBytes;
  private final Counter readBytes;
  private final SerialQueue writer;
  private final List<SerialQueue> readers;
  private final AtomicInteger readCount = new AtomicInteger();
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

  /** From this offset on, only records that no vector refers to are missing. */
  private long intactStart;

  private long writeFailureCount;
  private long lastFailureNanos;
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
        byteCount += append.chunk().length();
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
    registry.gauge("bordermine.reply.log.bytes", files, own -> own.getSegments().countBytes());
    writer = new SerialQueue(runtime.diskExecutor());
    readers =
        Stream.generate(() -> new SerialQueue(runtime.diskExecutor())).limit(READER_COUNT).toList();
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
    intactStart = files.getSegments().getContiguousStart();
    corruptOffsets.clear();
  }

  /** Queues a record, which can be read at once. A failed write makes it unreadable. */
  Chunk appendRecord(LogRecord header, MessageLite payload) {
    Chunk chunk =
        new Chunk(
            endOffset,
            SegmentFiles.computeRecordLength(
                header.getSerializedSize(), payload.getSerializedSize()));
    endOffset = chunk.getEnd();
    unwrittenBytes += chunk.length();
    periodBytes += chunk.length();
    unwrittenPayloads.put(chunk.offset(), payload);
    Append append = new Append(chunk, header, payload);
    if (!openBatch.add(append)) {
      openBatch = new Batch();
      openBatch.closed = false;
      openBatch.add(append);
      writeBatch(openBatch, epoch, computeSegmentBytes());
    }
    return chunk;
  }

  /** Returns the size of new segments, which keeps the log of a small or quiet cluster small. */
  long computeSegmentBytes() {
    long periodCount = (runtime.loop().nanoTime() - periodStartNanos) / SEGMENT_PERIOD.toNanos();
    if (periodCount > 0) {
      periodStartNanos += periodCount * SEGMENT_PERIOD.toNanos();
      previousPeriodBytes = periodBytes / periodCount;
      periodBytes = 0;
    }
    long shareBytes = files.getSegments().countBytes() / SEGMENTS_PER_LOG;
    return Math.min(
        maxSegmentBytes,
        Math.max(
            Math.max(MIN_SEGMENT_BYTES, shareBytes), Math.max(periodBytes, previousPeriodBytes)));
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
              List<Append> appends = batch.close();
              appends.forEach(append -> unwrittenPayloads.remove(append.chunk().offset()));
              unwrittenBytes -= batch.byteCount;
              if (failure != null) {
                intactStart = Math.max(intactStart, appends.getLast().chunk().getEnd());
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
    lastFailureNanos = runtime.loop().nanoTime();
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

  <T> CompletableFuture<T> submitRead(Tasks.IoTask<T> read) {
    return readers
        .get(Math.floorMod(readCount.getAndIncrement(), READER_COUNT))
        .submitOperation(() -> Tasks.supplyAsync(Runnable::run, read));
  }

  /** Deletes the segments that end before {@code offset} and have no chunk of {@code vectors}. */
  CompletableFuture<Void> deleteUnusedSegments(long offset, List<SiteVector> vectors) {
    return submitWrite(
            () -> {
              Segments segments = files.getSegments();
              Set<Long> usedStarts = new HashSet<>();
              for (SiteVector vector : vectors) {
                vector
                    .chunks()
                    .forEach(chunk ->
                        segments
                            .findContaining(chunk)
                            .ifPresent(segment -> usedStarts.add(segment.getStart())));
              }
              files.deleteSegments(segment ->
                  segment.getEnd() <= offset && !usedStarts.contains(segment.getStart()));
            })
        .thenRunAsync(
            () -> {
              long start = files.getSegments().getStart();
              intactStart = Math.max(intactStart, start);
              corruptOffsets.headSet(start).clear();
            },
            runtime.loop());
  }

  long getEndOffset() {
    return endOffset;
  }

  long getUnwrittenBytes() {
    return unwrittenBytes;
  }

  long getWriteFailureCount() {
    return writeFailureCount;
  }

  int getCorruptRecordCount() {
    return corruptOffsets.size();
  }

  /** Returns whether the leader has all of {@code vector}, as far as is known. */
  boolean isReadable(SiteVector vector) {
    if (vector.oldestOffset() >= intactStart
        && corruptOffsets.ceiling(vector.oldestOffset()) == null) {
      return true;
    }
    return vector.chunks().stream()
        .allMatch(chunk ->
            !corruptOffsets.contains(chunk.offset())
                && (unwrittenPayloads.containsKey(chunk.offset())
                    || files.getSegments().findContaining(chunk).isPresent()));
  }

  /** Returns the headers from {@code offset} on, at most {@code maxCount}. */
  public CompletableFuture<List<LogEntry>> readEntries(long offset, int maxCount) {
    return submitRead(() -> files.readEntries(offset, maxCount));
  }

  /** Parses a payload on {@code executor}. Fails if no responsive coordinator has it intact. */
  public <T> CompletableFuture<T> readPayload(Chunk chunk, Parser<T> parser, Executor executor) {
    readBytes.increment(chunk.length());
    MessageLite unwritten = unwrittenPayloads.get(chunk.offset());
    CompletableFuture<byte[]> bytes =
        unwritten == null
            ? readWrittenPayload(chunk)
            : CompletableFuture.supplyAsync(unwritten::toByteArray, executor);
    return bytes.thenApplyAsync(
        payload -> {
          try {
            return parser.parseFrom(payload);
          } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
          }
        },
        executor);
  }

  private CompletableFuture<byte[]> readWrittenPayload(Chunk chunk) {
    return findPayload(chunk)
        .thenCompose(payload ->
            payload.isPresent()
                ? CompletableFuture.completedFuture(payload)
                : repairer.apply(chunk).thenCompose(_ -> findPayload(chunk)))
        .thenApply(payload -> {
          if (payload.isEmpty() && files.getSegments().findContaining(chunk).isPresent()) {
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
    return submitRead(() -> files.readPayload(chunk)).exceptionally(_ -> Optional.empty());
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
