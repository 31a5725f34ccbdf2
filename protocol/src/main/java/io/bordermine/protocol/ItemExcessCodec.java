package io.bordermine.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.bordermine.protocol.wire.ItemExcess;
import io.bordermine.protocol.wire.Reply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes the excesses of untracked items. A small site names tens of thousands, so the event loop
 * that parses a reply leaves them encoded.
 */
public final class ItemExcessCodec {
  private ItemExcessCodec() {}

  /** Keeps the order of {@code excesses}. */
  public static List<ByteString> encode(Map<String, Long> excesses) {
    return excesses.entrySet().stream()
        .map(entry ->
            ItemExcess.newBuilder()
                .setItem(entry.getKey())
                .setExcess(entry.getValue())
                .build()
                .toByteString())
        .toList();
  }

  /** Throws {@link IllegalArgumentException} if an entry of {@code reply} is malformed. */
  public static Map<String, Long> decode(Reply reply) {
    if (reply.getItemExcessesCount() == 0) {
      return Map.of();
    }
    Map<String, Long> excesses = HashMap.newHashMap(reply.getItemExcessesCount());
    try {
      for (ByteString bytes : reply.getItemExcessesList()) {
        ItemExcess entry = ItemExcess.parseFrom(bytes);
        excesses.put(entry.getItem(), entry.getExcess());
      }
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("an entry of item_excesses is malformed", e);
    }
    return excesses;
  }
}
