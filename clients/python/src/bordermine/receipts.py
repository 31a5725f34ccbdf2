"""Groups the rows of a frame into receipts, by the columns that the caller names."""

import datetime
import logging
import math
import re
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from decimal import Decimal
from itertools import compress
from typing import Any, Literal, NamedTuple, TypedDict

import pandas as pd

from bordermine.cells import (
    TOTAL_ITEM,
    ItemFormatting,
    NullValues,
    check_float_codes,
    check_items,
    format_code,
    format_item,
    format_value,
    get_column,
    list_null_values,
    normalize_name,
    normalize_text,
    read_text_column,
)
from bordermine.columns import check_unassigned_columns, classify_name
from bordermine.conditions import fold_value, match_cell
from bordermine.dates import DayRule, read_business_dates, read_dates
from bordermine.errors import create_input_error
from bordermine.ids import BasketColumns, check_distinct_ids, map_id_columns, read_ids
from bordermine.receipt_checks import (
    DEFAULT_MAX_BASKET_HOURS,
    check_time_spans,
    check_zero_id,
    get_sales_sign,
)
from bordermine.tags import HOUR_TAG, TagColumns, Tags, check_agreement, map_tag_columns, read_tags
from bordermine.unassigned_times import list_unassigned_times
from bordermine.values import check_omitted_amounts, sum_values

_NO_COLUMN = "none"
# The names under which `ingest` gives a column its role.
_USUAL_NAMES = {
    "site_column": r"(site|store|shop|branch|outlet)(id|no|nr|number|code|name)?",
    "date_column": r"(transaction|receipt|order|invoice|bill|ticket|sales?|purchase|business)?"
    r"(date|datetime|timestamp)",
    "quantity_column": r"(item|line|order|sales?)?(quantity|qty)(sold)?",
}
_MISSING_VALUE = re.compile(
    r"|nan|n/?a|null|none|-1|\\N|#N/A|#[A-Z/0]+[!?]|[!-/:-@\[-`{-~]+|[(<\[][A-Z _/-]+[)>\]]",
    re.IGNORECASE,
)
_TOTAL_LABEL = re.compile(r"((grand |sub)?totals?|sum):?", re.IGNORECASE)
_PRINTED_LIST = re.compile(r"""\[[^\]]*\]|\[[\[{].*\]|\{.*\}|\w*\(['"\[{].*\)""", re.DOTALL)
_ITEM_SEPARATOR = re.compile(r"[,;|\t\n]")
_ITEM_QUANTITY = re.compile(r"^\s*\d+ ?[x\u00d7*] |\s([x\u00d7*] ?\d+|\(\d+\))\s*$")
_NUMBER = re.compile(r"[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?", re.ASCII)

_logger = logging.getLogger("bordermine")

Partition = tuple[str, datetime.date | None]
"""A site and a business date. ``None`` is the undated partition."""


class ReceiptOptions(TypedDict, total=False):
    """How to read a frame. A column has a role only if a parameter names it."""

    site: str | None
    site_column: str | None
    date_column: str | None
    time_column: str | None
    tag_column: TagColumns | None
    quantity_column: str | None
    value_column: str | None
    sales_sign: Literal["positive", "negative"] | None
    ignore_columns: Sequence[str]
    where: Mapping[str, Any]
    item_separator: str | None
    null_value: NullValues
    max_basket_hours: int
    allow_float_codes: bool
    allow_zero_id: bool
    item_formatting: ItemFormatting | None


class Basket(NamedTuple):
    """With an ``id`` and no items, a void."""

    id: str | None
    items: list[str]
    has_returns: bool = False
    tags: Tags | None = None
    values: Sequence[Decimal] = ()


@dataclass(frozen=True)
class Table:
    """The baskets of each partition of an input."""

    partitions: Mapping[Partition, list[Basket]]
    id_fields: Sequence[str] = ()
    day_rules: Mapping[str, DayRule] = field(default_factory=dict)
    # Also those whose rows give no basket.
    sites: Collection[str] = ()


def read_receipts(
    frame: pd.DataFrame,
    basket_columns: BasketColumns,
    item_column: str,
    options: ReceiptOptions,
    cluster_sites: Collection[str] = (),
    fetch_day_rules: Callable[[Collection[str]], Mapping[str, DayRule]] = lambda _: {},
    has_single_date: bool = False,
) -> Table:
    """Return the receipts of each partition, sorted by id."""
    if unknown := options.keys() - ReceiptOptions.__annotations__.keys():
        raise create_input_error(f"unexpected keyword arguments {sorted(unknown)}")
    id_columns = map_id_columns(basket_columns)
    _check_index_names(frame.index)
    if levels := [name for name in frame.index.names if name and name not in frame.columns]:
        frame = frame.reset_index(levels)
    roles = _get_roles(frame, [*id_columns.values(), item_column], options)
    date_columns = [roles[role] for role in ("date_column", "time_column") if role in roles]
    frame = _drop_labels(frame, list(id_columns.values()), date_columns, item_column)
    key_columns = [*id_columns.values(), *(roles[r] for r in roles if r != "quantity_column")]
    frame = _select_rows(frame, key_columns, item_column, options.get("where", {}))
    rows = _read_items(frame, item_column, options)
    named = [*id_columns.values(), item_column, *roles.values()]
    item_frame = frame.loc[list(map(bool, rows))]
    unassigned = _check_other_columns(item_frame, named, options, has_single_date)
    sites = _read_sites(frame, roles.get("site_column"), options, cluster_sites)
    fields, ids = read_ids(frame, id_columns, options.get("allow_float_codes", False))
    _check_not_labels(ids)
    day_rules: Mapping[str, DayRule] = {}
    dates: Sequence[datetime.date | None] = [None] * len(frame)
    times: Sequence[datetime.datetime] = ()
    written_times: Sequence[datetime.date] = ()
    if "date_column" in roles:
        dates, written_times = read_dates(frame, roles["date_column"], sites)
    elif "time_column" in roles:
        day_rules = fetch_day_rules(set(sites))
        dates, times = read_business_dates(frame, roles["time_column"], sites, ids, day_rules)

    quantities = _read_quantities(frame, roles.get("quantity_column"), rows)
    sums: dict[Partition, dict[str, dict[str, int]]] = defaultdict(lambda: defaultdict(dict))
    for site, date, text, items, quantity in zip(sites, dates, ids, rows, quantities, strict=True):
        totals = sums[site, date][text]
        for item in items:
            totals[item] = totals.get(item, 0) + quantity
    receipts = [totals for partition in sums.values() for totals in partition.values()]
    if options.get("item_separator") is None and not _has_lists(get_column(frame, item_column)):
        _check_not_joined(set().union(*receipts), 1 < len(receipts) == len(frame))
    sign = get_sales_sign(receipts, options.get("sales_sign"))
    keys = list(zip(zip(sites, dates, strict=True), ids, strict=True))
    if not options.get("allow_zero_id"):
        check_zero_id(list(compress(keys, rows)), id_columns.values())
    max_hours = options.get("max_basket_hours", DEFAULT_MAX_BASKET_HOURS)
    check_time_spans(compress(zip(keys, times or written_times, strict=False), rows), max_hours)
    if "time_column" not in roles and options.get("date_column") != _NO_COLUMN:
        item_keys = list(compress(keys, rows))
        check_time_spans(list_unassigned_times(item_frame, unassigned, item_keys), max_hours)
    tags = _group_tags(frame, keys, rows, times, options)
    value_column = options.get("value_column")
    refuses_returns = options.get("quantity_column") is None
    values = (
        {}
        if value_column is None
        else sum_values(frame, value_column, keys, rows, item_column, refuses_returns)
    )
    if values and 0 in quantities:
        check_omitted_amounts(values, zip(keys, rows, quantities, strict=True))
    partitions = {key: _create_baskets(key, sums[key], sign, tags[key], values) for key in sums}
    return Table(
        {key: baskets for key, baskets in partitions.items() if baskets},
        fields,
        day_rules,
        set(sites),
    )


def _group_tags(
    frame: pd.DataFrame,
    keys: Iterable[tuple[Partition, str]],
    rows: Sequence[Collection[str]],
    times: Sequence[datetime.datetime],
    options: ReceiptOptions,
) -> Mapping[Partition, Mapping[str, Tags]]:
    """Return the tags of each receipt, from its rows with an item. The earliest gives the hour."""
    tags: dict[Partition, dict[str, Tags]] = defaultdict(dict)
    columns = map_tag_columns(options.get("tag_column"))
    if not columns and not times:
        return tags
    row_tags = read_tags(
        frame, columns, options.get("null_value"), options.get("allow_float_codes", False)
    )
    first_times: dict[tuple[Partition, str], datetime.datetime] = {}
    for index, key in compress(enumerate(keys), rows):
        partition, text = key
        check_agreement(tags[partition].setdefault(text, row_tags[index]), row_tags[index], text)
        if times and HOUR_TAG not in columns:
            first_times[key] = min(first_times.get(key, times[index]), times[index])
    for (partition, text), time in first_times.items():
        tags[partition][text] = {HOUR_TAG: str(time.hour), **tags[partition][text]}
    return tags


def _check_index_names(index: "pd.Index[Any]") -> None:
    """Refuse unnamed levels other than row numbers, as ``pd.concat`` makes of sites or dates."""
    *outer_names, name = index.names
    if None in outer_names or (
        name is None and index.get_level_values(-1).dtype.kind not in "iu" and len(index)
    ):
        raise create_input_error(
            "the index has an unnamed level that may identify receipts; name it with rename_axis to"
            " use it as a column, or remove it with reset_index(drop=True)"
        )


def check_no_partition_index(index: "pd.Index[Any]") -> None:
    """Refuse an index of dates or sites for baskets that all go to one partition."""
    pattern = f"{_USUAL_NAMES['site_column']}|{_USUAL_NAMES['date_column']}"
    for number, name in enumerate(index.names):
        level = index.get_level_values(number)
        if level.inferred_type in ("datetime64", "datetime", "date", "period") or (
            re.fullmatch(pattern, normalize_name(name))
            or (name is None and number < index.nlevels - 1)
        ):
            raise create_input_error(
                f"level {number} of the index may have dates or sites; insert each partition by"
                " itself, after reset_index(drop=True)"
            )


def _get_roles(frame: pd.DataFrame, named: list[str], options: ReceiptOptions) -> dict[str, str]:
    """Return the column of each optional role. Refuse to omit one that ``ingest`` would use."""
    parameters: Mapping[str, Any] = options
    stated = {
        role: parameters[role]
        for role in (*_USUAL_NAMES, "time_column")
        if parameters.get(role) is not None
    }
    roles = {r: name for r, name in stated.items() if name != _NO_COLUMN or name in frame.columns}
    if "date_column" in roles and "time_column" in roles:
        raise create_input_error("pass only one of date_column and time_column")
    ignored = options.get("ignore_columns", ())
    reserved = {*named, *roles.values(), *([ignored] if isinstance(ignored, str) else ignored)}
    for role, pattern in _USUAL_NAMES.items():
        if role in stated or (role == "date_column" and "time_column" in roles):
            continue
        # A site or date that is part of the id still has to select the partition.
        for name in (name for name in frame.columns if name not in reserved or name in named[:-1]):
            if re.fullmatch(pattern, normalize_name(name)):
                raise create_input_error(
                    f"column {name!r} has no role; pass {role}={name!r}, or {role}='none'"
                )
    return roles


def _check_other_columns(
    frame: pd.DataFrame, named: list[str], options: ReceiptOptions, has_single_date: bool
) -> list[Any]:
    """Refuse a column that needs a role, and return the names of those without one."""
    ignored = options.get("ignore_columns", ())
    assigned = {
        *named,
        options.get("value_column"),
        *([ignored] if isinstance(ignored, str) else ignored),
        *map_tag_columns(options.get("tag_column")).values(),
    }
    for name, values in options.get("where", {}).items():
        # Several values leave open whether a column divides receipts or shows returns.
        has_several = pd.api.types.is_list_like(values) and len(list(values)) > 1
        if not has_several or classify_name(name) not in ("till", "quantity", "amount"):
            assigned.add(name)
    names = [name for name in frame.columns if name not in assigned]
    decided_kinds = []
    if has_single_date or options.get("date_column") or options.get("time_column"):
        decided_kinds.append("date")
    if options.get("quantity_column") is not None:
        decided_kinds += ["quantity", "amount"]
    has_status = "row_type" in map(classify_name, options.get("where", {}))
    check_unassigned_columns(frame, names, decided_kinds, has_status)
    return names


def _drop_labels(
    frame: pd.DataFrame, id_columns: list[str], date_columns: list[str], item_column: str
) -> pd.DataFrame:
    """Drop repeated headers and totals. Refuse a total that may be a sale."""
    for name in (*date_columns, *id_columns):
        texts = _map_texts(get_column(frame, name))
        labels = [v for v, text in texts.items() if text == name or _TOTAL_LABEL.fullmatch(text)]
        if not labels:
            continue
        has_label = frame[name].isin(labels).to_numpy()
        other_keys = [other for other in (*date_columns, *id_columns) if other != name]
        for index, row in frame.loc[has_label].iterrows() if name in id_columns else ():
            item = row[item_column]
            has_item = pd.api.types.is_list_like(item) or format_value(item) not in (
                "",
                item_column,
            )
            if has_item and (texts[row[name]] == name or any(map(format_value, row[other_keys]))):
                raise create_input_error(
                    f"the id {row[name]!r} at index {index} reads like a total or a header, but its"
                    " row has an item; drop the row, or change the id if it is a sale"
                )
        frame = frame.loc[~has_label]
    return frame


def _map_texts(column: "pd.Series[Any]") -> dict[str, str]:
    """Return the normalized text of each distinct string."""
    values = column.unique() if column.dtype.kind in "OU" else ()
    return {value: normalize_text(value) for value in values if isinstance(value, str)}


def _select_rows(
    frame: pd.DataFrame, key_columns: Iterable[str], item_column: str, where: Mapping[str, Any]
) -> pd.DataFrame:
    """Drop the rows without key and item, and those that fail ``where``."""
    for name in key_columns:
        column = get_column(frame, name)
        missing = [v for v, text in _map_texts(column).items() if _MISSING_VALUE.fullmatch(text)]
        is_missing = column.isna() | (column == -1 if column.dtype.kind in "if" else False)
        is_missing |= column.isin(missing) if missing else False
        for index, cell in (
            get_column(frame, item_column).loc[is_missing.to_numpy(dtype=bool)].items()
        ):
            if pd.api.types.is_list_like(cell) or format_code(cell):
                raise create_input_error(f"column {name!r} has no value at index {index}")
        frame = frame.loc[~is_missing.to_numpy(dtype=bool)]
    for name, values in where.items():
        listed = values if pd.api.types.is_list_like(values) else [values]
        accepted = {fold_value(normalize_text(format_value(value))) for value in listed}
        cells = read_text_column(frame, name, is_code=False)
        if "" in cells and "" not in accepted:
            raise create_input_error(
                f"column {name!r} of where has no value at index {frame.index[cells.index('')]};"
                " fill it, with ffill if only the first line of a receipt has it"
            )
        results = {cell: match_cell(name, cell, accepted) for cell in dict.fromkeys(cells)}
        frame = frame.loc[[results[cell] for cell in cells]]
        if frame.empty:
            raise create_input_error(f"no row meets the condition of where for {name!r}")
    return frame


def _has_lists(column: "pd.Series[Any]") -> bool:
    may_have_lists = column.dtype == object or isinstance(column.dtype, pd.ArrowDtype)
    return may_have_lists and any(map(pd.api.types.is_list_like, column.tolist()))


def _read_items(frame: pd.DataFrame, name: str, options: ReceiptOptions) -> list[tuple[str, ...]]:
    """Return the items of each row."""
    separator = options.get("item_separator")
    null_values = list_null_values(options.get("null_value"))

    def split_cell(cell: Any) -> tuple[str, ...]:
        if isinstance(cell, Mapping):
            raise create_input_error(f"column {name!r} has a mapping; pass one row for each item")
        if not pd.api.types.is_list_like(cell):
            text = format_code(cell)
            if separator != _NO_COLUMN and _PRINTED_LIST.fullmatch(text):
                raise create_input_error(
                    f"{text[:60]!r} in column {name!r} may be a printed list; convert the cells to"
                    " lists, or pass item_separator='none' if each is one item"
                )
            cell = [text] if separator in (None, _NO_COLUMN) else text.split(separator)
            if separator not in (None, _NO_COLUMN) and any(map(_ITEM_QUANTITY.search, cell)):
                raise create_input_error(
                    f"{text[:60]!r} in column {name!r} may have quantities; convert the cells to"
                    " lists of items"
                )
        items = (format_item(value, options.get("item_formatting")) for value in cell)
        return tuple(item for item in items if item and item not in null_values)

    if _has_lists(column := get_column(frame, name)):
        rows = list(map(split_cell, column.tolist()))
    else:
        cells = read_text_column(frame, name, is_code=True)
        items_by_cell = {cell: split_cell(cell) for cell in dict.fromkeys(cells)}
        rows = [items_by_cell[cell] for cell in cells]
    names: set[str] = set().union(*rows)
    if rows and not names:
        raise create_input_error(f"column {name!r} has no values")
    for item in () if "" in null_values else filter(TOTAL_ITEM.fullmatch, names):
        raise create_input_error(
            f"the item {item!r} may be a sum of other rows; pass"
            f" null_value={sorted({*null_values, item})}, with '' in its place if it is a product"
        )
    check_items(names, null_values, options.get("allow_float_codes", False))
    return rows


def _read_sites(
    frame: pd.DataFrame, name: str | None, options: ReceiptOptions, cluster_sites: Collection[str]
) -> list[str]:
    site = options.get("site")
    if site is None and name is None and len(cluster_sites) == 1:
        (site,) = cluster_sites
    if site is not None and name is None:
        return [site] * len(frame)
    if name is None or site is not None:
        raise create_input_error("pass exactly one of site and site_column")
    sites = read_text_column(frame, name, is_code=True)
    if not options.get("allow_float_codes"):
        check_float_codes(set(sites))
    return sites


def _read_quantities(
    frame: pd.DataFrame, name: str | None, rows: Sequence[Collection[str]]
) -> list[int]:
    """Return the quantities in millionths, so that a return cancels a weighed sale exactly."""
    if name is None:
        return [1] * len(frame)
    # The values of a nullable type would be widened, and 30.1 + 20.2 would exceed 50.3.
    if getattr(get_column(frame, name).dtype, "numpy_dtype", None) == "float32":
        frame = frame[[name]].astype("float32")
    cells = read_text_column(frame, name, is_code=False)
    millionths = {}
    for cell in set(compress(cells, rows)):
        if not (_NUMBER.fullmatch(cell) and math.isfinite(number := float(cell) * 1e6)):
            raise create_input_error(
                f"the quantity {cell!r} at index {frame.index[cells.index(cell)]} is not a number;"
                " convert the column to numbers, as read_csv does with decimal and thousands"
            )
        millionths[cell] = round(number)
    return [millionths.get(cell, 0) for cell in cells]


def _create_baskets(
    partition: Partition,
    sums: Mapping[str, Mapping[str, int]],
    sales_sign: int,
    tags: Mapping[str, Tags],
    values: Mapping[tuple[Partition, str], Mapping[str, Decimal]],
) -> list[Basket]:
    check_distinct_ids(sums)
    baskets = []
    for text, totals in sorted(sums.items()):
        items = sorted(item for item, total in totals.items() if total * sales_sign > 0)
        has_returns = len(items) < len(totals) and min(t * sales_sign for t in totals.values()) < 0
        # Returns alone are a part of a receipt, which a void would remove as a whole.
        if items or not has_returns:
            amounts = values.get((partition, text))
            basket_values = [amounts[item] for item in items] if amounts else ()
            basket_tags = tags.get(text) if items else None
            baskets.append(Basket(text, items, has_returns, basket_tags, basket_values))
    if skipped_count := len(sums) - len(baskets):
        _logger.warning("site %s, %s: %d returns skipped", *partition, skipped_count)
    return baskets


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


def _check_not_joined(items: Collection[str], has_one_row_per_receipt: bool) -> None:
    for item in items:
        for separator in _ITEM_SEPARATOR.findall(item):
            if has_one_row_per_receipt or all(p.strip() in items for p in item.split(separator)):
                raise create_input_error(
                    f"{item!r} may be several items; pass item_separator={separator!r}, or"
                    " item_separator='none' if it is one"
                )
