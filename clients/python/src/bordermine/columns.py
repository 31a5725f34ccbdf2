"""The roles of a frame's columns, and the checks of those without a role, as in ``ingest``."""

import logging
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Hashable, Iterable, Iterator, Sequence
from itertools import pairwise, product
from typing import Any

import pandas as pd

from bordermine.cells import normalize_text
from bordermine.dates import is_date, states_date
from bordermine.errors import InvalidInputError, create_input_error
from bordermine.quantities import is_negative

NO_COLUMN = "none"
_EXPIRY_ADVICE = "(if the frame has been loaded, expire its batches first)"
DATE_ADVICE = (
    "If it is not the date of the sales, pass date_column='none'; otherwise pass a date_column"
    " (if the frame has been loaded, expire its batches first)"
)

_USUAL_NAMES = {
    "basket_column": r"(basket|transaction|trans|txn|receipt|order|invoice|bill|ticket|cart)"
    r"(id|no|nr|num|number)?|tid",
    "site_column": r"(site|store|shop|branch|outlet)(id|no|nr|number|code|name)?",
    "date_column": r"(transaction|receipt|order|invoice|bill|ticket|sales?|purchase|business)?"
    r"(date|datetime|timestamp)",
    "quantity_column": r"(item|line|order|sales?)?(quantity|qty)(sold)?",
}
_DAY_NAME = "(?!is(?!sue)).*(?<!week|holi|work)(?<!pay)day|dayofmonth|dd|d"
_DATE_NAME = "ds|.*(day|date|dt)(key|id|sk)?"
_TIME_NAME = (
    "(event|sales?|txn|trans|order)?ts|.*time(stamp)?|(created|sold|ordered|purchased|paid)at"
)
_NUMERIC_DATE_NAMES = (
    (".*year|yr|yyyy|y", ".*month|monthname|mm|m", _DAY_NAME),
    (".*month|ym", _DAY_NAME),
    (_DATE_NAME,),
    (_TIME_NAME,),
)
# Names a date of a product or a person, which is never that of the sale.
_ATTRIBUTE_WORD = re.compile(
    "birth|expir|bestbefore|useby|sellby|valid(from|to|until)|signup|join|membership"
    "|launch|release|candidate|mandate"
)
# The words of a name that ends like that of a date, but whose numbers are amounts or codes.
_NUMBER_WORDS = re.compile(r".+ (per day|to date|bdt|usdt)|(.+ )?pdt ?(key|id|sk)|.*stadt")
_WORD_BOUNDARY = re.compile(r"[\W_]+|(?<=[a-z])(?=[A-Z])")
_SERIAL_OR_UNIX_TIME = re.compile(r"\d{5}([.,]\d+)?|1\d{9}(\d{3}){0,3}")
_MAX_COLUMNS_PER_PATTERN = 8
_ZERO_FRACTION = re.compile(r"^(\d+)[.,]0+$")
_DATE_PARTS = re.compile(r"((?:19|20)\d\d|\d\d(?=-))-?(\d\d?|[A-Za-z]{3,9})-(\d\d?)")
_TILL_NAME = r"(till|register|lane|terminal)(id|no|nr|number)?|(pos|checkout)(id|no|nr|number)"
_TYPE_NAME = (
    r"(transaction|trans|txn|line|record|sales?|order|receipt|doc|document|invoice)?"
    r"(type|status|kind|flag)"
)
_REVERSAL_WORD = re.compile(
    r"return(?!able|ing)|refund(?!able)|\bvoid|^isvoid|cancel(?!l?able)|revers(al|ed)|storn|retour",
    re.IGNORECASE,
)
_SMALL_INTEGER = re.compile(r"(\d{1,3}([.,]0+)?)?")
_POSITIVE = re.compile(r"[0.,]*[1-9]")
_QUANTITY_WORD = re.compile(r"quantit|qty|^units$")
# Names a number whose sign marks no return.
_MEASURE_WORD = re.compile("^temp|temperature|celsius|latitude|longitude|altitude|offset")
_TRUE_VALUES = {"1", "1.0", "true", "t", "yes", "y", "x"}
# A value within a list or a mapping, or with the colon a field name.
_NESTED_TOKEN = re.compile(r"""(?:"([^"]*)"|'([^']*)'|([^\s,:\[\]{}]+))(\s*:)?""")
# A longer negative integer is a hash or an id.
_MAX_RETURN_LENGTH = 4
_MAX_FLAG_VALUE_COUNT = 8
_MIN_CONTINUED_COUNT = 8
_MIN_CONTINUED_RATIO = 20

_logger = logging.getLogger("bordermine")


def normalize_name(name: Hashable) -> str:
    return "".join(filter(str.isalnum, str(name))).lower()


def find_usual_columns(names: Iterable[str], parameter: str) -> list[str]:
    return [name for name in names if re.fullmatch(_USUAL_NAMES[parameter], normalize_name(name))]


def check_no_numeric_dates(frame: pd.DataFrame, unused_names: Collection[str]) -> None:
    """Refuse columns with the name of a date, such as dt, that state one in any row."""
    for names, date in iter_named_dates(frame, unused_names):
        raise create_input_error(
            f"the columns {names} state the date {date}, but the receipts would get none."
            f" {DATE_ADVICE}"
        )


def iter_named_dates(
    frame: pd.DataFrame, unused_names: Collection[str]
) -> Iterator[tuple[list[str], str]]:
    """Yield the dates of the columns with the name of a date, each with those columns."""

    def find_columns(pattern: str) -> list[str]:
        matches = [
            name
            for name in frame.columns
            if re.fullmatch(pattern, normalize_name(name))
            and not _ATTRIBUTE_WORD.search(normalize_name(name))
        ]
        return matches[:_MAX_COLUMNS_PER_PATTERN]

    groups = [
        list(group)
        for patterns in _NUMERIC_DATE_NAMES
        for group in product(*map(find_columns, patterns))
    ]
    for names in groups:
        if not any(name in unused_names for name in names):
            continue
        has_number_name = _NUMBER_WORDS.fullmatch(
            _WORD_BOUNDARY.sub(" ", str(names[-1])).strip().lower()
        )
        allows_day_numbers = not re.fullmatch(_TIME_NAME, normalize_name(names[0]))
        for row in frame[names].itertuples(index=False):
            date = "-".join(_ZERO_FRACTION.sub(r"\1", normalize_text(str(cell))) for cell in row)
            if has_number_name and (len(names) > 1 or _SERIAL_OR_UNIX_TIME.fullmatch(date)):
                continue
            if len(names) > 1:
                if not (match := _DATE_PARTS.fullmatch(date)):
                    continue
                date = ("20" if len(match[1]) == 2 else "") + "-".join(match.groups())
            if states_date(date, allows_day_numbers):
                yield names, date


class UnusedColumn:
    """A column without a role, which must not appear to change the meaning of the rows."""

    def __init__(self, name: str, cells: Sequence[str], items: Sequence[Hashable]) -> None:
        self._name = name
        self._cells = cells
        self._nested_till_name: str | None = None
        self._value_counts = Counter(cells)
        first_values: dict[Hashable, str] = {}
        self._different_item_count = sum(
            first_values.setdefault(item, cell) != cell
            for item, cell in zip(items, cells, strict=True)
        )
        self._equal_item_count = len(cells) - len(first_values) - self._different_item_count

    def check_not_dates(self) -> None:
        if is_date(self._cells[0]):
            raise self._create_error("has dates", f"date_column={self._name!r} {_EXPIRY_ADVICE}")

    def check_not_quantities(self) -> None:
        counts: Counter[str] = Counter()
        for cell, count in self._value_counts.items():
            if is_negative(cell):
                counts["negative"] += count
            elif _POSITIVE.match(cell):
                counts["positive"] += count
                counts["one"] += count if cell in ("1", "1.0") else 0
            elif cell.startswith("0"):
                counts["zero"] += count
        if 0 < counts["negative"] <= counts["positive"]:
            evidence = "negative numbers, which may be returns"
        elif (
            0 < counts["zero"] <= counts["positive"]
            and any(cell != str(index) for index, cell in enumerate(self._cells))
            # Weights have fractions too, but unlike prices they stand among many ones.
            and (
                all(map(_SMALL_INTEGER.fullmatch, self._value_counts))
                or 4 * counts["one"] >= len(self._cells)
            )
        ):
            evidence = "zeros among what may be quantities"
        else:
            return
        raise create_input_error(
            f"column {self._name!r} has {evidence}; pass quantity_column={self._name!r} to count"
            " only items with a positive sum in their receipt, or quantity_column='none'"
        )

    def check_nested_values(self, roles: Collection[str]) -> None:
        """Refuse a list or mapping that has a part of the key, or marks a return."""
        key_names = [
            _USUAL_NAMES[role] for role in ("site_column", "date_column") if role not in roles
        ]
        for cell in self._value_counts:
            name = normalize_name(self._name)
            for *parts, colon in _NESTED_TOKEN.findall(cell) if cell.startswith(("[", "{")) else ():
                text = "".join(parts)
                name = normalize_name(text) if colon else name
                if (
                    any(re.fullmatch(pattern, name) for pattern in key_names)
                    if colon
                    else _is_return(name, text, "quantity_column" not in roles)
                    or ("date_column" not in roles and cell == self._cells[0] and is_date(text))
                ):
                    raise self._create_nested_error("field" if colon else "value", text)
                # Like a flat column, a till matters only if the cells differ within a receipt.
                if colon and re.fullmatch(_TILL_NAME, name):
                    self._nested_till_name = text

    def check_not_key(self, keys: Sequence[Any], basket_columns: Collection[str]) -> None:
        """A part of the key is constant in runs of rows, and is no attribute of the item.

        ``keys`` order like the receipts of ``ingest``. A run is consecutive rows of one receipt.
        """
        run_value = self._cells[0]
        values_by_key = defaultdict(list, {keys[0]: [run_value]})
        equal_count = different_count = equal_boundary_count = 0
        resumption_count = equal_resumption_count = 0
        # The time of day advances in runs within a receipt.
        reverts = has_times = ":" in run_value
        for (last_key, last_cell), (key, cell) in pairwise(zip(keys, self._cells, strict=True)):
            values = values_by_key[key]
            if key != last_key:
                run_value = cell
                equal_boundary_count += cell == last_cell
                resumption_count += bool(values) and values[0] != cell
                equal_resumption_count += bool(values) and values[0] == cell
                values.append(cell)
            elif cell == last_cell:
                equal_count += 1
            else:
                different_count += 1
                reverts |= cell == run_value
                # A fraction that changes within a run is an amount.
                if "." not in cell and "," not in cell:
                    values.append(cell)
        if not different_count + resumption_count:
            return
        if self._nested_till_name:
            raise self._create_nested_error("field", self._nested_till_name)
        run_count = len(keys) - equal_count - different_count
        # Any column that seldom changes agrees with the items; an attribute does where it changes.
        is_attribute = self._equal_item_count > 10 * self._different_item_count and (
            not resumption_count or 2 * self._different_item_count < resumption_count
        )
        ids_restart = min(resumption_count, equal_count) > 10 * different_count
        sorted_by_id = not reverts and equal_count > different_count > run_count / 2
        # A column with one dominant value is constant in most receipts by chance.
        few_ids_shared = (
            not has_times
            and resumption_count
            and equal_resumption_count > 10 * (resumption_count + different_count)
            and 4 * equal_boundary_count < 3 * run_count
        )
        # Unlike a line number, the value of a key repeats within a receipt.
        most_ids_shared = (
            not is_attribute
            and self._different_item_count + resumption_count
            and (equal_count or any(len(set(row)) < len(row) for row in values_by_key.values()))
            and _has_id_ranges(values_by_key[key] for key in sorted(values_by_key))
        )
        if re.fullmatch(_TILL_NAME, normalize_name(self._name)) or (
            not is_attribute and (ids_restart or sorted_by_id or few_ids_shared or most_ids_shared)
        ):
            raise self._create_error(
                "separates rows that have the same basket id",
                f"basket_column={[self._name, *basket_columns]} if they are different receipts"
                f" {_EXPIRY_ADVICE}",
            )

    def check_not_flag(self) -> None:
        """Refuse a column that appears to tell sales from returns, and warn of one that may."""
        values = [value for value, _ in self._value_counts.most_common(_MAX_FLAG_VALUE_COUNT + 1)]
        if len(values) > _MAX_FLAG_VALUE_COUNT:
            return
        name = normalize_name(self._name)
        error = self._create_error(
            f"has the values {values}, which may mark returns",
            f"where={{{self._name!r}: VALUES}} with the values of sales",
        )
        if (
            any(map(_REVERSAL_WORD.search, values))
            or (len(values) > 1 and _REVERSAL_WORD.search(name))
            or (self._different_item_count and re.fullmatch(_TYPE_NAME, name))
        ):
            raise error
        if (
            1 < len(values) <= 3
            and (self._different_item_count or not self._equal_item_count)
            and self._value_counts[values[0]] >= 0.75 * len(self._cells)
        ):
            _logger.warning("all rows count as sales, although %s", error.message)

    def _create_nested_error(self, kind: str, text: str) -> InvalidInputError:
        return self._create_error(
            f"has the nested {kind} {text!r}",
            "a frame with a flat column for each site, date, till, quantity and type",
        )

    def _create_error(self, evidence: str, advice: str) -> InvalidInputError:
        return create_input_error(
            f"column {self._name!r} {evidence}; pass {advice}, or ignore_columns=[{self._name!r}]"
        )


def _has_id_ranges(receipt_values: Iterable[list[str]]) -> bool:
    """Return whether each value has consecutive receipt ids, as a till that numbers them does."""
    previous: set[str] = set()
    continued_count = started_count = 0
    has_divided_receipt = False
    for values in map(set, receipt_values):
        if has_divided_receipt and len(values) > 1:
            continued_count += len(values & previous)
            started_count += len(values - previous)
        has_divided_receipt |= len(values) > 1
        previous = values
    return continued_count >= max(_MIN_CONTINUED_COUNT, _MIN_CONTINUED_RATIO * started_count)


def _is_return(name: str, value: str, quantity_missing: bool) -> bool:
    negative = is_negative(value)
    is_zero = value.startswith("0") and not _POSITIVE.match(value)
    is_short_integer = len(value) <= _MAX_RETURN_LENGTH and "." not in value
    return bool(
        (quantity_missing and negative and is_short_integer and not _MEASURE_WORD.search(name))
        or (quantity_missing and (negative or is_zero) and _QUANTITY_WORD.search(name))
        or (value.lower() in _TRUE_VALUES and _REVERSAL_WORD.search(name))
        or (re.fullmatch(_TYPE_NAME, name) and _REVERSAL_WORD.search(value))
    )
