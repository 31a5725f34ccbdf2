package io.bordermine.systemtests.loading.model;

import java.util.regex.Pattern;

/** A reason to refuse a command, with the deciding option or cause that its message must name. */
public enum Refusal {
  OTHER_ITEMS("replace"),
  OTHER_SNAPSHOT("replace.dates|expire"),
  OTHER_KIND("additional|source|replace.dates"),
  OTHER_ID_FIELDS("id.fields"),
  MIXED_IDS("different numbers of values"),
  OTHER_CLAIM("spread"),
  OTHER_DAY_RULE("change.day.rule"),
  OTHER_DATING("change.day.rule"),
  EARLIER_BASKETS("additional"),
  EQUAL_BASKETS("additional"),
  SOURCE_IN_USE("source"),
  BATCH_ID_IN_USE("batch"),
  OVERWRITTEN_DATE("additional"),
  UNDATED_BESIDE_DATED("undated|without a date"),
  UNCONFIRMED_DATE("adopt"),
  DATE_NOT_NAMED("is dated|outside|needs|fromDate|date="),
  OUTSIDE_WINDOW("window|accepts"),
  RETAINED_BASKETS("retained reinsert"),
  RETIRED_SITE("retired"),
  SHARED_RECEIPTS("force"),
  UNKNOWN_BATCH("batch");

  private final String pattern;

  Refusal(String pattern) {
    this.pattern = pattern;
  }

  public boolean isNamedBy(String message) {
    return Pattern.compile(pattern).matcher(message).find();
  }
}
