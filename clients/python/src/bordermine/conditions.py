"""The comparison of cells with the values of ``where``, by the rules of ``ingest``."""

import re
import unicodedata
from collections.abc import Collection
from decimal import Decimal

from bordermine.errors import create_input_error

# Three zeros after at most three digits may be a group of digits.
_ZERO_FRACTION = re.compile(r"(?!-?[1-9]\d{0,2}[.,]000$)(-?\d+)[.,]0+")
_NUMBER = re.compile(r"[-+]?(\d+[.,]?\d*|[.,]\d+)(e[-+]?\d{1,3})?", re.ASCII)
_TIME = re.compile(r"(\d{4})-?(\d\d)-?(\d\d)(?:[ t](\d\d:\d\d)(:\d\d)?.*)?", re.ASCII)
_SYNONYMS = (
    {"1", "-1", "true", "t", "yes", "y", "x"},
    {"0", "false", "f", "no", "n"},
    {"", "nan", "nat", "na", "n/a", "null", "none", "\\n", "#n/a", "<na>"},
)


def fold_value(text: str) -> str:
    """Remove case, character width, a final period and a zero fraction, as in True and 1.0."""
    folded = unicodedata.normalize("NFKC", text).lower()
    folded = folded.removesuffix(".") or folded
    return match[1] if (match := _ZERO_FRACTION.fullmatch(folded)) else folded


def match_cell(column: str, cell: str, values: Collection[str]) -> bool:
    """Return whether the folded ``values`` list ``cell``. Refuse another notation of one."""
    folded = fold_value(cell)
    if folded in values:
        return True
    for value in values:
        if _may_be_equal(folded, value) or _may_have_date(folded, value):
            raise create_input_error(
                f"column {column!r} has {cell!r}, which may mean the value {value!r} of where; list"
                " it as the frame has it, or filter the frame if the two differ"
            )
    return False


def _may_be_equal(first: str, second: str) -> bool:
    if _NUMBER.fullmatch(first) and _NUMBER.fullmatch(second):
        return Decimal(first.replace(",", ".")) == Decimal(second.replace(",", "."))
    # Single letters are usually different codes.
    are_letters = all(len(text) == 1 and text.isalpha() for text in (first, second))
    return not are_letters and any({first, second} <= words for words in _SYNONYMS)


def _may_have_date(cell: str, value: str) -> bool:
    """Compare two texts in ISO 8601. A ``value`` without a time may stand for its whole date."""
    actual, listed = _TIME.fullmatch(cell), _TIME.fullmatch(value)
    if not actual or not listed or actual.group(1, 2, 3) != listed.group(1, 2, 3):
        return False
    times = {(match[4] or "00:00") + (match[5] or ":00") for match in (actual, listed)}
    return not listed[4] or len(times) == 1
