package io.bordermine.protocol;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.protobuf.ByteString;
import io.bordermine.protocol.wire.Reply;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ItemExcessCodecTest {
  /** The reply logs of earlier releases have the field as a map. */
  @Test
  void entriesHaveTheWireFormatOfAMap() throws IOException {
    byte[] bytes = HexFormat.of().parseHex("2a070a037465611003");
    Map<String, Long> excesses = Map.of("tea", -2L);
    assertEquals(excesses, ItemExcessCodec.decode(Reply.parseFrom(bytes)));
    assertEquals(
        ByteString.copyFrom(bytes),
        Reply.newBuilder()
            .addAllItemExcesses(ItemExcessCodec.encode(excesses))
            .build()
            .toByteString());
  }

  @Test
  void malformedEntryIsRefused() {
    Reply reply = Reply.newBuilder().addItemExcesses(ByteString.fromHex("0a09")).build();
    assertThrows(IllegalArgumentException.class, () -> ItemExcessCodec.decode(reply));
  }
}
