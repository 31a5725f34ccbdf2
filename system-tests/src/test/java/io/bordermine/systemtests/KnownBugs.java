package io.bordermine.systemtests;

import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.abort;

import org.opentest4j.AssertionFailedError;

/** Marks the tests of docs/known-issues.md as expected to fail. */
public final class KnownBugs {
  private KnownBugs() {}

  /**
   * Ends the test as skipped if {@code assertion} fails, and fails it otherwise. The setup belongs
   * outside {@code assertion}, so that only the bug itself is accepted as the reason.
   */
  public static void expectFailure(String bugId, Runnable assertion) {
    try {
      assertion.run();
    } catch (AssertionFailedError expected) {
      abort("known bug %s: %s".formatted(bugId, expected.getMessage()));
    }
    fail(bugId + " no longer shows: remove expectFailure and its known issue");
  }
}
