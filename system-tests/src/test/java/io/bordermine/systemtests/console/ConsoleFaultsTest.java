package io.bordermine.systemtests.console;

import java.util.List;
import org.junit.jupiter.api.Tag;

/** The browser tests that pause or kill processes. */
@Tag("slow")
final class ConsoleFaultsTest extends ConsoleFixture {
  static final List<String> TEST_FILES = List.of("absent-sites", "outages");

  @Override
  List<String> listTestFiles() {
    return TEST_FILES;
  }
}
