package io.bordermine.client;

import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of {@link SiteLoader#eraseReceipt}.
 *
 * @param basketCount the baskets that have left the window
 * @param dates those that have the receipt; null stands for the undated partition
 * @param offlineNodes those that will remove it when they return
 */
public record ErasureReply(
    long basketCount, List<@Nullable LocalDate> dates, List<String> offlineNodes) {}
