package io.bordermine.formats.schema;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;

/** What the name of a column without a role suggests. The first matching constant applies. */
public enum ColumnKind {
  /** A date or flag of a product or a person. */
  ATTRIBUTE(
      "birth\\w*|expir\\w*|best ?before|use by|sell by|valid (from|to|until)|signup|launch|returnable|refundable|marital|per day|to date"),
  ROW_TYPE(
      "\\w*status|return(s|ed)?|\\w*refund\\w*|(is)?void\\w*|(is)?return(ed|flag)?|\\w*cancel\\w*|revers(al|ed)|\\w*deleted"
          + "|^((transaction|trans|txn|line|record|sales?|order|receipt|doc|document|invoice) ?)?(type|kind|flag|state)$"),
  TILL(
      "(till|register|lane|terminal|kiosk)(id|no|nr|number)?|(pos|checkout|device) ?(id|no|nr|number|name)|^(pos|checkout|device)$"),
  /** Its negative numbers are no returns. */
  DISCOUNT(
      "\\w*discount\\w*|disc|coupon\\w*|promo\\w*|rebate|saving\\w*|margin|profit|tax\\w*|vat|tip|shipping|rounding"),
  QUANTITY("\\w*(quantit|qty)\\w*|units|pieces|pcs|count|items sold"),
  /** In a table without quantities, only its sign shows a return. */
  AMOUNT(
      "\\w*(price|amount|cost|total|revenue)|sales ?value|^(value|sales|net|gross|(net|gross) sales)$"),
  DATE(
      "\\w*(date|datetime|timestamp)(key|id)?|dt|ds|ts|day|^d$|\\w+ at|(event|sales?|order|txn|transaction) ?time"),

  /** Describes the item, the customer, the payment or the row. */
  DESCRIPTION(
      "(item|product|article|sku|lineitem|customer|client|member|household|user|payment)\\w*|\\w*(category|description)|barcode|ean|upc|gtin|plu|stockcode"
          + "|desc|department|dept|aisle|brand|manufacturer|maker|supplier|vendor|size|colou?r|weight|unit|uom|currency|loyalty|email|phone|age|gender"
          + "|country|tender|notes?|comments?|remarks?|week\\w*|time|hour|month|quarter|year|season"
          + "|^(|id|name|title|(line|row) ?(id|no|nr|num|number)?|index|index level \\d+|unnamed \\d+|col(umn)? ?\\d+)$"),
  UNKNOWN("(?!)");

  private static final Pattern WORD_BOUNDARY =
      Pattern.compile("[^\\p{L}\\p{N}]+|(?<=[a-z])(?=[A-Z])");

  /** Ends with the number's name or its unit, unlike {@code Price Zone} or {@code Cost Center}. */
  private static final Pattern NUMBER_NAME =
      Pattern.compile(
          ".*(price|amount|cost|total|revenue|value|sales|net|gross|paid|each|sold|quantity|qty|units|pieces|pcs|\\bcount|\\b(per|in|incl|excl?) .+"
              + "|\\b(due|aud|brl|cad|chf|cny|czk|dkk|eur|gbp|huf|inr|jpy|mxn|nok|pln|sek|usd|zar))");

  /** Matches whole words of a name in lower case. */
  private final Pattern words;

  ColumnKind(String words) {
    this.words = Pattern.compile("(?<![^ ])(" + words + ")(?![^ ])");
  }

  public static ColumnKind classifyName(String name) {
    String text = splitWords(name);
    return Arrays.stream(values())
        .filter(kind -> kind.words.matcher(text).find())
        .findFirst()
        .orElse(UNKNOWN);
  }

  /** Returns whether a column that is named after a number may have codes instead. */
  public static boolean namesCode(String name) {
    return !NUMBER_NAME.matcher(splitWords(name.replaceFirst("\\(.*", ""))).matches();
  }

  private static String splitWords(String name) {
    return WORD_BOUNDARY.matcher(name).replaceAll(" ").strip().toLowerCase(Locale.ROOT);
  }
}
