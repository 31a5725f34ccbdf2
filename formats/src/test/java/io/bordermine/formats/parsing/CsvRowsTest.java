package io.bordermine.formats.parsing;

import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.InputStream;
import org.junit.jupiter.api.Test;

class CsvRowsTest {
  @Test
  void errorOfTheVirtualMachineIsNoMalformedFile() {
    var input =
        new InputStream() {
          @Override
          public int read() {
            throw new InternalError("stands for a full heap");
          }

          @Override
          public int read(byte[] target, int offset, int length) {
            return read();
          }
        };
    assertThrows(InternalError.class, () -> CsvRows.readRows(input, ',', 1, _ -> {}));
  }
}
