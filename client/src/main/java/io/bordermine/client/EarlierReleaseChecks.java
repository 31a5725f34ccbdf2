package io.bordermine.client;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The refusals of destructive writes that a site of release 0.5.0 does not make itself. */
record EarlierReleaseChecks(SiteLoader loader, SiteWrites writes) {
  void checkEmptiedDates(Load load, List<PartitionInput> inputs) {
    Map<String, Object> parameters = load.createParameters();
    if (load.getOperation() != Load.Operation.OVERWRITE
        || parameters.containsKey("allowEmptyDates")
        || writes.issuesFences()) {
      return;
    }
    LocalDate toDate = (LocalDate) parameters.get("toDate");
    // A small input that is spread over all sites leaves some without a share.
    List<@Nullable LocalDate> filledDates =
        inputs.stream()
            .filter(input -> input.basketCount() > 0 || parameters.containsKey("claim"))
            .<@Nullable LocalDate>map(PartitionInput::date)
            .toList();
    for (PartitionEntry stored :
        loader.listPartitions((LocalDate) parameters.get("fromDate"), toDate)) {
      if (stored.basketCount() > 0
          && (stored.date() == null) == (toDate == null)
          && !filledDates.contains(stored.date())) {
        throw new BordermineException(
            ErrorCode.BATCH_CONFLICT,
            ("site %s, %s: its %d baskets would be removed, because the input has no basket for that date; to empty"
                    + " such dates, pass --allow-empty-dates (allowEmptyDates=true)")
                .formatted(
                    writes.site(),
                    Objects.toString(stored.date(), "no date"),
                    stored.basketCount()));
      }
    }
  }

  void checkSingleDate(String receiptId, @Nullable LocalDate fromDate, @Nullable LocalDate toDate) {
    if ((fromDate != null && toDate != null) || writes.issuesFences()) {
      return;
    }
    List<@Nullable LocalDate> dates =
        loader.eraseReceipt(receiptId, fromDate, toDate, true).dates();
    if (dates.size() > 1) {
      throw new BordermineException(
          ErrorCode.BATCH_CONFLICT,
          ("site %s has a receipt '%.100s' on each of %d dates %s, and has erased none; name the date with --date"
                  + " (fromDate and toDate), or pass --all-dates (allDates=true) to erase them all")
              .formatted(writes.site(), receiptId, dates.size(), dates));
    }
  }
}
