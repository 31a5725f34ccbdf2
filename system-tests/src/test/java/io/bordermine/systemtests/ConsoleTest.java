package io.bordermine.systemtests;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The browser tests of the console without faults. */
@Tag("slow")
final class ConsoleTest {
  @Test
  void worksInChromium(@TempDir Path directory) throws Exception {
    ConsoleScripts.runBrowserTests(false, directory);
  }
}
