"""The tags of a frame's receipts, with the result or refusal of ``ingest``."""

import re
from collections.abc import Iterable, Mapping, Sequence
from typing import Any

import pandas as pd

from bordermine.baskets import format_named_items
from bordermine.cells import (
    NullValues,
    check_float_codes,
    check_not_null,
    get_column,
    list_null_values,
    normalize_tag,
    read_text_column,
)
from bordermine.conditions import fold_value
from bordermine.errors import InvalidInputError, create_input_error

TagColumns = str | Sequence[str] | Mapping[str, str]
"""Columns that have the names of their tags, or the column of each tag."""
Tags = Mapping[str, str]

HOUR_TAG = "hour"
_MAX_NAME_COUNT = 16
_MAX_VALUE_COUNT = 128
_VALUE = re.compile(r"[^\x00-\x1f\x7f-\x9f]{1,100}")


def map_tag_columns(columns: TagColumns | None) -> Mapping[str, str]:
    if isinstance(columns, Mapping):
        return columns
    return {name: name for name in ([columns] if isinstance(columns, str) else columns or ())}


def read_tags(
    frame: pd.DataFrame, columns: Mapping[str, str], null_value: NullValues, allow_float_codes: bool
) -> Sequence[Tags]:
    """Return the tags of each row. An empty cell is no tag."""
    if not columns:
        return [{}] * len(frame)
    cells = [_read_values(frame, *entry, null_value) for entry in columns.items()]
    rows = list(zip(*cells, strict=True))
    tags_by_row = {row: {n: v for n, v in zip(columns, row, strict=True) if v} for row in set(rows)}
    check_tags(tags_by_row.values())
    if not allow_float_codes:
        check_float_codes({value for tags in tags_by_row.values() for value in tags.values()})
    return [tags_by_row[row] for row in rows]


def _read_values(frame: pd.DataFrame, tag: str, column: str, null_value: NullValues) -> list[str]:
    is_boolean = pd.api.types.infer_dtype(get_column(frame, column).astype(object)) == "boolean"
    cells = read_text_column(frame, column, is_code=not is_boolean)
    check_not_null(set(cells), null_value)
    missing = list_null_values(null_value)
    values = {cell: "" if cell in missing else normalize_tag(cell) for cell in dict.fromkeys(cells)}
    spellings: dict[str, str] = {}
    for value in values.values():
        if (other := spellings.setdefault(fold_value(value), value)) != value:
            raise create_input_error(
                f"the tag {tag!r} has both {other!r} and {value!r}; use one spelling"
            )
    return [values[cell] for cell in cells]


def format_tags(tags: Mapping[str, Any] | None) -> Tags:
    """Return the tags that a caller states for all baskets of a call."""
    formatted = {
        name: normalize_tag(format_named_items(name, [value])[0])
        for name, value in (tags or {}).items()
    }
    check_tags([formatted])
    return formatted


def check_tags(all_tags: Iterable[Tags]) -> None:
    """Refuse what a site would notice only after it has stored the first batches."""
    values_by_name: dict[str, set[str]] = {}
    for tags in all_tags:
        for name, value in tags.items():
            values_by_name.setdefault(name, set()).add(value)
    for index, (name, values) in enumerate(values_by_name.items()):
        if index >= _MAX_NAME_COUNT or len(values) > _MAX_VALUE_COUNT:
            limit = f"{_MAX_NAME_COUNT} tag names" if index >= _MAX_NAME_COUNT else ""
            raise InvalidInputError(
                "LIMIT_EXCEEDED",
                f"the tag {name!r} exceeds the limit of {limit or f'{_MAX_VALUE_COUNT} values'}",
            )
        if not all(map(_VALUE.fullmatch, values)):
            raise create_input_error(
                f"a value of the tag {name!r} must have 1 to 100 characters, without control"
                " characters"
            )


def check_agreement(first: Tags, second: Tags, receipt_id: str) -> None:
    """Refuse two rows of one receipt that have different tags."""
    if first != second:
        name = min(name for name, _ in first.items() ^ second.items())
        raise create_input_error(
            f"the rows of receipt {receipt_id!r} disagree on the tag {name!r}; correct them, with"
            " ffill if only the first row of a receipt has the value"
        )
