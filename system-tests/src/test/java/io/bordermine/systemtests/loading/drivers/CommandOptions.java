package io.bordermine.systemtests.loading.drivers;

import io.bordermine.systemtests.loading.model.Command;
import io.bordermine.systemtests.loading.model.Command.Adoption;
import io.bordermine.systemtests.loading.model.Command.Expiry;
import java.util.LinkedHashMap;
import java.util.Map;

/** The options of expiry and adoption, by the names of Python's parameters. */
final class CommandOptions {
  private CommandOptions() {}

  static Map<String, Object> getOptions(Expiry expiry) {
    Map<String, Object> options = createSiteOption(expiry);
    if (expiry.range() != null) {
      options.put("from_date", expiry.range().from().toString());
      options.put("to_date", expiry.range().to().toString());
    }
    options.put("source", expiry.source());
    options.put("batch_id", expiry.batchId());
    options.put(
        "all_dates", expiry.range() == null && expiry.source() == null && expiry.batchId() == null);
    options.put("force", expiry.isForced());
    options.values().removeIf(value -> value == null || value.equals(false));
    return options;
  }

  static Map<String, Object> getOptions(Adoption adoption) {
    Map<String, Object> options = createSiteOption(adoption);
    options.put("from_date", adoption.fromDate().toString());
    if (!adoption.idFields().isEmpty()) {
      options.put("id_fields", String.join(",", adoption.idFields()));
    }
    return options;
  }

  private static Map<String, Object> createSiteOption(Command command) {
    return new LinkedHashMap<>(
        command.sites().size() == 1 ? Map.of("site", command.sites().getFirst()) : Map.of());
  }
}
