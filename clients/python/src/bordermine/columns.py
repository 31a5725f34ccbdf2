"""The roles of a frame's columns, and the checks of those without a role, as in ``ingest``."""

import logging
import re
from collections import Counter
from collections.abc import Collection, Hashable, Iterable, Sequence
from itertools import pairwise

from bordermine.cells import parse_number
from bordermine.dates import is_date
from bordermine.errors import InvalidInputError, create_input_error

NO_COLUMN = "none"

_USUAL_NAMES = {
    "site_column": r"(site|store|shop|branch|outlet)(id|no|nr|number|code|name)?",
    "date_column": r"(transaction|receipt|order|invoice|bill|ticket|sales?|purchase|business)?"
    r"(date|datetime|timestamp)",
    "quantity_column": r"(item|line|order|sales?)?(quantity|qty)(sold)?",
}
_TILL_NAME = r"(till|register|lane|terminal)(id|no|nr|number)?|(pos|checkout)(id|no|nr|number)"
_TYPE_NAME = (
    r"(transaction|trans|txn|line|record|sales?|order|receipt|doc|document|invoice)?"
    r"(type|status|kind|flag)"
)
_REVERSAL_WORD = re.compile(
    r"return(?!able|ing)|refund|\bvoid|^isvoid|cancel|revers(al|ed)|storn|retour", re.IGNORECASE
)
_SMALL_INTEGER = re.compile(r"(\d{1,3}([.,]0+)?)?")
_MAX_FLAG_VALUE_COUNT = 8

_logger = logging.getLogger("bordermine")


def normalize_name(name: Hashable) -> str:
    return "".join(filter(str.isalnum, str(name))).lower()


def find_usual_columns(names: Iterable[str], parameter: str) -> list[str]:
    return [name for name in names if re.fullmatch(_USUAL_NAMES[parameter], normalize_name(name))]


class UnusedColumn:
    """A column without a role, which must not appear to change the meaning of the rows."""

    def __init__(self, name: str, cells: Sequence[str], items: Sequence[Hashable]) -> None:
        self._name = name
        self._cells = cells
        self._value_counts = Counter(cells)
        first_values: dict[Hashable, str] = {}
        self._different_item_count = sum(
            first_values.setdefault(item, cell) != cell
            for item, cell in zip(items, cells, strict=True)
        )
        self._equal_item_count = len(cells) - len(first_values) - self._different_item_count

    def check_not_dates(self) -> None:
        if is_date(self._cells[0]):
            raise self._create_error("has dates", f"date_column={self._name!r}")

    def check_not_quantities(self) -> None:
        counts: Counter[str] = Counter()
        for cell, count in self._value_counts.items():
            if (number := parse_number(cell)) is not None:
                counts["negative" if number < 0 else "positive" if number else "zero"] += count
                counts["one"] += count if number == 1 else 0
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

    def check_not_key(self, keys: Sequence[Hashable], basket_columns: Collection[str]) -> None:
        """A part of the key is constant in runs of rows, and is no attribute of the item."""
        first_values = {keys[0]: self._cells[0]}
        run_value = self._cells[0]
        equal_count = different_count = resumption_count = 0
        # The time of day advances in runs within a receipt.
        reverts = ":" in run_value
        for (last_key, last_cell), (key, cell) in pairwise(zip(keys, self._cells, strict=True)):
            if key != last_key:
                run_value = cell
                resumption_count += first_values.setdefault(key, cell) != cell
            elif cell == last_cell:
                equal_count += 1
            else:
                different_count += 1
                reverts |= cell == run_value
        run_count = len(keys) - equal_count - different_count
        ids_restart = min(resumption_count, equal_count) > 10 * different_count
        sorted_by_id = not reverts and equal_count > different_count > run_count / 2
        is_attribute = self._equal_item_count > 10 * self._different_item_count
        is_till = re.fullmatch(_TILL_NAME, normalize_name(self._name))
        if (is_till and different_count + resumption_count) or (
            not is_attribute and (ids_restart or sorted_by_id)
        ):
            raise self._create_error(
                "separates rows that have the same basket id",
                f"basket_column={[self._name, *basket_columns]} if they are different receipts",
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

    def _create_error(self, evidence: str, advice: str) -> InvalidInputError:
        return create_input_error(
            f"column {self._name!r} {evidence}; pass {advice}, or ignore_columns=[{self._name!r}]"
        )
