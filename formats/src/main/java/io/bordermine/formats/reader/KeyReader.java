package io.bordermine.formats.reader;

import io.bordermine.core.BordermineException;
import io.bordermine.core.TextNormalization;
import io.bordermine.core.plan.TagRules;
import io.bordermine.formats.BasketChunk;
import io.bordermine.formats.CellValues;
import io.bordermine.formats.ColumnRole;
import io.bordermine.formats.InputException;
import io.bordermine.formats.InputSettings;
import io.bordermine.formats.RowCondition;
import io.bordermine.formats.parsing.DateParser;
import io.bordermine.formats.schema.IdColumn;
import io.bordermine.formats.schema.TableLayout;
import io.bordermine.formats.validation.BasketIdCheck;
import io.bordermine.formats.validation.DuplicateReceiptCheck;
import io.bordermine.formats.validation.FloatCodeCheck;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads and validates the site, date and basket id in the rows of one file. */
final class KeyReader {
  private final TableLayout layout;
  private final InputSettings settings;
  private final ReceiptGrouper grouper;
  private final int[] idColumns;
  private final BasketIdCheck[] idChecks;
  private final FloatCodeCheck floatCodeCheck;

  /** A column without a role that has the time of day of a detected date column. */
  private final @Nullable String unassignedTimeColumn;

  private final Set<String> sites = new HashSet<>();
  private final Map<String, String> sitesByFoldedName = new HashMap<>();

  // The key of the previous row, which needs no second validation.
  private final String[] idValues;
  private @Nullable String basketId;
  private @Nullable String site;
  private @Nullable String dateText;
  private int dateCode = DateParser.NO_DATE;
  private int saleTime = DateParser.NO_SALE_TIME;

  KeyReader(
      TableLayout layout,
      List<IdColumn> idColumns,
      InputSettings settings,
      ReceiptGrouper grouper,
      @Nullable String unassignedTimeColumn) {
    this.layout = layout;
    this.settings = settings;
    this.grouper = grouper;
    this.idColumns = idColumns.stream().mapToInt(IdColumn::index).toArray();
    this.unassignedTimeColumn =
        settings.isStated(ColumnRole.DATE) || settings.isStated(ColumnRole.TIME)
            ? null
            : unassignedTimeColumn;
    idChecks =
        idColumns.stream()
            .map(column ->
                new BasketIdCheck(layout.header().get(column.index()), idColumns.size() == 1))
            .toArray(BasketIdCheck[]::new);
    idValues = new String[idColumns.size()];
    floatCodeCheck = new FloatCodeCheck(settings.exponentsAllowed());
  }

  /** Selects the basket of a row that meets the row filter. */
  void selectBasket(List<?> cells, int flags) {
    readBasketId(cells);
    String nextSite = readSite(cells);
    if (layout.dateColumn() >= 0) {
      readDate(cells, nextSite);
    }
    site = nextSite;
    grouper.selectBasket(dateCode, nextSite, basketId, flags);
  }

  /**
   * Returns the {@link DateParser#getSaleTime} of the selected row, unless a column has the hour.
   */
  int getSaleTime() {
    return layout.tagColumns().containsKey(TagRules.HOUR) ? DateParser.NO_SALE_TIME : saleTime;
  }

  /** Returns a hash of the selected site and basket id. */
  long getBasketHash() {
    return DuplicateReceiptCheck.hashText(Objects.hashCode(site), String.valueOf(basketId));
  }

  /** Adds the flags of a skipped row to its basket. Such a row need not have a valid key. */
  void flagBasket(List<?> cells, int flags) {
    if (!hasCompleteKey(cells)) {
      return;
    }
    String rowSite = layout.siteColumn() < 0 ? "" : cells.get(layout.siteColumn()).toString();
    int rowDateCode = DateParser.NO_DATE;
    if (layout.dateColumn() >= 0) {
      // The parser's last time no longer belongs to dateText.
      dateText = null;
      try {
        rowDateCode = grouper.getDateParser().parseDate(getDateText(cells, rowSite), rowSite);
      } catch (BordermineException _) {
        // An accepted row with this site and date would be refused.
        return;
      }
    }
    String id =
        IntStream.of(idColumns)
            .mapToObj(column -> removeFormatting(cells.get(column).toString()))
            .collect(Collectors.joining(String.valueOf(BasketChunk.ID_SEPARATOR)));
    grouper.selectBasket(rowDateCode, rowSite, id, flags);
  }

  /** Returns whether a row has a basket id, and any site and date. */
  boolean hasCompleteKey(List<?> cells) {
    for (int column : idColumns) {
      if (isMissing(cells.get(column).toString())) {
        return false;
      }
    }
    return idColumns.length > 0
        && (layout.siteColumn() < 0 || !isMissing(cells.get(layout.siteColumn()).toString()))
        && (layout.dateColumn() < 0 || !isMissing(cells.get(layout.dateColumn()).toString()));
  }

  /** Checks the keys of all rows. */
  void checkKeys() {
    floatCodeCheck.checkExponents();
    if (!settings.hasOnlyDataRows()) {
      Arrays.stream(idChecks).forEach(BasketIdCheck::checkWords);
    }
  }

  private void readBasketId(List<?> cells) {
    boolean changed = false;
    for (int index = 0; index < idColumns.length; index++) {
      Object cell = cells.get(idColumns[index]);
      if (!cell.equals(idValues[index])) {
        String value =
            requireValue(
                cell instanceof String text ? removeFormatting(text) : cell,
                idColumns[index],
                ColumnRole.BASKET);
        idChecks[index].addId(value);
        floatCodeCheck.addCode(value);
        idValues[index] = value;
        changed = true;
      }
    }
    if (changed) {
      basketId =
          idValues.length == 1
              ? idValues[0]
              : String.join(String.valueOf(BasketChunk.ID_SEPARATOR), idValues);
    }
  }

  private String readSite(List<?> cells) {
    Object cell = layout.siteColumn() < 0 ? "" : cells.get(layout.siteColumn());
    if (site != null && cell.equals(site)) {
      return site;
    }
    if (layout.siteColumn() < 0) {
      return "";
    }
    String value = requireValue(cell, layout.siteColumn(), ColumnRole.SITE);
    if (sites.add(value)) {
      floatCodeCheck.addCode(value);
      String other = sitesByFoldedName.put(CellValues.foldSpelling(value), value);
      if (other != null) {
        throw new InputException(
            "the site column has both '%s' and '%s'; use one spelling".formatted(other, value));
      }
    }
    return value;
  }

  private void readDate(List<?> cells, String nextSite) {
    String text = getDateText(cells, nextSite);
    boolean sameSite = nextSite.equals(site);
    if (sameSite && text.equals(dateText)) {
      return;
    }
    requireValue(cells.get(layout.dateColumn()), layout.dateColumn(), ColumnRole.DATE);
    DateParser parser = grouper.getDateParser();
    dateCode = parser.parseDate(text, nextSite);
    saleTime = parser.getSaleTime();
    dateText = text;
    if (!sameSite
        && unassignedTimeColumn != null
        && !parser.getDayRule(nextSite).startsAtMidnight()) {
      throw new InputException(
          ("the site's day start could change the dates; pass --time-column '%s,%s' if these are the time of"
                  + " the sale, or --date-column '%1$s' if that is already the business date")
              .formatted(layout.header().get(layout.dateColumn()), unassignedTimeColumn));
    }
  }

  private String getDateText(List<?> cells, String rowSite) {
    String date = cells.get(layout.dateColumn()).toString();
    return layout.timeColumn() < 0 || date.isEmpty()
        ? date
        : DateParser.joinDateAndTime(
            date,
            cells.get(layout.timeColumn()).toString(),
            grouper.getDateParser().getDayRule(rowSite).dayStart());
  }

  private String requireValue(Object cell, int column, ColumnRole role) {
    if (cell instanceof String value && !isMissing(value)) {
      return value;
    }
    throw new InputException(
        "the %s column '%s' has no value; pass --where '%2$s!=%s' to skip such rows, or --footer-rows N if they are the last N%s%s"
            .formatted(
                role.getLabel(),
                layout.header().get(column),
                RowCondition.formatValue(cell.toString()),
                idColumns.length > 0 && cell.equals("")
                    ? ", or list it in --fill-down if only the first row of each basket has it"
                    : "",
                role == ColumnRole.BASKET ? "" : ", or pass " + role.getOption() + " none"));
  }

  private static boolean isMissing(String value) {
    return (value.isEmpty() || !Character.isDigit(value.charAt(value.length() - 1)))
        && CellValues.MISSING_VALUE.matcher(value).matches();
  }

  private static String removeFormatting(String id) {
    return TextNormalization.hasFormatting(id) ? TextNormalization.removeFormatting(id) : id;
  }
}
