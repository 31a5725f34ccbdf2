package io.bordermine.workload.replay;

import io.bordermine.client.BordermineClient;
import io.bordermine.client.ClientSettings;
import io.bordermine.core.BordermineException;
import io.bordermine.workload.history.ReceivedAnswer;
import io.bordermine.workload.replay.ResultSpool.Chunk;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** One analyst, with an HTTP client of its own so that downloads share no selector thread. */
final class Analyst implements AutoCloseable {
  private static final double THINK_TIME_LOG_DEVIATION = 0.7;

  private final Scenario scenario;
  private final BordermineClient client;
  private final ResultSpool spool;
  private final SplittableRandom random;

  Analyst(Scenario scenario, ClientSettings settings, ResultSpool spool, SplittableRandom random) {
    this.scenario = scenario;
    this.client = new BordermineClient(settings);
    this.spool = spool;
    this.random = random;
  }

  long drawThinkNanos() {
    return (long)
        (scenario.thinkSeconds()
            * 1e9
            * Math.exp(random.nextGaussian(0, THINK_TIME_LOG_DEVIATION)));
  }

  BigDecimal drawSupport() {
    return ThresholdMix.drawSupport(random, scenario.lowestSupport());
  }

  /**
   * Times a query up to the last byte of its whole exact result.
   *
   * @param retain whether to keep the whole results for the check; those of approximate answers are
   *     downloaded after the timed part
   */
  QuerySample runQuery(String phase, BigDecimal support, boolean cold, boolean retain) {
    List<ReceivedAnswer> answers = new ArrayList<>();
    long sentNanos = System.nanoTime();
    long completedNanos;
    String error = null;
    try {
      List<Chunk> body = fetchExactResult(support, answers);
      completedNanos = System.nanoTime();
      if (retain) {
        answers.add(attachResult(answers.removeLast(), body));
      } else {
        spool.recycleBody(body);
      }
    } catch (BordermineException e) {
      completedNanos = System.nanoTime();
      error = e.getCode() + ": " + e.getMessage();
    }
    if (retain) {
      answers.replaceAll(this::downloadApproximateResult);
    }
    return new QuerySample(phase, support, cold, sentNanos, completedNanos, answers, error);
  }

  private List<Chunk> fetchExactResult(BigDecimal support, List<ReceivedAnswer> answers) {
    Map<String, String> query =
        Map.of("minSupport", support.toPlainString(), "allowLag", scenario.allowLag());
    return client.runQueryAndDownload(
        query,
        line -> answers.add(new ReceivedAnswer(System.nanoTime(), line, null)),
        exact -> downloadResult(exact.resultId()));
  }

  private ReceivedAnswer downloadApproximateResult(ReceivedAnswer answer) {
    try {
      return answer.line().isExact()
          ? answer
          : attachResult(answer, downloadResult(answer.line().resultId()));
    } catch (BordermineException e) {
      // The report counts this answer as partially checked.
      return answer;
    }
  }

  private List<Chunk> downloadResult(String resultId) {
    return client.downloadResult(resultId, Map.of("format", "ndjson"), spool::readBody);
  }

  private ReceivedAnswer attachResult(ReceivedAnswer answer, List<Chunk> body) {
    return new ReceivedAnswer(
        answer.receivedNanos(), answer.line(), spool.storeResult(answer.line().resultId(), body));
  }

  @Override
  public void close() {
    client.close();
  }
}
