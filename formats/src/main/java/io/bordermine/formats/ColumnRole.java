package io.bordermine.formats;

import java.util.Arrays;
import java.util.Locale;
import java.util.regex.Pattern;

/** The meaning of a table column, with the names that usually denote it. */
public enum ColumnRole {
  BASKET(
      "(basket|transaction|trans|txn|receipt|order|invoice|bill|ticket|cart)(id|no|nr|num|number)?|tid"),
  ITEM(
      "(item|product|article|sku)(id|no|nr|number|code|name|description)?|stockcode|barcode|ean|upc|gtin|plu"),
  SITE("(site|store|shop|branch|outlet)(id|no|nr|number|code|name)?"),
  DATE(
      "(transaction|receipt|order|invoice|bill|ticket|sales?|purchase|business)?(date|datetime|timestamp)"),
  QUANTITY("(item|line|order|sales?)?(quantity|qty)(sold)?"),
  /** A time that a {@link DayRule} converts to the date. */
  TIME("(?!)"),
  /** A column that may have its value only in the first row of a basket. */
  FILL("(?!)"),
  /** A column whose value belongs to the whole basket. It may have another role too. */
  TAG("(?!)"),
  /** The amount of a line. It may be the quantity too. */
  VALUE("(?!)"),
  IGNORE("(?!)");

  private final Pattern usualNames;

  ColumnRole(String usualNames) {
    this.usualNames = Pattern.compile(usualNames);
  }

  /** Removes the differences between {@code Order #}, {@code order_} and {@code ORDER}. */
  public static String normalizeName(String name) {
    StringBuilder normalized = new StringBuilder();
    for (int index = 0; index < name.length(); index++) {
      if (Character.isLetterOrDigit(name.charAt(index))) {
        normalized.append(Character.toLowerCase(name.charAt(index)));
      }
    }
    return normalized.toString();
  }

  public static boolean hasUsualName(String name) {
    String normalizedName = normalizeName(name);
    return Arrays.stream(values()).anyMatch(role -> role.isUsualName(normalizedName));
  }

  public boolean isUsualName(String normalizedName) {
    return usualNames.matcher(normalizedName).matches();
  }

  public String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String getOption() {
    return this == FILL ? "--fill-down" : "--" + getLabel() + "-column";
  }
}
