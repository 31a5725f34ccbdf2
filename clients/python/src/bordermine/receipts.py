"""Groups the rows of a frame into receipts, with the result or refusal of ``ingest``."""

import datetime
import json
import re
import unicodedata
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import compress
from typing import Any, TypedDict

import pandas as pd

from bordermine.cells import (
    CONTROL_CHARACTERS,
    FORMATTING,
    MISSING_VALUE,
    ItemFormatting,
    check_float_codes,
    check_items,
    format_code,
    format_item,
    format_value,
    get_column,
    normalize_item,
    normalize_text,
    read_text_column,
)
from bordermine.columns import (
    DATE_ADVICE,
    NO_COLUMN,
    UnusedColumn,
    check_no_numeric_dates,
    find_usual_columns,
    normalize_name,
)
from bordermine.dates import DateCell, Midnight, read_date_column
from bordermine.day_start import check_day_start, check_padded_dates
from bordermine.errors import create_input_error
from bordermine.keys import (
    find_other_date,
    find_other_site,
    get_unnamed_levels,
    has_only_text,
    has_text,
)
from bordermine.lists import parse_list
from bordermine.quantities import QuantityParser

_ID_SEPARATOR = "\x1f"
_TOTAL_LABEL = re.compile(r"((grand |sub)?totals?|sum):?", re.IGNORECASE)
_SIGNIFICANT_RECEIPT_COUNT = 20
_HALF_HOUR = datetime.timedelta(minutes=30)

# The site, date and id of a receipt.
_Key = tuple[str, datetime.date | None, str]
Receipts = dict[tuple[str, datetime.date | None], list[tuple[str, list[str]]]]


class ReceiptOptions(TypedDict, total=False):
    """How to read a frame. A column that is not given is found by name; ``"none"`` disables it."""

    site: str | None
    site_column: str | None
    date_column: str | None
    quantity_column: str | None
    ignore_columns: Sequence[str]
    where: Mapping[str, Any]
    item_separator: str | None
    null_value: str | None
    allow_float_codes: bool
    item_formatting: ItemFormatting | None
    time_zone: str | None
    date_order: str | None
    day_start: datetime.time | None
    midnight: Midnight | None


def read_receipts(
    frame: pd.DataFrame,
    basket_columns: Sequence[str],
    item_column: str,
    options: ReceiptOptions,
    cluster_sites: Collection[str] = (),
    keys_without_time: set[_Key] | None = None,
) -> Receipts:
    """Return the ids and items of the receipts of each site and date, sorted by id.

    ``keys_without_time`` gains the receipts without a time that release 0.3.0 would have moved.
    """
    if unknown := options.keys() - ReceiptOptions.__annotations__.keys():
        raise create_input_error(f"unexpected keyword arguments {sorted(unknown)}")
    if not basket_columns:
        raise create_input_error("basket_column must name at least one column")
    frame, unused_levels = _move_index(frame, basket_columns, options)
    roles, unused_names = _assign_roles(frame, [*basket_columns, item_column], options)
    frame = _select_rows(frame, basket_columns, roles.get("date_column"), options.get("where", {}))
    rows, has_lists = _read_items(frame, item_column, options)
    if len(frame) and not any(rows):
        raise create_input_error(f"column {item_column!r} has no values")
    key_columns = [*basket_columns, *filter(None, map(roles.get, ("site_column", "date_column")))]
    # A row without an item states a receipt only if it has an id, and its site and date.
    incomplete = _find_incomplete_rows(frame, key_columns, rows)
    frame = frame.loc[[not skipped for skipped in incomplete]]
    rows = [items for items, skipped in zip(rows, incomplete, strict=True) if not skipped]
    sites = _read_sites(frame, roles.get("site_column"), options, cluster_sites)
    date_column = roles.get("date_column")
    keys, dates = _read_keys(frame, basket_columns, date_column, sites, options)

    sales = frame.loc[[bool(items) for items in rows]]
    index_columns = _read_unused_levels(sales.index, unused_levels)
    sales = sales.assign(**index_columns)
    unused_names += index_columns
    sale_keys = [key for key, items in zip(keys, rows, strict=True) if items]
    sale_rows = [items for items in rows if items]
    day_start = options.get("day_start") or datetime.time()
    sale_dates = list(compress(dates, rows))
    if date_column is not None and day_start != datetime.time():
        date_texts = read_text_column(sales, date_column, is_code=False)
        check_day_start(
            day_start,
            date_column,
            list(zip(date_texts, sale_dates, strict=True)),
            ((name, _read_unused_column(sales, name)) for name in unused_names),
        )
    time_zone = options.get("time_zone")
    moves_dates = time_zone or day_start != datetime.time()
    if date_column is not None and moves_dates and options.get("midnight") is None:
        dated_keys = zip(sale_keys, sale_dates, strict=True)
        check_padded_dates(day_start, time_zone, date_column, dated_keys)
    if keys_without_time is not None and (
        day_start != datetime.time() or (time_zone and options.get("midnight") == "padding")
    ):
        keys_without_time.update(compress(keys, (not date.has_time for date in dates)))
    sort_keys = [(date, site, len(text), text) for site, date, text in sale_keys]
    for name in unused_names if sale_rows else ():
        column = UnusedColumn(name, _read_unused_column(sales, name), sale_rows)
        column.check_nested_values(roles)
        if "date_column" not in roles:
            column.check_not_dates()
        if "quantity_column" not in roles and name not in index_columns:
            column.check_not_quantities()
        column.check_not_key(sort_keys, basket_columns)
        if name not in options.get("where", {}):
            column.check_not_flag()
    if "date_column" not in roles:
        check_no_numeric_dates(sales, unused_names)
    key_names = [name for name in basket_columns if name not in _get_ignored_names(options)]
    if "date_column" not in roles and (
        evidence := find_other_date(sales, key_names, len(basket_columns) == 1)
    ):
        raise create_input_error(f"{evidence}, but the receipts would get none. {DATE_ADVICE}")
    if (
        "site_column" not in roles
        and sites
        and (
            evidence := find_other_site(
                sales, [*key_names, *index_columns], sites[0], cluster_sites
            )
        )
    ):
        raise create_input_error(
            f"{evidence}, but every receipt would be stored at {sites[0]!r}; pass site_column in"
            " place of site (if the frame has been loaded, expire its batches first), or"
            " site_column='none' to store them there"
        )

    # An item has a sum for each decimal mark.
    sums: dict[_Key, dict[str, tuple[int, int]]] = {key: {} for key in keys}
    parser = QuantityParser()
    quantities = _read_quantities(sales, roles.get("quantity_column"), parser)
    for key, items, quantity in zip(sale_keys, sale_rows, quantities, strict=True):
        totals = sums[key]
        for item in items:
            total = totals.get(item)
            totals[item] = (total[0] + quantity[0], total[1] + quantity[1]) if total else quantity
    names = {item for items in sale_rows for item in items}
    for name in names if options.get("null_value") is None else ():
        if name.lower() in ("total", "subtotal"):
            raise create_input_error(
                f"the item {name!r} may be a sum of other rows; pass null_value={name!r}, or"
                " null_value='' if it is a product"
            )
    check_items(names, options.get("null_value"), options.get("allow_float_codes", False))
    if not options.get("item_separator") and not has_lists:
        _check_not_joined(names, len(sale_keys) if len(set(sale_keys)) == len(sale_keys) else 0)
    receipts: Receipts = defaultdict(list)
    for (site, date, receipt_id), totals in sums.items():
        purchases = [item for item, total in totals.items() if parser.is_purchase(*total, item)]
        receipts[site, date].append((receipt_id, purchases))
    return {key: sorted(group) for key, group in receipts.items()}


def _move_index(
    frame: pd.DataFrame, basket_columns: Sequence[str], options: ReceiptOptions
) -> tuple[pd.DataFrame, dict[str, int]]:
    """Make columns of the index levels that have a name or a role.

    Also return the positions of the other unnamed levels in the new index, unless they are ignored.
    """
    named = [name for name in frame.index.names if name and name not in frame.columns]
    kept = [i for i, name in enumerate(frame.index.names) if name not in named]
    stated = {*basket_columns, options.get("site_column"), options.get("date_column")}
    stated.update(options.get("where", {}))
    unused_levels = {}
    for name, level in get_unnamed_levels(frame.index).items():
        if name in frame.columns:
            continue
        if name in stated:
            frame = frame.assign(**{name: frame.index.get_level_values(level)})
        elif name not in _get_ignored_names(options):
            unused_levels[name] = kept.index(level)
    return (frame.reset_index(named) if named else frame), unused_levels


def _read_unused_levels(index: "pd.Index[Any]", levels: Mapping[str, int]) -> dict[str, Any]:
    """Return the values of ``levels``, except an innermost one that numbers the rows."""
    columns = {}
    for name, level in levels.items():
        values = index.get_level_values(level)
        numbers_rows = level == index.nlevels - 1 and (
            pd.api.types.is_numeric_dtype(values) or all(str(value).isdigit() for value in values)
        )
        if not numbers_rows:
            columns[name] = values if has_only_text(values) else list(map(str, values))
    return columns


def _select_rows(
    frame: pd.DataFrame,
    basket_columns: Sequence[str],
    date_column: str | None,
    conditions: Mapping[str, Any],
) -> pd.DataFrame:
    """Drop empty rows, repeated headers, totals and the rows that fail ``conditions``."""
    frame = frame.dropna(how="all")
    if date_column is not None:
        dates = read_text_column(frame, date_column, is_code=False)
        total_labels = set(filter(_TOTAL_LABEL.fullmatch, set(dates)))
        frame = frame.loc[[text not in total_labels for text in dates]]
    ids = read_text_column(frame, basket_columns[0], is_code=False)
    header = list(map(normalize_name, frame.columns))

    def is_label_row(index: int) -> bool:
        cells = list(map(str, frame.iloc[index].dropna()))
        label = ids[index] or next(filter(None, cells), "")
        return bool(_TOTAL_LABEL.fullmatch(label)) or list(map(normalize_name, cells)) == header

    labels = {
        text
        for text in set(ids)
        if not text or _TOTAL_LABEL.fullmatch(text) or normalize_name(text) in header
    }
    frame = frame.loc[[text not in labels or not is_label_row(i) for i, text in enumerate(ids)]]
    for name, values in conditions.items():
        listed = values if pd.api.types.is_list_like(values) else [values]
        accepted = {normalize_text(format_value(value)).lower() for value in listed}
        cells = read_text_column(frame, name, is_code=False)
        frame = frame.loc[[cell.lower() in accepted for cell in cells]]
        if frame.empty:
            raise create_input_error(f"no row meets the condition of where for {name!r}")
    return frame


def _get_ignored_names(options: ReceiptOptions) -> Sequence[str]:
    ignored = options.get("ignore_columns", ())
    return [ignored] if isinstance(ignored, str) else ignored


def _assign_roles(
    frame: pd.DataFrame, stated_names: list[str], options: ReceiptOptions
) -> tuple[dict[str, str | None], list[str]]:
    """Return the column of each parameter, None if it is disabled, and the unused columns."""
    stated = {
        "site_column": options.get("site_column"),
        "date_column": options.get("date_column"),
        "quantity_column": options.get("quantity_column"),
    }
    reserved = {*stated_names, *stated.values(), *_get_ignored_names(options)}
    unused_names = [name for name in frame.columns if name not in reserved]
    roles: dict[str, str | None] = {}
    for parameter, name in stated.items():
        matches = find_usual_columns(unused_names, parameter)
        if name is None and len(matches) > 1:
            raise create_input_error(f"{parameter} may be any of {matches}; pass it")
        if name == NO_COLUMN and name not in frame.columns:
            roles[parameter] = None
        elif name is not None:
            roles[parameter] = name
            continue
        elif matches:
            roles[parameter] = matches[0]
        unused_names = [other for other in unused_names if other not in matches]
    return roles, unused_names


def _read_items(
    frame: pd.DataFrame, name: str, options: ReceiptOptions
) -> tuple[list[tuple[str, ...]], bool]:
    """Return the items of each row, and whether the cells are lists or printed lists."""
    column = get_column(frame, name)
    separator = options.get("item_separator")
    skipped = ("", options.get("null_value"))
    has_lists = False
    # The first text cell decides.
    has_printed_lists: bool | None = None

    def split_text(cell: str) -> Sequence[str]:
        nonlocal has_printed_lists
        items = None if separator == NO_COLUMN else parse_list(cell)
        if has_printed_lists is None:
            has_printed_lists = items is not None
        # Among plain cells, one value in brackets is a code.
        if items is None if has_printed_lists else items is not None and len(items) != 1:
            raise create_input_error(
                f"column {name!r} has both lists and other text, such as {cell[:60]!r}; write every"
                " cell as a list, or pass item_separator='none' if each is one item"
            )
        if has_printed_lists and items is not None:
            return items
        return [cell] if separator in (None, NO_COLUMN) else cell.split(separator)

    def split_cell(cell: Any) -> tuple[str, ...]:
        if isinstance(cell, Mapping):
            raise create_input_error(f"column {name!r} has a mapping; pass one row for each item")
        if not pd.api.types.is_list_like(cell):
            text = format_code(cell)
            cell = () if text in skipped else split_text(text)
        items = (format_item(value, options.get("item_formatting")) for value in cell)
        return tuple(item for item in items if item not in skipped)

    if column.dtype == object or isinstance(column.dtype, pd.ArrowDtype):
        has_lists = any(map(pd.api.types.is_list_like, column.tolist()))
    if has_lists:
        return list(map(split_cell, column.tolist())), True
    cells = read_text_column(frame, name, is_code=True)
    items = {cell: split_cell(cell) for cell in dict.fromkeys(cells)}
    return [items[cell] for cell in cells], bool(has_printed_lists)


def _find_incomplete_rows(
    frame: pd.DataFrame, key_columns: Iterable[str], rows: Sequence[Collection[str]]
) -> list[bool]:
    """Return for each row whether it lacks a part of its key. Such a row must have no item."""
    incomplete = [False] * len(frame)
    for name in key_columns:
        cells = read_text_column(frame, name, is_code=False)
        missing = set(filter(MISSING_VALUE.fullmatch, set(cells)))
        for index, cell in enumerate(cells if missing else ()):
            if cell in missing and rows[index]:
                raise create_input_error(
                    f"column {name!r} has no value at index {frame.index[index]}"
                )
            incomplete[index] |= cell in missing
    return incomplete


def _read_keys(
    frame: pd.DataFrame,
    basket_columns: Sequence[str],
    date_column: str | None,
    sites: list[str],
    options: ReceiptOptions,
) -> tuple[list[_Key], list[DateCell]]:
    """Return the key of each row, and the cells of ``date_column`` if there is one."""
    formatting = options.get("item_formatting")
    id_columns = [_read_id_column(frame, name, formatting) for name in basket_columns]
    if not options.get("allow_float_codes"):
        check_float_codes(set().union(*id_columns))
    for column in id_columns:
        _check_id_spelling(set(column))
    _check_not_labels(id_columns[0])
    ids = list(map(_ID_SEPARATOR.join, zip(*id_columns, strict=True)))
    if date_column is None:
        return list(zip(sites, [None] * len(ids), ids, strict=True)), []
    cells = read_date_column(
        frame,
        date_column,
        options.get("time_zone"),
        options.get("date_order"),
        options.get("midnight"),
    )
    day_start = options.get("day_start")
    if day_start is None:
        _check_midnight(
            (site, cell.local_time, receipt_id)
            for site, cell, receipt_id in zip(sites, cells, ids, strict=True)
            if cell.has_time
        )
    start = day_start or datetime.time()
    dates = (cell.get_date(start) for cell in cells)
    return list(zip(sites, dates, ids, strict=True)), cells


def _read_id_column(frame: pd.DataFrame, name: str, formatting: ItemFormatting | None) -> list[str]:
    """No frame shows whether the cluster has its ids with their direction marks and joiners."""
    cells = read_text_column(frame, name, is_code=True)
    if formatting == "keep":
        return cells
    ids = {}
    for text in set(cells):
        plain = text if text.isascii() else FORMATTING.sub("", text)
        if formatting is None and plain != text:
            raise create_input_error(
                f"the basket id {text!r} has invisible characters, which releases before 0.4.0"
                " stored; pass item_formatting='keep' if the cluster has its ids with them, or"
                " else item_formatting='remove'"
            )
        ids[text] = normalize_text(plain).strip(CONTROL_CHARACTERS)
        if ids[text] != text and MISSING_VALUE.fullmatch(ids[text]):
            index = frame.index[cells.index(text)]
            raise create_input_error(f"column {name!r} has no value at index {index}")
    return [ids[text] for text in cells]


def _check_id_spelling(distinct_ids: Collection[str]) -> None:
    for text in distinct_ids:
        if not text.isascii() and any(part.isdecimal() and not part.isascii() for part in text):
            raise create_input_error(f"the basket id {text!r} has non-ASCII digits; use 0 to 9")
    numbers = [text for text in distinct_ids if text.isdigit()]
    padded_length = max((len(text) for text in numbers if text[0] == "0"), default=0)
    if any((text[0] != "0" or text == "0") and len(text) < padded_length for text in numbers):
        raise create_input_error(
            "some basket ids have leading zeros that shorter ids lack, which may divide a receipt;"
            " use one spelling"
        )


def _check_not_labels(ids: Sequence[str]) -> None:
    distinct_ids = set(ids)
    labels = {text for text in distinct_ids if not re.search(r"\d", text)}
    # Random ids of letters and digits may lack digits in any row.
    only_numbers = all(text.isdigit() for text in distinct_ids - labels)
    if labels and only_numbers and 2 * sum(text in labels for text in ids) < len(ids):
        raise create_input_error(
            f"the basket id {min(labels)!r} is text among numbers, as in a second header, a note"
            " or a footer; drop such rows"
        )


def _read_sites(
    frame: pd.DataFrame, name: str | None, options: ReceiptOptions, cluster_sites: Collection[str]
) -> list[str]:
    site = options.get("site")
    if site is None and name is None and len(cluster_sites) == 1:
        (site,) = cluster_sites
    if (site is None and name is None) or (site and name and options.get("site_column")):
        raise create_input_error("pass exactly one of site and site_column")
    if name is None:
        return [site or ""] * len(frame)
    sites = read_text_column(frame, name, is_code=True)
    if not options.get("allow_float_codes"):
        check_float_codes(set(sites))
    spellings: dict[str, str] = {}
    for value in sorted(set(sites)):
        folded = unicodedata.normalize("NFKC", normalize_item(value)).lower().removesuffix(".")
        if spellings.setdefault(folded, value) != value:
            raise create_input_error(
                f"column {name!r} has both {spellings[folded]!r} and {value!r}; use one spelling"
            )
    if site is not None and len(spellings) > 1:
        raise create_input_error(
            f"site is {site!r}, but column {name!r} has {len(spellings)} sites; omit site, select"
            " one with where, or pass site_column='none' if the column names no sites"
        )
    # One value that names no site, such as the site's store number, does not route.
    if site is not None and sites and sites[0] != site and sites[0] in cluster_sites:
        raise create_input_error(
            f"site is {site!r}, but column {name!r} has the site {sites[0]!r}; omit site, or pass"
            " site_column='none' to store the rows at site"
        )
    return sites if site is None else [site] * len(frame)


def _check_midnight(lines: Iterable[tuple[str, datetime.datetime, str]]) -> None:
    """Refuse a receipt whose lines would be divided between two dates."""
    late_keys: set[_Key] = set()
    early_keys: set[_Key] = set()
    for site, time, receipt_id in lines:
        if time.hour == 23 and time.minute >= 30:
            late_keys.add((site, (time + _HALF_HOUR).date(), receipt_id))
        elif time.hour == 0 and time.minute <= 30:
            early_keys.add((site, time.date(), receipt_id))
    for _, _, receipt_id in late_keys & early_keys:
        raise create_input_error(
            f"receipt {receipt_id!r} has lines just before and after midnight; pass"
            " day_start=datetime.time(4) to keep them on the earlier date, or"
            " day_start=datetime.time(0) if they are two receipts"
        )


def _read_unused_column(frame: pd.DataFrame, name: str) -> list[str]:
    column = get_column(frame, name)
    if column.dtype == object or isinstance(column.dtype, pd.ArrowDtype):
        return [
            normalize_text(format_value(cell))
            if has_text(cell)
            else json.dumps(cell, default=_convert_nested, ensure_ascii=False, skipkeys=True)
            for cell in column.tolist()
        ]
    return read_text_column(frame, name, is_code=False)


def _convert_nested(value: Any) -> Any:
    if hasattr(value, "tolist"):
        return value.tolist()
    return list(value) if isinstance(value, set | frozenset) else str(value)


def _read_quantities(
    frame: pd.DataFrame, name: str | None, parser: QuantityParser
) -> list[tuple[int, int]]:
    """Return the quantities in millionths, so that a return cancels a weighed sale exactly."""
    if name is None:
        return [(1, 1)] * len(frame)
    # The values of a nullable type would be widened, and 30.1 + 20.2 would exceed 50.3.
    if getattr(get_column(frame, name).dtype, "numpy_dtype", None) == "float32":
        frame = frame[[name]].astype("float32")
    cells = read_text_column(frame, name, is_code=False)
    quantities: dict[str, tuple[int, int]] = {}
    for cell in set(cells):
        if (number := parser.parse_quantity(cell)) is None:
            raise create_input_error(
                f"the quantity {cell!r} at index {frame.index[cells.index(cell)]} is not a number;"
                " correct it, or pass quantity_column='none' to count every row"
            )
        quantities[cell] = number
    return [quantities[cell] for cell in cells]


def _check_not_joined(names: Collection[str], single_row_count: int) -> None:
    """``single_row_count`` is the number of receipts if each has one row, otherwise 0."""
    for name in names:
        for separator in re.findall(r"[,;|\t\n/+&:]| (?![,;|/+&:])", name[1:-1]):
            parts = name.split(separator)
            known = [parts[0].strip() in names, parts[-1].strip() in names]
            is_usual = separator in ",;|\t\n"
            if (
                (is_usual or any(known) or single_row_count >= _SIGNIFICANT_RECEIPT_COUNT)
                if single_row_count > 1
                else is_usual and all(known)
            ):
                raise create_input_error(
                    f"{name!r} may be several items; pass item_separator={separator!r}, or"
                    " item_separator='none' if it is one"
                )
