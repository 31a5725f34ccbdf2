package io.bordermine.site.ingestion;

import io.bordermine.core.BordermineException;
import io.bordermine.core.ErrorCode;
import io.bordermine.server.Requests;
import io.bordermine.site.CommittedLog;
import io.bordermine.site.log.format.BatchSummary;
import io.bordermine.site.log.format.ReceiptSummary;
import io.bordermine.site.log.format.RecordHeader;
import io.bordermine.site.log.index.LogIndex;
import io.bordermine.site.log.wire.Transition;
import io.bordermine.site.partitions.DayRange;
import io.javalin.http.Context;
import java.io.IOException;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Writes committed operations and batches of one copy as JSON lines. */
final class LogListing {
  private static final JsonFactory NDJSON = JsonFactory.builder().rootValueSeparator("").build();

  private final LogIndex index;
  private final long committedSequence;
  private final Context context;

  LogListing(IngestionService site, Context context) {
    CommittedLog.State state = site.getLog().getState();
    if (state.committed() == null) {
      throw new BordermineException(
          ErrorCode.UNAVAILABLE,
          "site " + site.getSite() + " is not serving: " + state.describeUnavailability());
    }
    index = site.getLog().getIndex();
    committedSequence = state.committed().sequence();
    this.context = context;
  }

  void writeOperations(long firstSequence, Predicate<RecordHeader> filter) throws IOException {
    JsonGenerator json = startReply();
    long baseSequence = index.getBase().getSequence();
    for (long sequence = Math.max(firstSequence, baseSequence + 1);
        sequence <= committedSequence;
        sequence++) {
      RecordHeader header = index.getHeader(sequence);
      // A relocation stands for its batch's insert once that has been dropped.
      boolean repeatsInsert = header.isInsert() && header.getEndedSequence() > baseSequence;
      boolean repeatsExpiry = header.getTransition() == Transition.TRANSITION_PURGE;
      if (!repeatsInsert && !repeatsExpiry && filter.test(header)) {
        startLine(json, sequence, header, header.summary().getChangedCount());
        if (header.getTransition() == Transition.TRANSITION_REINSERT) {
          json.writeBooleanProperty("reinserted", true);
        }
        ReceiptSummary receipts = header.summary().receipts();
        if (!receipts.revisions().isEmpty()) {
          json.writeNumberProperty("replacedCount", receipts.getReplacedCount())
              .writeNumberProperty("removedCount", receipts.getRemovedCount());
        }
        json.writeEndObject().writeRaw('\n');
      }
    }
    // Not after a failure: a normal end would make a truncated list look complete.
    json.close();
  }

  /** Returns whether {@code header} is an expiry that no reinsertion has undone. */
  boolean isCurrentExpiry(RecordHeader header) {
    return !header.entersWindow()
        && (header.insertSequence() <= index.getBase().getSequence()
            || header.equals(index.findRemovalAt(header.insertSequence(), committedSequence)));
  }

  /** Selects the batches of an inclusive range of days whose id has one of any {@code prefixes}. */
  record Filter(long firstDay, long lastDay, List<String> prefixes) {
    boolean matchesBatch(RecordHeader header) {
      return header.epochDay() >= firstDay
          && header.epochDay() <= lastDay
          && (prefixes.isEmpty() || prefixes.stream().anyMatch(header.batchId()::startsWith));
    }
  }

  void writeLiveBatches(Filter filter) throws IOException {
    JsonGenerator json = startReply();
    for (long sequence :
        index.findLiveInsertsAt(filter.firstDay, filter.lastDay, committedSequence)) {
      RecordHeader insert = index.getHeader(sequence);
      if (filter.matchesBatch(insert)) {
        writeLiveBatch(json, insert);
      }
    }
    json.close();
  }

  /** Writes the last operation of one batch. */
  void writeBatch(String batchId) throws IOException {
    RecordHeader insert = index.findInsertAt(batchId, committedSequence);
    if (insert == null) {
      throw new BordermineException(ErrorCode.NOT_FOUND, "the site has no batch " + batchId);
    }
    JsonGenerator json = startReply();
    RecordHeader expiry = index.findRemovalAt(insert.getSequence(), committedSequence);
    if (expiry == null) {
      writeLiveBatch(json, insert);
    } else {
      startLine(json, expiry.getSequence(), expiry, expiry.summary().basketCount())
          .writeEndObject()
          .writeRaw('\n');
    }
    json.close();
  }

  private void writeLiveBatch(JsonGenerator json, RecordHeader insert) {
    BatchSummary summary = insert.summary();
    startLine(
            json,
            insert.getFirstSequence(),
            insert,
            index.countRemainingBasketsAt(insert, committedSequence))
        .writeNumberProperty("requestCount", summary.getRequestCount())
        .writeStringProperty("contentHash", HexFormat.of().toHexDigits(summary.contentHash()));
    if (index.awaitsActivationAt(insert, committedSequence)) {
      json.writeBooleanProperty("staged", true);
    }
    if (index.isOutdatedAt(insert, committedSequence)) {
      json.writeBooleanProperty("outdated", true);
    }
    if (summary.receipts().hasIds()) {
      json.writeStringProperty(
          "receiptHash", HexFormat.of().toHexDigits(summary.receipts().hash()));
    }
    json.writeEndObject().writeRaw('\n');
  }

  private JsonGenerator startReply() throws IOException {
    return NDJSON.createGenerator(
        ObjectWriteContext.empty(), Requests.openDownload(context, "application/x-ndjson"));
  }

  private static JsonGenerator startLine(
      JsonGenerator json, long sequence, RecordHeader header, int basketCount) {
    json.writeStartObject()
        .writeNumberProperty("sequence", sequence)
        .writeStringProperty("type", header.entersWindow() ? "insert" : "expire")
        .writeStringProperty("batchId", header.batchId())
        .writeNumberProperty("basketCount", basketCount);
    LocalDate date = DayRange.toDate(header.epochDay());
    return date == null
        ? json.writeNullProperty("date")
        : json.writeStringProperty("date", date.toString());
  }
}
