"""The amounts of a frame's receipts, with the result or refusal of ``ingest``."""

import re
from collections import defaultdict
from collections.abc import Hashable, Iterable, Mapping, Sequence
from decimal import Context, Decimal
from typing import Any, TypeVar

import pandas as pd

from bordermine.cells import TOTAL_ITEM, format_value, get_column, read_text_column
from bordermine.errors import create_input_error

_SCALE = 6
_MAX_INTEGER_DIGITS = 12
# Any decimal number of so many digits survives a conversion to a float.
_FLOAT_DIGITS = Context(prec=15)
_EXACT = Context(prec=100)
_NUMBER = re.compile(r"[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d{1,3})?", re.ASCII)

_Key = TypeVar("_Key", bound=Hashable)


def sum_values(
    frame: pd.DataFrame,
    name: str,
    receipts: Iterable[tuple[_Key, str]],
    rows: Sequence[Sequence[str]],
    item_column: str,
    refuses_returns: bool,
) -> Mapping[tuple[_Key, str], Mapping[str, Decimal]]:
    """Return the amount of each item in each receipt that has amounts."""
    sums: dict[tuple[_Key, str], dict[str, Decimal]] = defaultdict(dict)
    magnitudes: dict[tuple[_Key, str], Decimal] = defaultdict(Decimal)
    is_valued: dict[tuple[_Key, str], bool] = {}
    amounts_by_text: dict[str, Decimal] = {}
    negative_lines = []
    cells = zip(get_column(frame, item_column).tolist(), _read_cells(frame, name), strict=True)
    for receipt, items, (item_cell, texts) in zip(receipts, rows, cells, strict=True):
        if not items:
            _check_no_amount(receipt[1], item_cell, texts)
            continue
        if is_valued.setdefault(receipt, bool(texts)) != bool(texts):
            raise create_input_error(
                f"only some rows of receipt {receipt[1]!r} have a value; write one in each row, 0"
                " included, or in none"
            )
        if texts and len(texts) != len(items):
            raise create_input_error(
                f"a row of receipt {receipt[1]!r} has {len(items)} items, but {len(texts)} values;"
                " each item needs its own row, or its own element in a list of values"
            )
        for item, text in zip(items, texts, strict=False):
            if text not in amounts_by_text:
                amounts_by_text[text] = _parse_amount(text)
            amount = amounts_by_text[text]
            sums[receipt][item] = _EXACT.add(sums[receipt].get(item, 0), amount)
            magnitudes[receipt] = _EXACT.add(magnitudes[receipt], amount.copy_abs())
            if refuses_returns and amount < 0 and not pd.api.types.is_list_like(item_cell):
                negative_lines.append((receipt, item))
    if max(magnitudes.values(), default=0) >= 10**_MAX_INTEGER_DIGITS:
        raise create_input_error(
            "the values of a receipt, without their signs, must add up to less than"
            f" 1e{_MAX_INTEGER_DIGITS}"
        )
    for receipt, item in negative_lines:
        if sums[receipt][item] <= 0:
            raise create_input_error(
                f"the values of {item!r} in receipt {receipt[1]!r} have no positive sum, which may"
                f" be a return; pass quantity_column={name!r} to omit such items, or"
                " quantity_column='none'"
            )
    return sums


def _check_no_amount(receipt_id: str, item_cell: Any, texts: Sequence[str]) -> None:
    """Refuse an amount that belongs to a receipt, but to none of its items."""
    item = "" if pd.api.types.is_list_like(item_cell) else format_value(item_cell).strip()
    # A total is no part of the receipt.
    is_total = TOTAL_ITEM.fullmatch(item) or item.lower() in ("sum", "sum:")
    if not is_total and re.search("[1-9]", "".join(texts)):
        raise create_input_error(
            f"a row of receipt {receipt_id!r} has the value {texts[0]!r} but no item, so the"
            " receipt's value would lack it; write an item such as 'discount', or drop such rows"
        )


def check_omitted_amounts(
    sums: Mapping[tuple[_Key, str], Mapping[str, Decimal]],
    lines: Iterable[tuple[tuple[_Key, str], Sequence[str], int]],
) -> None:
    """Refuse an item that has an amount, although each of its ``lines`` has the quantity 0."""
    is_traded: dict[tuple[tuple[_Key, str], str], bool] = defaultdict(bool)
    for receipt, items, quantity in lines:
        for item in items:
            is_traded[receipt, item] |= quantity != 0
    for (receipt, item), has_quantity in is_traded.items():
        if not has_quantity and sums.get(receipt, {}).get(item):
            raise create_input_error(
                f"{item!r} in receipt {receipt[1]!r} has a value but the quantity 0, so the"
                " receipt's value would lack it; write the quantity 1, or drop such rows"
            )


def _read_cells(frame: pd.DataFrame, name: str) -> list[list[str]]:
    column = get_column(frame, name)
    cells: list[Any] = column.tolist()
    if any(map(pd.api.types.is_list_like, cells)):
        return [
            list(map(format_value, cell))
            if pd.api.types.is_list_like(cell)
            else list(filter(None, [format_value(cell)]))
            for cell in cells
        ]
    # The values of a nullable type would be widened to 1.9900000095367432.
    if getattr(column.dtype, "numpy_dtype", None) == "float32":
        frame = frame[[name]].astype("float32")
    return [[text] if text else [] for text in read_text_column(frame, name, is_code=False)]


def _parse_amount(text: str) -> Decimal:
    if not _NUMBER.fullmatch(text):
        raise create_input_error(
            f"the value {text[:60]!r} is not a number; convert the column to numbers, as read_csv"
            " does with decimal and thousands"
        )
    for context in (_EXACT, _FLOAT_DIGITS):
        amount = context.normalize(Decimal(text))
        if int(amount.as_tuple().exponent) >= -_SCALE:
            return amount
    raise create_input_error(f"a value has more than {_SCALE} decimals; round it")
