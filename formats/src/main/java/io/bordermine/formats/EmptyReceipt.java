package io.bordermine.formats;

import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * A receipt that has lines but no purchase, such as one that was wholly returned.
 *
 * @param id as in {@link BasketChunk#basketIds}
 */
public record EmptyReceipt(@Nullable String site, @Nullable LocalDate date, String id) {}
