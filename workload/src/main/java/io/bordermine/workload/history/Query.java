package io.bordermine.workload.history;

import io.bordermine.core.Threshold;
import java.util.List;

/**
 * One query and the answers of its stream, in order.
 *
 * @param allowLag {@code none}, {@code slow} or {@code unreachable}
 */
public record Query(
    Threshold threshold, String allowLag, long sentNanos, List<ReceivedAnswer> answers) {}
