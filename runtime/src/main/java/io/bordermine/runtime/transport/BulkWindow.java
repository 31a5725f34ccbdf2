package io.bordermine.runtime.transport;

import java.util.ArrayDeque;

/**
 * Limits the unacknowledged bulk bytes to what the link delivers in its minimum round trip plus a
 * target queueing delay. Bytes that TCP has accepted cannot be overtaken, so that delay is what a
 * small message waits. See journal/decisions/transport.md.
 */
final class BulkWindow {
  /** The round trip of two chunks on a slow link is too long for the estimate to reach three. */
  private static final long MIN_WINDOW_BYTES = 3L * FrameType.MAX_PAYLOAD_BYTES;

  private static final long INITIAL_WINDOW_BYTES = 64 << 10;
  private static final long MAX_WINDOW_BYTES = 16 << 20;
  private static final long MIN_QUEUE_NANOS = 50_000_000;
  private static final long MAX_QUEUE_NANOS = 200_000_000;
  private static final double SLOW_NANOS_PER_BYTE = 1600;

  /** The weight of one acknowledgement in {@link #nanosPerByte}. */
  private static final double SAMPLE_WEIGHT = 1.0 / 16;

  /** After this many samples, {@link #nanosPerByte} has reached two thirds of their mean. */
  private static final int MIN_SAMPLE_COUNT = 16;

  private final ArrayDeque<SentChunk> unacknowledged = new ArrayDeque<>();
  private long windowBytes = INITIAL_WINDOW_BYTES;
  private long inFlightBytes;
  private long minRoundTripNanos = Long.MAX_VALUE;
  private volatile double nanosPerByte;
  private volatile boolean hasRateEstimate;
  private long sampleCount;
  private long acknowledgedNanos;
  private boolean wasFull;

  /** {@code inFlightBytes} includes the chunk: all of them are delivered in its round trip. */
  private record SentChunk(int length, long inFlightBytes, long sentNanos) {}

  boolean isOpen() {
    return inFlightBytes + FrameType.MAX_PAYLOAD_BYTES <= windowBytes;
  }

  /** Any thread may call it, like {@link #isSlow}. */
  boolean hasRateEstimate() {
    return hasRateEstimate;
  }

  boolean isSlow() {
    return nanosPerByte > SLOW_NANOS_PER_BYTE;
  }

  void recordSend(int length, long nowNanos) {
    inFlightBytes += length;
    unacknowledged.add(new SentChunk(length, inFlightBytes, nowNanos));
  }

  /** Records the acknowledgement of the oldest chunk. */
  void recordAcknowledgement(long nowNanos) {
    SentChunk chunk = unacknowledged.remove();
    inFlightBytes -= chunk.length;
    long roundTripNanos = Math.max(1, nowNanos - chunk.sentNanos);
    minRoundTripNanos = Math.min(minRoundTripNanos, roundTripNanos);
    long targetNanos =
        minRoundTripNanos + Math.clamp(minRoundTripNanos, MIN_QUEUE_NANOS, MAX_QUEUE_NANOS);
    long estimate = chunk.inFlightBytes * targetNanos / roundTripNanos;
    if (roundTripNanos <= targetNanos) {
      // Without a queue, a low estimate only means that the sender had little to send. Growth is
      // limited because a traffic shaper's burst looks like a fast link.
      estimate = Math.clamp(estimate, windowBytes, windowBytes + 2L * chunk.length);
    }
    windowBytes = Math.clamp(estimate, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    sampleRate(chunk, nowNanos);
  }

  /** A full chunk after a full one was ready to be sent, so their distance is its transfer time. */
  private void sampleRate(SentChunk chunk, long nowNanos) {
    boolean isFull = chunk.length == FrameType.MAX_PAYLOAD_BYTES;
    if (isFull && wasFull) {
      // The limit keeps one pause of the peer from making a fast link look slow.
      double sample =
          Math.min((double) (nowNanos - acknowledgedNanos) / chunk.length, 4 * SLOW_NANOS_PER_BYTE);
      nanosPerByte = (1 - SAMPLE_WEIGHT) * nanosPerByte + SAMPLE_WEIGHT * sample;
      hasRateEstimate = ++sampleCount >= MIN_SAMPLE_COUNT;
    }
    wasFull = isFull && !unacknowledged.isEmpty();
    acknowledgedNanos = nowNanos;
  }
}
