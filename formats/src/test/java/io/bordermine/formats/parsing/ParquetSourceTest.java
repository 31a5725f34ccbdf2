package io.bordermine.formats.parsing;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.bordermine.core.ErrorCode;
import io.bordermine.formats.InputFile;
import io.bordermine.formats.InputSettings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ParquetSourceTest {
  @Test
  void truncationChangesNoEarlierRangeAndIsNoFormatError(@TempDir Path directory)
      throws IOException {
    Path path = Files.copy(Path.of("src/test/resources/lists.parquet"), directory.resolve("a"));
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(path));
    InputFile.readFile(
        path,
        InputSettings.DEFAULT,
        file -> {
          try (var source = ParquetSource.openFile(file)) {
            ByteBuffer range = source.readRange(0, content.limit());
            IOException outside =
                assertThrows(IOException.class, () -> source.readRange(1, content.limit()));
            assertEquals(ErrorCode.INVALID_ARGUMENT, source.explainFailure(outside).getCode());

            Files.write(path, new byte[0]);
            assertEquals(content, range);
            IOException truncated = assertThrows(IOException.class, () -> source.readRange(0, 4));
            assertEquals(ErrorCode.UNAVAILABLE, source.explainFailure(truncated).getCode());
          }
        });
  }
}
