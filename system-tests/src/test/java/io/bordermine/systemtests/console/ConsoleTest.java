package io.bordermine.systemtests.console;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;

/** The browser tests that no other class lists, so a new file runs without being named. */
@Tag("slow")
final class ConsoleTest extends ConsoleFixture {
  @Override
  List<String> listTestFiles() throws IOException {
    List<String> names = new ArrayList<>(listAllTestFiles());
    names.removeAll(ConsoleFaultsTest.TEST_FILES);
    names.removeAll(ConsoleInputTest.TEST_FILES);
    names.removeAll(ConsoleStateTest.TEST_FILES);
    return names;
  }
}
