package io.bordermine.site.border.counters;

import java.util.ArrayDeque;
import java.util.Deque;

/** Adds many reports. It merges those of similar size, so that the total cost is not quadratic. */
public final class ReportSum {
  /** Partial sums, the smallest on top. */
  private final Deque<Report> stack = new ArrayDeque<>();

  public void add(Report report) {
    Report sum = report;
    while (!stack.isEmpty() && stack.getFirst().getByteSize() <= 2 * sum.getByteSize()) {
      sum = stack.pop().add(sum);
    }
    stack.push(sum);
  }

  public long countExcesses() {
    return stack.stream().mapToLong(report -> report.excesses().size()).sum();
  }

  public long getByteSize() {
    return stack.stream().mapToLong(Report::getByteSize).sum();
  }

  public Report computeSum() {
    Report sum = stack.stream().reduce(Report.EMPTY, Report::add);
    stack.clear();
    stack.push(sum);
    return sum;
  }
}
