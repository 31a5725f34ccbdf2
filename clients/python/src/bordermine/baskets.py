"""Conversion of lists and matrices to baskets, with the result or refusal of ``ingest``."""

from collections.abc import Hashable, Iterable, Mapping
from typing import Any

import pandas as pd

from bordermine.cells import (
    ItemFormatting,
    NullValues,
    check_items,
    format_item,
    format_value,
    list_null_values,
)
from bordermine.errors import convert_errors, create_input_error

Baskets = Iterable[Iterable[Any]]

_MIN_MATRIX_ROW_COUNT = 3


@convert_errors()
def format_items(basket: Iterable[Any]) -> list[str]:
    """Return the distinct items, sorted so that a set has the same encoding in every process."""
    return sorted(set(map(format_value, _check_list(basket))) - {""})


@convert_errors()
def format_named_items(name: str, values: Iterable[Any]) -> list[str]:
    """Return the items of the parameter ``name``. Skipping one would change the request."""
    items = list(_check_list(values))
    if "" in map(format_value, items):
        raise create_input_error(f"{name} has an empty or missing value: {items!r}")
    return format_items(items)


def read_baskets(
    baskets: Baskets | pd.DataFrame,
    *,
    quantity_matrix: bool = False,
    null_value: NullValues = None,
    allow_float_codes: bool = False,
    item_formatting: ItemFormatting | None = None,
) -> list[list[str]]:
    """Return the sorted items of each list, or of each row of a frame with a column per item."""
    if isinstance(baskets, pd.DataFrame):
        baskets = _decode_matrix(baskets, quantity_matrix)
    rows = [
        [format_item(item, item_formatting) for item in _check_list(basket)] for basket in baskets
    ]
    items = set().union(*rows) - {"", *list_null_values(null_value)}
    check_items(items, null_value, allow_float_codes)
    if (
        len(rows) > 1
        and len(set(map(len, rows))) == 1
        and all(map(str.isdigit, items))
        and 2 * sum(_has_repeated_item(row) for row in rows) > len(rows)
    ):
        raise create_input_error(
            "the rows have equal lengths and repeat numbers, like a matrix without item names; pass"
            " a DataFrame with a named column for each item, or sets if the numbers are items"
        )
    return [sorted(items.intersection(row)) for row in rows]


def _has_repeated_item(row: list[str]) -> bool:
    values = list(filter(None, row))
    return len(set(values)) < len(values)


def _check_list(basket: Iterable[Any]) -> Iterable[Any]:
    if isinstance(basket, str | bytes | Mapping) or not isinstance(basket, Iterable):
        raise create_input_error(f"a basket must be a list of items, got {type(basket).__name__}")
    return basket


def _decode_matrix(frame: pd.DataFrame, has_quantities: bool) -> Baskets:
    if isinstance(frame.columns, pd.RangeIndex) and len(frame.columns):
        raise create_input_error(
            "the frame's columns have no names; name each after its item, or pass"
            " frame.to_numpy() if the cells are items"
        )
    baskets: list[list[Hashable]] = [[] for _ in range(len(frame))]
    for item, column in frame.items():
        missing = column.isna().to_numpy()
        numbers = pd.to_numeric(column.astype(object), errors="coerce").astype(float).to_numpy()
        if pd.isna(numbers[~missing]).any() or not (
            has_quantities or ((numbers == 0) | (numbers == 1) | missing).all()
        ):
            raise create_input_error(
                f"column {item!r} has values other than 0, 1, True and False; pass"
                " quantity_matrix=True if they are quantities, or for receipt lines call"
                " insert_receipts with basket_column and item_column"
            )
        row_indexes = (numbers > 0).nonzero()[0]
        if has_quantities and len(row_indexes) >= max(len(frame), _MIN_MATRIX_ROW_COUNT):
            raise create_input_error(
                f"column {item!r} is positive in every row, like an id or a total; drop it, or pass"
                " frame > 0 if it is an item"
            )
        for row_index in row_indexes:
            baskets[row_index].append(item)
    return baskets
