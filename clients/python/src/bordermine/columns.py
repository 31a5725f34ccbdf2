"""The columns without a role that may change the meaning of rows, by the names of ``ingest``."""

import re
from collections.abc import Collection, Hashable, Iterable
from typing import Any

import pandas as pd

from bordermine.cells import get_column
from bordermine.errors import create_input_error

# The first kind that matches whole words of a name applies.
_KINDS = {
    "attribute": r"birth\w*|expir\w*|best ?before|use by|sell by|valid (from|to|until)|signup"
    r"|launch|returnable|refundable|marital|per day|to date",
    "row_type": r"\w*status|return(s|ed)?|\w*refund\w*|(is)?void\w*|(is)?return(ed|flag)?"
    r"|\w*cancel\w*|revers(al|ed)|\w*deleted|^((transaction|trans|txn|line|record|sales?|order"
    r"|receipt|doc|document|invoice) ?)?(type|kind|flag|state)$",
    "till": r"(till|register|lane|terminal|kiosk)(id|no|nr|number)?"
    r"|(pos|checkout|device) ?(id|no|nr|number|name)|^(pos|checkout|device)$",
    "discount": r"\w*discount\w*|disc|coupon\w*|promo\w*|rebate|saving\w*|margin|profit|tax\w*|vat"
    r"|tip|shipping|rounding",
    "quantity": r"\w*(quantit|qty)\w*|units|pieces|pcs|count|items sold",
    "amount": r"\w*(price|amount|cost|total|revenue)|sales ?value"
    r"|^(value|sales|net|gross|(net|gross) sales)$",
    "date": r"\w*(date|datetime|timestamp)(key|id)?|dt|ds|ts|day|^d$|\w+ at"
    r"|(event|sales?|order|txn|transaction) ?time",
}
_PROBLEMS = {
    "row_type": "may mark returns or deleted rows; if so, pass where with the values of sales",
    "till": "may distinguish receipts that have one id; if so, add it to basket_column",
    "quantity": "may have quantities, which a return has below 0; if so, pass quantity_column",
    "date": "may have the date of the sales; if so, pass date_column or time_column",
}
_WORD_BOUNDARY = re.compile(r"[\W_]+|(?<=[a-z])(?=[A-Z])")
_ZERO = re.compile(r"0[0.,]*")
_NEGATIVE = re.compile(
    r"(?=.*[1-9])([\W_]*[-\u2212\u2013(].*|\D*[-\u2212\u2013(][\W_]*\d.*"
    r"|.*\d ?\W? ?(?<![.,])([-\u2212\u2013]|CR)\D*)"
)
# Ends with the number's name or its unit, unlike Price Zone or Cost Center.
_NUMBER_NAME = re.compile(
    r".*(price|amount|cost|total|revenue|value|sales|net|gross|paid|each|sold|quantity|qty|units"
    r"|pieces|pcs|\bcount|\b(per|in|incl|excl?) .+"
    r"|\b(due|aud|brl|cad|chf|cny|czk|dkk|eur|gbp|huf|inr|jpy|mxn|nok|pln|sek|usd|zar))"
)
# No code starts with a sign, so the letters after one do not count.
_OUTSIDE_UNIT = re.compile(r"^[\W_]*[-\u2212\u2013(].*|CR$|[\W\d_]")
_PLAIN_AMOUNT = re.compile(r"\d+[.,]\d\d")


def _split_words(name: Hashable) -> str:
    return _WORD_BOUNDARY.sub(" ", str(name)).strip().lower()


def classify_name(name: Hashable) -> str | None:
    text = _split_words(name)
    return next(
        (kind for kind, words in _KINDS.items() if re.search(f"(?<![^ ])({words})(?![^ ])", text)),
        None,
    )


def check_unassigned_columns(
    frame: pd.DataFrame, names: Iterable[Any], decided_kinds: Collection[str], has_status: bool
) -> None:
    """Refuse a column that may change the receipts. ``frame`` has the selected rows with an item.

    With ``has_status``, a condition has selected them by another status column.
    """
    for name in names:
        if (kind := classify_name(name)) in decided_kinds:
            continue
        if kind == "amount":
            _check_no_returns(frame, name)
        elif kind in _PROBLEMS and _changes_receipts(get_column(frame, name), kind, has_status):
            raise create_input_error(
                f"column {name!r} {_PROBLEMS[kind]}. Otherwise list it in ignore_columns"
            )


def _check_no_returns(frame: pd.DataFrame, name: str) -> None:
    """Refuse a negative amount, the only sign of a return in a frame without quantities."""
    if _has_negative_number(get_column(frame, name)):
        raise create_input_error(
            f"column {name!r} has a negative number, which may be a return; pass"
            f" quantity_column={name!r} to count only items with a positive sum in their"
            " receipt, or quantity_column='none'"
        )


def _changes_receipts(column: "pd.Series[Any]", kind: str, has_status: bool) -> bool:
    if kind == "quantity":
        return _has_negative_number(column) or any(map(_ZERO.fullmatch, _list_texts(column)))
    return not (kind == "row_type" and has_status) or len(_list_texts(column)) > 1


def _has_negative_number(column: "pd.Series[Any]") -> bool:
    """No cell shows whether ``R-5`` is a number or a code, so the column decides."""
    texts = _list_texts(column)
    signed_texts = set(filter(_NEGATIVE.fullmatch, texts))
    if not signed_texts or _NUMBER_NAME.fullmatch(_split_words(str(column.name).split("(")[0])):
        return bool(signed_texts)
    # R-5 beside R5 or 5.00 is a number in any column.
    if any(map(_PLAIN_AMOUNT.fullmatch, texts)):
        return True
    units = {_OUTSIDE_UNIT.sub("", t) for t in texts - signed_texts if any(map(str.isdigit, t))}
    return not {"", *units}.isdisjoint(_OUTSIDE_UNIT.sub("", text) for text in signed_texts)


def _list_texts(column: "pd.Series[Any]") -> set[str]:
    cells = column.tolist() if column.dtype.kind == "O" else column.unique().tolist()
    return {str(cell) for cell in cells if pd.api.types.is_scalar(cell)}
