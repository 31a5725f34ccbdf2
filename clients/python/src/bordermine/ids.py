"""Receipt ids as named, typed fields. The site normalizes their values for all clients."""

import datetime
import re
import uuid
from collections.abc import Collection, Mapping, Sequence
from typing import Any

import pandas as pd

from bordermine.cells import (
    CONTROL_CHARACTERS,
    FORMATTING,
    check_float_codes,
    format_code,
    get_column,
    normalize_name,
)
from bordermine.errors import create_input_error

BasketColumns = str | Sequence[str] | Mapping[str, str]
"""The columns of a receipt id. A mapping gives the column of each field."""

ID_SEPARATOR = "\x1f"

_MAX_ID_BYTES = 255
_TIME_SUFFIX = ":time"
_LEADING_ZEROS = re.compile(rf"(?:^|(?<={ID_SEPARATOR}))0+(?=\d+(?:{ID_SEPARATOR}|$))")


def map_id_columns(columns: BasketColumns) -> dict[str, str]:
    """Return the column of each field. An unmapped field is named after its column."""
    if isinstance(columns, Mapping):
        fields = dict(columns)
    else:
        columns = [columns] if isinstance(columns, str) else columns
        fields = {normalize_name(column): column for column in columns}
    if not fields or len(fields) < len(columns) or "" in fields:
        raise create_input_error(
            f"basket_column must give each id field its own name, but is {columns!r};"
            " pass a mapping from fields to columns"
        )
    return fields


def read_ids(
    frame: pd.DataFrame, id_columns: Mapping[str, str], allow_float_codes: bool
) -> tuple[list[str], list[str]]:
    """Return the fields with their types, and the joined values of each row."""
    fields, columns = [], []
    for field, name in id_columns.items():
        indexes, distinct = pd.factorize(get_column(frame, name))
        values = distinct.to_numpy(dtype=None if distinct.dtype == "float32" else object)
        has_times = any(isinstance(value, datetime.date | datetime.time) for value in values)
        fields.append(field.removesuffix(_TIME_SUFFIX) + _TIME_SUFFIX if has_times else field)
        texts = [_format_id_value(value, name) for value in values]
        if not allow_float_codes:
            check_float_codes(texts)
        columns.append([texts[index] for index in indexes.tolist()])
    return fields, list(map(ID_SEPARATOR.join, zip(*columns, strict=True)))


def check_distinct_ids(ids: Collection[str]) -> None:
    """Refuse ids of one partition that the site would reject, or take for one."""
    spellings: dict[str, str] = {}
    for text in ids:
        if len(text.encode()) > _MAX_ID_BYTES:
            raise create_input_error(f"a basket id exceeds {_MAX_ID_BYTES} bytes")
        if (other := spellings.setdefault(_LEADING_ZEROS.sub("", text), text)) != text:
            raise create_input_error(
                f"the basket ids {other!r} and {text!r} differ only in leading zeros, which may"
                " divide a receipt; use one spelling"
            )


def _format_id_value(value: Any, column: str) -> str:
    if isinstance(value, datetime.date | datetime.time):
        return value.isoformat()
    if isinstance(value, uuid.UUID):
        return str(value)
    if isinstance(value, bytes):
        raise create_input_error(
            f"column {column!r} has bytes, whose text in `ingest` depends on the Parquet type;"
            " convert a UUID with uuid.UUID(bytes=value), other bytes of a fixed length with"
            " bytes.hex, and the rest with bytes.decode"
        )
    if isinstance(value, datetime.timedelta | pd.Period):
        raise create_input_error(
            f"column {column!r} has the {type(value).__name__} {value}, whose text differs between"
            " file formats; convert it to timestamps or to text"
        )
    text = format_code(value)
    if not text.isascii():
        if any(character.isdecimal() and not character.isascii() for character in text):
            raise create_input_error(f"the basket id {text!r} has non-ASCII digits; use 0 to 9")
        text = FORMATTING.sub("", text)
    text = text.strip(CONTROL_CHARACTERS)
    if not text or ID_SEPARATOR in text:
        raise create_input_error(f"column {column!r} has the invalid id {value!r}")
    return text
