package io.bordermine.coordinator.engine.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.bordermine.coordinator.state.io.Frames;
import io.bordermine.protocol.wire.LogRange;
import io.bordermine.protocol.wire.LogReply;
import io.bordermine.protocol.wire.Reply;
import io.bordermine.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The vectors that this follower has merged for the leader, until it reaches them in the log. It
 * need not fetch those, which halves the cleaner's share of its link. Confined to the event loop.
 */
final class KeptSums {
  /** A sum that the leader has not written by then has become needless. */
  static final Duration LIFETIME = Duration.ofSeconds(30);

  private final EventLoop loop;
  private final Map<Long, ByteString> framesById = new HashMap<>();

  KeptSums(EventLoop loop) {
    this.loop = loop;
  }

  /** Any thread may call it. */
  void addSum(long id, Reply sum) {
    ByteString frame = UnsafeByteOperations.unsafeWrap(Frames.encodeFrames(sum.toByteArray()));
    loop.execute(() -> framesById.put(id, frame));
    // The timer must not hold the frame.
    loop.execute(() -> loop.schedule(LIFETIME, () -> framesById.remove(id)));
  }

  /** Returns the sums that a request may list. Its reply can use them even after their lifetime. */
  Map<Long, ByteString> copyFrames() {
    return new HashMap<>(framesById);
  }

  /** Returns {@code reply} with the contents that the leader has left out, from {@code frames}. */
  LogReply insertFrames(LogReply reply, Map<Long, ByteString> frames) {
    LogReply.Builder completed = reply.toBuilder();
    for (int index = 0; index < reply.getRangesCount(); index++) {
      LogRange range = reply.getRanges(index);
      if (range.getSumId() != 0) {
        framesById.remove(range.getSumId());
        ByteString frame = frames.getOrDefault(range.getSumId(), ByteString.EMPTY);
        // The header has the length and the checksum. The next request fetches these bytes.
        if (!frame.startsWith(range.getContent())) {
          throw new IllegalStateException(
              "the leader has stored other bytes for the sum with id %x"
                  .formatted(range.getSumId()));
        }
        completed.setRanges(index, range.toBuilder().setContent(frame));
      }
    }
    return completed.build();
  }
}
