"""The text of cells and items, by the rules of the ``ingest`` command."""

import re
import unicodedata
from collections.abc import Collection, Hashable
from decimal import Decimal
from typing import Any, Literal

import pandas as pd

from bordermine.errors import create_input_error

ItemFormatting = Literal["keep", "remove"]
NullValues = str | Collection[str] | None
"""The texts that are no item. An empty one states that all other markers are names."""

TOTAL_ITEM = re.compile(r"(grand |sub[ -]?)?totals?:?", re.IGNORECASE)
_NULL_MARKERS = {"NA", "N/A", "NaN", "NULL", "null", "\\N", "#N/A", "<NA>", "-", "--", "?"}
_INVISIBLE = dict.fromkeys(map(ord, "\u00ad\u200b\u200e\u200f\u2060"))
_SPACE = re.compile(r"[^\S\x00-\x9f\u2028\u2029]")
# str.strip() would also remove U+0085, U+2028 and U+2029, which `ingest` keeps.
_ASCII_WHITESPACE = " \t\n\v\f\r\x1c\x1d\x1e\x1f"
_ZERO_FRACTION = re.compile(r"\d+[.,](00?|0{4,})")
_EXPONENT = re.compile(r"\d(?:[.,]\d+)?([eE])\+(\d{1,3})")
_MARKS = "\u034f\u061c\u180e\u202a-\u202e\u2061-\u2064\u2066-\u206f"
# After Latin text, a joiner or a variation selector changes no glyph either.
FORMATTING = re.compile(f"(?<![^\x00-\u02ff])[{_MARKS}\u200c\u200d\ufe00-\ufe0f]+|[{_MARKS}]")
CONTROL_CHARACTERS = "".join(map(chr, range(ord(" ") + 1)))


def format_value(value: Any) -> str:
    """Return the text of a cell, or an empty string for a missing value."""
    if isinstance(value, str):
        return value
    if isinstance(value, bytes) or not pd.api.types.is_scalar(value):
        raise create_input_error(f"expected a string or a number, got {type(value).__name__}")
    if pd.isna(value):
        return ""
    if isinstance(value, Decimal):
        text = f"{value:f}"
        return text.rstrip("0").rstrip(".") if "." in text else text
    # pandas converts an integer column with a missing value to floats.
    if pd.api.types.is_float(value) and float(value).is_integer():
        return str(int(value))
    return str(value)


def normalize_text(text: str) -> str:
    """Remove the differences that a reader of the text cannot see, and the spaces around it."""
    if not text.isascii():
        text = unicodedata.normalize("NFC", _SPACE.sub(" ", text.translate(_INVISIBLE)))
    return text.strip(_ASCII_WHITESPACE)


def normalize_name(name: Hashable) -> str:
    """Return the letters and digits of a column's name, in lower case."""
    return "".join(filter(str.isalnum, str(name))).lower()


def normalize_item(text: str) -> str:
    """Also remove formatting characters if the rest is ASCII, whose glyphs they do not change."""
    plain = normalize_text(text if text.isascii() else FORMATTING.sub("", text))
    return (plain if plain.isascii() else normalize_text(text)).strip(CONTROL_CHARACTERS)


def format_item(value: Any, item_formatting: ItemFormatting | None) -> str:
    """Return the text of an item. Refuse it if that depends on an omitted ``item_formatting``."""
    if item_formatting not in (None, "keep", "remove"):
        raise create_input_error(
            f"item_formatting must be 'keep' or 'remove', but is {item_formatting!r}"
        )
    kept = format_code(value)
    plain = kept if item_formatting == "keep" else normalize_item(kept)
    if item_formatting is None and plain != kept:
        raise create_input_error(
            f"the item {kept!r} has invisible characters, which releases before 0.4.0 stored; pass"
            " item_formatting='keep' if the cluster has its items with them, or else"
            " item_formatting='remove'"
        )
    return plain


def format_code(value: Any) -> str:
    """Return the text of an item or an id. Refuse a value that has no exact text."""
    if isinstance(value, str):
        return normalize_text(value)
    if pd.api.types.is_bool(value):
        raise create_input_error(
            "an item is a Boolean value; for a one-hot table, pass insert_baskets a DataFrame"
            " with a named column for each item"
        )
    if pd.api.types.is_float(value) and not pd.isna(value):
        limit = 2**24 if getattr(value, "itemsize", 8) < 8 else 2**53
        number = abs(float(value))
        # A spreadsheet rounds a code of 12 or more digits to 6, and pandas parses that as a float.
        if number >= limit or not number.is_integer() or (number >= 1e11 and number % 1e6 == 0):
            raise create_input_error(
                f"the code {value} is floating point and may have lost digits, as in exponent"
                " notation; read codes as text, with dtype=str"
            )
    return format_value(value)


def normalize_tag(value: str) -> str:
    """Return a Boolean in lower case, because each program and file format has its own spelling."""
    return value.lower() if value.lower() in ("true", "false") else value


def get_column(frame: pd.DataFrame, name: str) -> "pd.Series[Any]":
    if list(frame.columns).count(name) != 1:
        raise create_input_error(
            f"the frame must have one column {name!r}; it has {list(frame.columns)}"
        )
    column: pd.Series[Any] = frame[name]
    return column


def read_text_column(frame: pd.DataFrame, name: str, *, is_code: bool) -> list[str]:
    """Return the normalized text of each cell."""
    indexes, values = pd.factorize(get_column(frame, name))
    texts = [
        format_code(value) if is_code else normalize_text(format_value(value))
        for value in values.to_numpy(dtype=None if values.dtype == "float32" else object)
    ]
    # A missing value has the index -1.
    texts.append("")
    return [texts[index] for index in indexes.tolist()]


def check_float_codes(codes: Collection[str]) -> None:
    """Refuse codes that a program has rewritten as floating-point numbers."""
    integer_lengths = {len(code) for code in codes if code.isdigit()}
    for code in codes:
        exponent = _EXPONENT.fullmatch(code)
        # R writes 9e+05 beside 900001, only where that is exact. Spreadsheets write E, and round.
        if exponent and (exponent[1] == "E" or int(exponent[2]) + 1 not in integer_lengths):
            problem = "is in exponent notation and may have lost digits"
        elif _ZERO_FRACTION.fullmatch(code):
            problem = "is a code that was converted to floating point"
        else:
            continue
        raise create_input_error(
            f"{code!r} {problem}; export codes as text, or pass allow_float_codes=True"
        )


def list_null_values(null_value: NullValues) -> set[str]:
    texts: Any = (
        []
        if null_value is None
        else [null_value]
        if pd.api.types.is_scalar(null_value)
        else null_value
    )
    if not all(isinstance(text, str) for text in texts):
        raise create_input_error(f"null_value must be a string or strings, but is {null_value!r}")
    return set(map(str, texts))


def check_not_null(texts: Collection[str], null_value: NullValues) -> None:
    listed = list_null_values(null_value)
    if "" not in listed and (markers := _NULL_MARKERS.intersection(texts) - listed):
        raise create_input_error(
            f"{min(markers)!r} may mark a missing value; pass"
            f" null_value={sorted(listed | markers)}, with '' in place of any names"
        )


def check_items(items: Collection[str], null_value: NullValues, allow_float_codes: bool) -> None:
    """Refuse distinct ``items`` that show that the data was misread or damaged."""
    check_not_null(items, null_value)
    for item in items:
        if "\ufeff" in item:
            raise create_input_error(
                "an item contains a byte order mark, as in concatenated files; read the files"
                " separately"
            )
        if "\0" in item:
            raise create_input_error("an item contains a NUL byte, as in misread UTF-16 text")
        if item[0] in "[{(" and item[1:2] in ("'", '"'):
            raise create_input_error(
                f"the item {item} is part of a list; pass a column in which every cell is a list"
            )
    if not allow_float_codes:
        check_float_codes(items)
    if items and all(item.lower() in ("true", "false") for item in items):
        raise create_input_error("the items are Boolean values, as in a one-hot table")
