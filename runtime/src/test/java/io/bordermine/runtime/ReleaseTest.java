package io.bordermine.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ReleaseTest {
  @Test
  void hasTheNameOfTheBuild() throws IOException {
    assertTrue(
        Files.readString(Path.of("pom.xml"))
            .contains("<version>" + Release.CURRENT.name() + "</version>"));
  }

  @Test
  void implementsThePreviousVersion() {
    assertEquals(
        Math.max(Release.FIRST_VERSION, Release.CURRENT.version() - 1), Release.MIN_VERSION);
  }
}
