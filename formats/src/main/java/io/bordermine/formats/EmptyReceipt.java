package io.bordermine.formats;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * A receipt that has lines but no purchase.
 *
 * @param id as in {@link BasketChunk#basketIds}
 * @param isReturn whether the quantities of an item sum below zero. The lines are then only a part
 *     of a receipt; otherwise they void it.
 */
public record EmptyReceipt(
    @Nullable String site, @Nullable LocalDate date, String id, boolean isReturn) {}
