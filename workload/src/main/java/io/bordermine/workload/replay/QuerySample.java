package io.bordermine.workload.replay;

import io.bordermine.workload.history.Query;
import io.bordermine.workload.history.ReceivedAnswer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One timed query.
 *
 * @param cold whether the threshold was below every one that this replay had seen answered
 * @param probe whether the query is outside the analysts' mix
 * @param repeated whether the client sent a request again, so that the answers span several streams
 * @param completedNanos when the last byte of the exact or converged result, or the error, arrived
 * @param error null also after a timely refusal of a mistyped threshold
 */
public record QuerySample(
    String phase,
    Request request,
    String allowLag,
    boolean cold,
    boolean probe,
    boolean repeated,
    long sentNanos,
    long completedNanos,
    List<ReceivedAnswer> answers,
    @Nullable String error) {
  /** Returns infinity after a refusal or a timeout. */
  public double getExactMillis() {
    return error == null ? (completedNanos - sentNanos) / 1e6 : Double.POSITIVE_INFINITY;
  }

  /** Returns the wait for the last line, without the download of the whole result. */
  double getExactLineMillis() {
    return error != null || answers.isEmpty()
        ? getExactMillis()
        : (answers.getLast().receivedNanos() - sentNanos) / 1e6;
  }

  /** Returns the wait for the first converged or exact line, without a download. */
  public double getConvergedMillis() {
    return streamSettledAnswers()
        .mapToDouble(answer -> (answer.receivedNanos() - sentNanos) / 1e6)
        .findFirst()
        .orElseGet(this::getExactMillis);
  }

  public double getFirstAnswerMillis() {
    return answers.isEmpty()
        ? getExactMillis()
        : (answers.getFirst().receivedNanos() - sentNanos) / 1e6;
  }

  /** Returns the coordinator's wait in each stage, if it has reported them. */
  Map<String, Double> getStageMillis() {
    return answers.isEmpty() ? Map.of() : answers.getLast().line().stageMillis();
  }

  /** Returns whether a converged or exact answer has a lagging site that is reachable. */
  boolean hasReachableLag() {
    return streamSettledAnswers()
        .map(ReceivedAnswer::line)
        .anyMatch(line -> !line.unreachableSites().containsAll(line.laggingSites()));
  }

  private Stream<ReceivedAnswer> streamSettledAnswers() {
    return answers.stream().filter(answer -> answer.line().converged() || answer.line().isExact());
  }

  Query toQuery(Scenario scenario) {
    return new Query(
        request.getThreshold(),
        allowLag,
        sentNanos,
        answers,
        request.scope(),
        request.restriction(),
        scenario.workload().hasTargets() && !repeated);
  }
}
