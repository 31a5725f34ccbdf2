package io.bordermine.coordinator.results;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ZstdPartCompressorTest {
  @Test
  void partsInAnyOrderFormOneFrame() throws IOException {
    var random = new Random(1);
    var compressor = new ZstdPartCompressor();
    List<Map.Entry<byte[], byte[]>> parts = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      // A leading run would use the decoder's initial repeat offset. Some parts exceed the window.
      var text = new StringBuilder("0".repeat(random.nextInt(20)));
      random
          .ints(1 + random.nextInt(index % 20 == 0 ? 100_000 : 300), 0, 1000)
          .forEach(item -> text.append("{\"items\":[\"000000").append(item).append("\"]}\n"));
      byte[] bytes = text.toString().getBytes(StandardCharsets.UTF_8);
      compressor.write(bytes);
      parts.add(Map.entry(bytes, compressor.finishPart()));
    }
    Collections.shuffle(parts, random);

    var expected = new ByteArrayOutputStream();
    var frame = new ByteArrayOutputStream();
    ZstdPartCompressor.writeFrameStart(frame);
    for (Map.Entry<byte[], byte[]> part : parts) {
      expected.write(part.getKey());
      frame.write(part.getValue());
    }
    ZstdPartCompressor.writeFrameEnd(frame);

    assertEquals(frame.size(), Zstd.findFrameCompressedSize(frame.toByteArray()));
    try (var input = new ZstdInputStream(new ByteArrayInputStream(frame.toByteArray()))) {
      assertArrayEquals(expected.toByteArray(), input.readAllBytes());
    }
  }
}
