package io.bordermine.formats.validation;

import io.bordermine.counting.BasketBatch;
import io.bordermine.formats.InputException;
import io.bordermine.formats.parsing.BatchDecoder;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Leading lines whose values the sample does not repeat. They are baskets if the file has each
 * value beside some other item, which a repeated title never is.
 */
public final class TitleCandidate {
  private final Set<String> values;
  private final Set<String> unconfirmedValues;
  private final InputException error;

  TitleCandidate(List<String> values, InputException error) {
    this.values = Set.copyOf(values);
    this.unconfirmedValues = new HashSet<>(values);
    this.error = error;
  }

  InputException getError() {
    return error;
  }

  public void addBatch(BasketBatch batch) {
    if (unconfirmedValues.isEmpty()) {
      return;
    }
    String[] names = batch.itemNames();
    for (int basket = 0; basket < batch.getBasketCount(); basket++) {
      int start = batch.offsets()[basket];
      for (int index = start; index < batch.offsets()[basket + 1]; index++) {
        String name = names[batch.items()[index]];
        if (unconfirmedValues.contains(name)
            && !values.containsAll(BatchDecoder.decodeItems(batch, basket))) {
          unconfirmedValues.remove(name);
        }
      }
    }
  }

  public void checkRefuted() {
    if (!unconfirmedValues.isEmpty()) {
      throw error;
    }
  }
}
