package io.bordermine.cli.options;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites the API fields in an error message as the options that set them. */
public final class OptionNames {
  /** The first alternative consumes quoted values, which are the user's own text. */
  private static final Pattern FIELD =
      Pattern.compile(
          """
          (?<![^\\s(]) (?: '[^']*' | "[^"]*"
            | timeoutMs \\s (?<millis>\\d+)
            | (?<field> min(?:Support|Count|Length|Confidence|Lift|Leverage|Conviction)
                | max(?:Antecedent|Consequent)?Length
                | maxLift | maxPValue | siteGroup | fromDate | toDate | excludeCategory | ^level | ^sites | ^weekdays
                | topK | allowLag | includeCategory | resumeToken | ^kind) (?![^\\s,;]))
          """,
          Pattern.COMMENTS);

  private OptionNames() {}

  public static String replaceFields(String message) {
    return FIELD
        .matcher(message)
        .replaceAll(match -> Matcher.quoteReplacement(formatOption(match)));
  }

  private static String formatOption(MatchResult match) {
    String millis = match.group("millis");
    if (millis != null) {
      return "--timeout-seconds "
          + new BigDecimal(millis).movePointLeft(3).stripTrailingZeros().toPlainString();
    }
    String field = match.group("field");
    return field == null
        ? match.group()
        : "--" + field.replaceAll("[A-Z]", "-$0").toLowerCase(Locale.ROOT);
  }
}
