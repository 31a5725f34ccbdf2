package io.bordermine.systemtests.console;

import java.util.List;
import org.junit.jupiter.api.Tag;

/** The browser tests of views that change, or are saved, during a request. */
@Tag("slow")
final class ConsoleStateTest extends ConsoleFixture {
  static final List<String> TEST_FILES = List.of("concurrent-edits", "consistency", "saved-views");

  @Override
  List<String> listTestFiles() {
    return TEST_FILES;
  }
}
