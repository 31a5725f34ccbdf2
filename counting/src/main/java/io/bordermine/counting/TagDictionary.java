package io.bordermine.counting;

import io.bordermine.core.plan.TagRules;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Numbers the values of each tag, and refuses what is invalid or beyond the limits of {@link
 * TagRules}.
 */
public final class TagDictionary {
  private final Map<String, Map<String, Integer>> codesByName = new HashMap<>();

  /** Returns the code of {@code value}. A tag's codes start at 1. */
  public int encodeValue(String name, String value) {
    Map<String, Integer> codes = codesByName.computeIfAbsent(name, _ -> new LinkedHashMap<>());
    Integer code = codes.get(value);
    if (code != null) {
      return code;
    }
    TagRules.checkValue(TagRules.checkName(name), value);
    TagRules.checkCounts(name, codesByName.size(), codes.size() + 1);
    codes.put(value, codes.size() + 1);
    return codes.size();
  }

  List<String> listValues(String name) {
    return List.copyOf(codesByName.getOrDefault(name, Map.of()).keySet());
  }
}
