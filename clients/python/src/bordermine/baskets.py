"""Conversion of lists and data frames to the baskets of a batch."""

import datetime
from collections import defaultdict
from collections.abc import Hashable, Iterable, Sequence
from functools import lru_cache
from typing import Any
from zoneinfo import ZoneInfo

import pandas as pd

from bordermine.errors import create_input_error

# Joins several basket columns, as the ``ingest`` command does.
_ID_SEPARATOR = "\x1f"

Baskets = Iterable[Iterable[Any]]


def format_value(value: Any) -> str:
    """Return the text of a cell, or an empty string for a missing value."""
    if isinstance(value, str):
        return value
    if isinstance(value, bytes) or not pd.api.types.is_scalar(value):
        raise create_input_error(f"expected a string or a number, got {type(value).__name__}")
    if pd.isna(value):
        return ""
    # pandas converts an integer column with a missing value to floats.
    if pd.api.types.is_float(value) and float(value).is_integer():
        return str(int(value))
    return str(value)


def format_items(basket: Iterable[Any]) -> list[str]:
    """Return the distinct items, sorted so that a set has the same encoding in every process."""
    if isinstance(basket, str | bytes) or not isinstance(basket, Iterable):
        raise create_input_error(f"a basket must be a list of items, got {type(basket).__name__}")
    return sorted(set(map(format_value, basket)) - {""})


def decode_one_hot(frame: pd.DataFrame) -> Baskets:
    """Return the baskets of a frame with one Boolean or 0/1 column per item."""
    baskets: list[list[Hashable]] = [[] for _ in range(len(frame))]
    for item, column in frame.items():
        values = column.fillna(False).to_numpy()
        if not ((values == 0) | (values == 1)).all():
            raise create_input_error(
                f"column {item!r} has values other than 0, 1, True and False; for receipt lines,"
                " call insert_receipts with basket_column and item_column"
            )
        for row_index in values.nonzero()[0]:
            baskets[row_index].append(item)
    return baskets


def group_receipt_lines(
    frame: pd.DataFrame,
    basket_columns: Sequence[str],
    item_column: str,
    sites: Iterable[str],
    dates: Iterable[datetime.date | None],
    quantities: Iterable[int],
) -> dict[tuple[str, datetime.date | None], list[tuple[str, list[str]]]]:
    """Return the ids and items of the receipts of each site and date, sorted by id."""
    groups: dict[tuple[str, datetime.date | None], dict[str, dict[str, int]]] = defaultdict(dict)
    if not basket_columns:
        raise create_input_error("basket_column must name at least one column")
    id_columns = [read_text_column(frame, name, required=True) for name in basket_columns]
    basket_ids = map(_ID_SEPARATOR.join, zip(*id_columns, strict=True))
    items = read_text_column(frame, item_column, required=False)
    rows = zip(sites, dates, basket_ids, items, quantities, strict=False)
    for site, date, basket_id, item, quantity in rows:
        sums = groups[site, date].setdefault(basket_id, {})
        sums[item] = sums.get(item, 0) + quantity
    return {
        key: [
            (name, [item for item in sums if sums[item] > 0])
            for name, sums in sorted(group.items())
        ]
        for key, group in groups.items()
    }


def read_text_column(frame: pd.DataFrame, name: str, *, required: bool) -> list[str]:
    """Return the cells without surrounding whitespace, as the ``ingest`` command reads them."""
    cells = [format_value(value).strip() for value in _get_column(frame, name).tolist()]
    if required and "" in cells:
        raise create_input_error(
            f"column {name!r} is empty at index {frame.index[cells.index('')]}"
        )
    return cells


def read_quantity_column(frame: pd.DataFrame, quantity_column: str) -> list[int]:
    """Return the quantities in millionths, so that a return cancels a weighed sale exactly."""
    quantities = pd.to_numeric(_get_column(frame, quantity_column), errors="coerce")
    if quantities.isna().any():
        raise create_input_error(
            f"column {quantity_column!r} has no number at index {quantities.isna().idxmax()}"
        )
    return [round(quantity * 1_000_000) for quantity in quantities.tolist()]


def read_date_column(frame: pd.DataFrame, name: str, time_zone: str | None) -> list[datetime.date]:
    """Accept dates, timestamps and ISO 8601 text only, because 01/02/2024 is ambiguous.

    A timestamp has the date that it shows, unless it has an offset and ``time_zone`` is given.
    """
    try:
        zone = ZoneInfo(time_zone) if time_zone else None
    except (KeyError, ValueError, OSError):
        raise create_input_error(f"time_zone {time_zone!r} is not an IANA time zone") from None
    dates: list[datetime.date] = []
    # Cell by cell: pandas refuses a column whose offset changes, as with daylight saving.
    for index, value in _get_column(frame, name).items():
        timestamp = _parse_timestamp(value)
        if timestamp is None:
            raise create_input_error(
                f"column {name!r} has no ISO 8601 date at index {index};"
                " convert it with pandas.to_datetime(column, format=...)"
            )
        date = (timestamp.astimezone(zone) if zone and timestamp.tzinfo else timestamp).date()
        dates.append(date)
    return dates


def _parse_timestamp(value: Any) -> datetime.datetime | None:
    if isinstance(value, datetime.datetime):
        return None if pd.isna(value) else value
    text = format_value(value).strip()
    try:
        return datetime.datetime.fromisoformat(text)
    except ValueError:
        return _parse_iso_variant(text)


@lru_cache(maxsize=4096)
def _parse_iso_variant(text: str) -> datetime.datetime | None:
    """Parse the other spellings that pandas takes for ISO 8601, such as 2024/3/1."""
    timestamp = pd.to_datetime(text, format="ISO8601", errors="coerce")
    return None if pd.isna(timestamp) else timestamp


def _get_column(frame: pd.DataFrame, name: str) -> "pd.Series[Any]":
    if name not in frame.columns:
        raise create_input_error(f"the frame has no column {name!r}; it has {list(frame.columns)}")
    return frame[name]
