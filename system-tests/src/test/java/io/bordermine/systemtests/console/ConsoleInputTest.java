package io.bordermine.systemtests.console;

import java.util.List;
import org.junit.jupiter.api.Tag;

/** The browser tests of fields, pickers, the keyboard and tokens. */
@Tag("slow")
final class ConsoleInputTest extends ConsoleFixture {
  static final List<String> TEST_FILES =
      List.of("input", "large-chain", "layout", "pickers", "sign-out");

  @Override
  List<String> listTestFiles() {
    return TEST_FILES;
  }
}
