"""Conversion of a frame to catalog items, with the result or refusal of ``catalog``."""

import re
from collections.abc import Collection
from typing import Any

import pandas as pd

from bordermine.cells import (
    ItemFormatting,
    NullValues,
    check_float_codes,
    check_not_null,
    format_item,
    list_null_values,
    normalize_name,
    read_text_column,
)
from bordermine.errors import create_input_error

_FIELDS = {
    "name": "(item|product|article|sku)?(name|description)",
    "category": "(item|product|article|sku)?category(name)?",
}


def read_catalog_items(
    frame: pd.DataFrame,
    levels: Collection[str],
    null_value: NullValues,
    allow_float_codes: bool,
    item_formatting: ItemFormatting | None = None,
) -> list[dict[str, Any]]:
    frame = frame.dropna(how="all")
    codes = [
        format_item(code, item_formatting) for code in read_text_column(frame, "code", is_code=True)
    ]
    if not codes:
        raise create_input_error("the frame has no items")
    if "" in codes:
        raise create_input_error(
            f"column 'code' has no value at index {frame.index[codes.index('')]}"
        )
    check_not_null(codes, null_value)
    if not allow_float_codes:
        check_float_codes(codes)
    missing = {"", *list_null_values(null_value)}
    items: list[dict[str, Any]] = [{"code": code} for code in codes]
    for name, column in ({level: level for level in levels} | _find_fields(frame, levels)).items():
        # Requests and saved views refer to codes, categories and level values, but not to names.
        formatting = "remove" if name == "name" and item_formatting is None else item_formatting
        texts = read_text_column(frame, column, is_code=False)
        cells = [format_item(text, formatting) for text in texts]
        check_not_null(cells, null_value)
        for item, cell in zip(items, cells, strict=True):
            if cell not in missing:
                (item if name in _FIELDS else item.setdefault("levels", {}))[name] = cell
    return items


def _find_fields(frame: pd.DataFrame, levels: Collection[str]) -> dict[str, str]:
    """Return the column of each field that has one. The closest name decides."""
    columns = [column for column in frame.columns if column not in levels]
    fields = {}
    for field, pattern in _FIELDS.items():
        matches = (
            [column for column in frame.columns if column == field]
            or [column for column in columns if normalize_name(column) == field]
            or [column for column in columns if re.fullmatch(pattern, normalize_name(column))]
        )
        if len(matches) > 1:
            raise create_input_error(
                f"the {field} may be any of the columns {matches}; rename one to {field!r}"
            )
        if matches and any(map(pd.api.types.is_list_like, frame[matches[0]])):
            raise create_input_error(
                f"the {field} column {matches[0]!r} has lists; convert them to text, or drop it"
            )
        if matches:
            fields[field] = matches[0]
    return fields
