"""Conversion of lists and data frames to the baskets of a batch."""

import datetime
import json
from collections import defaultdict
from collections.abc import Hashable, Iterable, Iterator
from typing import Any

import pandas as pd

from bordermine.errors import create_input_error

# Batch ids depend on this size: changing it makes a repeated ingestion conflict.
_BATCH_BYTES = 4 << 20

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


def encode_batches(baskets: Baskets) -> Iterator[bytes]:
    """Yield at least one NDJSON request body. A basket without items is skipped."""
    body = bytearray()
    for basket in baskets:
        if items := format_items(basket):
            if len(body) >= _BATCH_BYTES:
                yield bytes(body)
                body.clear()
            body += json.dumps(items, separators=(",", ":")).encode() + b"\n"
    yield bytes(body)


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
    basket_column: str,
    item_column: str,
    sites: Iterable[str],
    dates: Iterable[datetime.date | None],
) -> dict[tuple[str, datetime.date | None], Baskets]:
    """Return the baskets of each site and date, in an order that is independent of row order."""
    groups: dict[tuple[str, datetime.date | None], dict[str, list[str]]] = defaultdict(dict)
    basket_ids = read_text_column(frame, basket_column, required=True)
    items = read_text_column(frame, item_column, required=False)
    for site, date, basket_id, item in zip(sites, dates, basket_ids, items, strict=False):
        groups[site, date].setdefault(basket_id, []).append(item)
    return {key: [group[name] for name in sorted(group)] for key, group in groups.items()}


def read_text_column(frame: pd.DataFrame, name: str, *, required: bool) -> list[str]:
    """Return the cells without surrounding whitespace, as the ``ingest`` command reads them."""
    cells = [format_value(value).strip() for value in _get_column(frame, name).tolist()]
    if required and "" in cells:
        raise create_input_error(
            f"column {name!r} is empty at index {frame.index[cells.index('')]}"
        )
    return cells


def read_date_column(frame: pd.DataFrame, name: str) -> list[datetime.date]:
    """Accept dates, timestamps and ISO 8601 text only, because 01/02/2024 is ambiguous."""
    timestamps = pd.to_datetime(_get_column(frame, name), format="ISO8601", errors="coerce")
    if timestamps.isna().any():
        raise create_input_error(
            f"column {name!r} has no ISO 8601 date at index {timestamps.isna().idxmax()};"
            " convert it with pandas.to_datetime(column, format=...)"
        )
    return list(timestamps.dt.date)


def _get_column(frame: pd.DataFrame, name: str) -> "pd.Series[Any]":
    if name not in frame.columns:
        raise create_input_error(f"the frame has no column {name!r}; it has {list(frame.columns)}")
    return frame[name]
