package io.bordermine.workload.replay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.bordermine.client.QueryAnswer;
import io.bordermine.workload.history.ReceivedAnswer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class WaitTableTest {
  private static final long SECOND = 1_000_000_000;

  /** Creates a query that spends 1 s in {@code probing}, and the rest in its download. */
  private static QuerySample createSample(String phase, long sentSeconds, long waitSeconds) {
    QueryAnswer line =
        QueryAnswer.parseJson(
            JsonMapper.shared()
                .readTree(
                    """
                    {"status": "exact", "stageMillis": {"probing": 1000},
                     "laggingSites": [], "unreachableSites": []}
                    """));
    return new QuerySample(
        phase,
        Request.createPlain(ThresholdMix.STANDARD_SUPPORT),
        "slow",
        false,
        false,
        false,
        sentSeconds * SECOND,
        (sentSeconds + waitSeconds) * SECOND,
        List.of(new ReceivedAnswer((sentSeconds + 1) * SECOND, line, null)),
        null);
  }

  @Test
  void listsEveryQueryAboveTwoSecondsWithItsStagesAndPhases() {
    List<QuerySample> samples =
        IntStream.range(0, 20)
            .mapToObj(second -> createSample("steady", second, second < 10 ? 2 : 3))
            .toList();
    List<String> lines =
        WaitTable.formatSlowestQueries(
                samples, 0, nanos -> nanos > 21 * SECOND ? "expiry" : "steady")
            .lines()
            .toList();
    assertEquals(10, lines.size());
    assertEquals(
        "  slow: 0.05% at 19.0 s took 3.00 s in steady to expiry: probing 1.00, download 2.00",
        lines.getLast());
  }

  @Test
  void convergedAnswerForLateSiteIsReportedApartFromTheExactOne() {
    QuerySample exact = createSample("steady", 8, 2);
    QueryAnswer converged =
        QueryAnswer.parseJson(
            JsonMapper.shared()
                .readTree(
                    """
                    {"status": "approximate", "converged": true,
                     "laggingSites": ["site-001"], "unreachableSites": []}
                    """));
    var sample =
        new QuerySample(
            "steady",
            exact.request(),
            "slow",
            false,
            false,
            false,
            0,
            exact.completedNanos(),
            List.of(new ReceivedAnswer(2 * SECOND, converged, null), exact.answers().getFirst()),
            null);
    assertEquals(2_000, sample.getConvergedMillis());
    assertEquals(10_000, sample.getExactMillis());
    assertTrue(sample.hasReachableLag());
  }

  @Test
  void phasesAreInTheOrderOfTimeAndCountSlowQueriesByLongestStage() {
    List<String> lines =
        WaitTable.formatPhases(List.of(createSample("expiry", 5, 4), createSample("steady", 0, 1)))
            .lines()
            .toList();
    assertTrue(lines.getFirst().matches("  in steady .*% +1.00 +1.00"), lines.getFirst());
    assertTrue(lines.getLast().matches(".* 4.00 .*% +1.00 +1.00 \\{download=1}"), lines.getLast());
  }
}
