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
    return decode(reply.getItemExcessesList());
  }

  /** Decodes some {@code entries} of a reply. */
  public static Map<String, Long> decode(List<ByteString> entries) {
    if (entries.isEmpty()) {
      return Map.of();
    }
    Map<String, Long> excesses = HashMap.newHashMap(entries.size());
    try {
      for (ByteString bytes : entries) {
        ItemExcess entry = ItemExcess.parseFrom(bytes);
        excesses.put(entry.getItem(), entry.getExcess());
      }
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("an entry of item_excesses is malformed", e);
    }
    return excesses;
  }
}
