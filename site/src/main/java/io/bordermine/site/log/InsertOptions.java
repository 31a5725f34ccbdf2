package io.bordermine.site.log;

import org.jspecify.annotations.Nullable;

/**
 * How an insert treats the batches of its date.
 *
 * @param additional whether new receipts are known to differ from the baskets that have no ids
 * @param checkIdSpellings whether a new receipt is a conflict if its id differs only in invisible
 *     characters from one in the window
 * @param partCount with {@link Mode#REPLACE_DATES}, the number of staged batches, whose ids are the
 *     insert's with {@code .1}, {@code .2} and so on
 */
public record InsertOptions(
    Mode mode,
    boolean additional,
    boolean checkIdSpellings,
    int partCount,
    @Nullable InsertCondition condition) {
  public static final InsertOptions DEFAULT = new InsertOptions(Mode.ADD, false, 0);

  public InsertOptions(Mode mode, boolean additional, int partCount) {
    this(mode, additional, false, partCount, null);
  }

  /** The kinds of insert. */
  public enum Mode {
    /** A receipt with other items is a conflict. */
    ADD,
    /** A receipt with other items replaces the one in the window, and one with none removes it. */
    REPLACE_RECEIPTS,
    /** The batch is stored, but enters the window only as a part of {@link #REPLACE_DATES}. */
    STAGE,
    /** The batch and its parts become the whole content of their dates. */
    REPLACE_DATES
  }
}
