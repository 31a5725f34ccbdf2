package io.bordermine.systemtests.console;

import io.bordermine.systemtests.Commands;
import org.junit.jupiter.api.Test;

final class ConsoleLintTest {
  @Test
  void passesPrettierEslintAndTypeChecks() throws Exception {
    Commands.runProcess(ConsoleFixture.createNpmCommand("lint")).assertSuccess();
  }
}
