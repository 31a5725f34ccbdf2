package io.bordermine.workload.replay;

import java.util.Comparator;
import java.util.List;

/**
 * The wait in one of the coordinator's stages, over the queries that report their stages.
 *
 * @param tailMeanMillis the mean over the slowest 2% of those queries
 */
record StageWait(String stage, Distribution millis, double tailMeanMillis) {
  private static final int TAIL_DIVISOR = 50;

  static List<StageWait> summarizeStages(List<QuerySample> samples) {
    List<QuerySample> slowestFirst =
        samples.stream()
            .filter(sample -> !sample.getStageMillis().isEmpty())
            .sorted(Comparator.comparingDouble(QuerySample::getExactMillis).reversed())
            .toList();
    return slowestFirst.stream()
        .flatMap(sample -> sample.getStageMillis().keySet().stream())
        .distinct()
        .sorted()
        .map(stage -> summarizeStage(stage, slowestFirst))
        .toList();
  }

  private static StageWait summarizeStage(String stage, List<QuerySample> slowestFirst) {
    List<Double> millis =
        slowestFirst.stream()
            .map(sample -> sample.getStageMillis().getOrDefault(stage, 0.0))
            .toList();
    return new StageWait(
        stage,
        Distribution.summarizeValues(millis, Double::doubleValue),
        millis.stream()
            .limit(Math.ceilDiv(millis.size(), TAIL_DIVISOR))
            .mapToDouble(Double::doubleValue)
            .average()
            .orElseThrow());
  }
}
