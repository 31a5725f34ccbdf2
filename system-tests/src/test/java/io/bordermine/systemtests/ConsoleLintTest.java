package io.bordermine.systemtests;

import org.junit.jupiter.api.Test;

final class ConsoleLintTest {
  @Test
  void passesPrettierEslintAndTypeChecks() throws Exception {
    Commands.runProcess(ConsoleScripts.createNpmCommand("lint")).assertSuccess();
  }
}
