package io.bordermine.workload.oracle;

import io.bordermine.workload.generator.Baskets;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The contents of the batches that clients sent. Implementations are thread-safe. */
public interface BatchSource {
  /** The code of every item name that is in no batch. */
  int UNKNOWN_ITEM = 0;

  Baskets getBatch(String site, String batchId);

  LocalDate getDate(String site, String batchId);

  /** Returns the tags of each basket of the batch. */
  List<Map<String, String>> getTags(String site, String batchId);

  /** Returns the millionths of each item of the batch, or null if it has no amounts. */
  long @Nullable [] getAmounts(String site, String batchId);

  /** Returns the positive code that batches use for {@code name}, or {@link #UNKNOWN_ITEM}. */
  int getItemCode(String name);

  String getItemName(int code);
}
