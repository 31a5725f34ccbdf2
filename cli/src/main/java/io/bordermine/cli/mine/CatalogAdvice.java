package io.bordermine.cli.mine;

import io.bordermine.core.BordermineException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Replaces advice to pass an option that {@code mine} lacks, or applies to the baskets. */
final class CatalogAdvice {
  private static final Pattern OPTION =
      Pattern.compile(
          "pass --(?:(?<field>code|name|category)-column(?<columns> with .*)?|(?<name>encoding|header-rows|footer-rows).*)$");

  private CatalogAdvice() {}

  static BordermineException replaceOptions(BordermineException error) {
    Matcher option = OPTION.matcher(String.valueOf(error.getMessage()));
    if (!option.find()) {
      return error;
    }
    String advice;
    if (option.group("field") != null) {
      String columns = option.group("columns");
      advice =
          "rename %s to '%s'"
              .formatted(
                  columns == null ? "that column" : columns.substring(" with ".length()),
                  option.group("field"));
    } else {
      advice =
          option.group("name").equals("encoding")
              ? "save the catalog as UTF-8"
              : "remove the row from the catalog";
    }
    return new BordermineException(
        error.getCode(), option.replaceFirst(Matcher.quoteReplacement(advice)));
  }
}
