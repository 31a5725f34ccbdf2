"""The client reads a table as the ``ingest`` command does. No test needs a cluster."""

import datetime
import io
from collections.abc import Callable
from decimal import Decimal
from typing import Any

import numpy as np
import pandas as pd
import pytest
from conftest import ROOT

from bordermine import InvalidInputError
from bordermine.baskets import read_baskets
from bordermine.catalog import read_catalog_items
from bordermine.receipts import read_receipts

RESOURCES = ROOT / "formats/src/test/resources"
CASES = [
    [field.strip() for field in line.split("|")]
    for line in (RESOURCES / "receipt-cases.txt").read_text(encoding="utf-8").splitlines()
    if not line.startswith("#")
]


def format_receipts(frame: pd.DataFrame, **options: Any) -> str:
    basket_columns = options.pop("basket_column", "Bill").split(",")
    item_column = options.pop("item_column", "SKU")
    # InputOptionsTest reads the shared cases with this value too.
    options.setdefault("item_formatting", "remove")
    if "Store" not in frame.columns:
        options.setdefault("site", "east")
    groups = read_receipts(frame, basket_columns, item_column, options)  # type: ignore[arg-type]
    return " + ".join(
        " ".join([str(date)] * bool(date) + sorted(items))
        for (_, date), receipts in groups.items()
        for _, items in receipts
        if items
    )


def convert_option(text: str) -> dict[str, Any]:
    """Return the parameters for options of the command line."""
    first, separator, rest = text.partition(" --")
    if separator:
        return convert_option(first) | convert_option(rest)
    option, _, value = text.partition(" ")
    name = option.removeprefix("--").replace("-", "_")
    match name:
        case "":
            return {}
        case "ignore_column":
            return {"ignore_columns": [value]}
        case "day_start":
            return {name: datetime.time.fromisoformat(value)}
        case "where":
            column, values = value.split("=")
            return {name: {column: values.split(",")}}
    return {name: value or True}


@pytest.mark.parametrize("infers_types", [False, True])
@pytest.mark.parametrize(("lines", "option", "expected"), CASES)
def test_frame_is_read_like_the_file(
    lines: str, option: str, expected: str, infers_types: bool
) -> None:
    file = io.StringIO(lines.replace("~", "\n"))
    frame = pd.read_csv(file, dtype=None if infers_types else str, keep_default_na=False)
    if expected.startswith("refused: "):
        message = expected.removeprefix("refused: ").removeprefix("--").replace("-", ".")
        with pytest.raises(InvalidInputError, match=message):
            format_receipts(frame, **convert_option(option))
    else:
        assert format_receipts(frame, **convert_option(option)) == expected


@pytest.mark.parametrize(
    ("column", "expected"),
    [("u64", "18000000000000000000"), ("decimal", "4000"), ("list", "4000000000")],
)
def test_parquet_types_have_the_text_of_ingest(column: str, expected: str) -> None:
    frame = pd.read_parquet(RESOURCES / "types.parquet")[[column]].assign(Bill=1)
    assert format_receipts(frame, item_column=column) == expected


@pytest.mark.parametrize("name", ["quantity", "Qty", "Quantity Sold"])
def test_quantity_column_applies_by_default(name: str) -> None:
    frame = pd.DataFrame({"Bill": 1, "SKU": ["egg", "ham", "ham", "fig"], name: [2, 1, -1, 0]})
    assert format_receipts(frame) == "egg"
    assert format_receipts(frame, quantity_column="none") == "egg fig ham"


@pytest.mark.parametrize(
    "columns",
    [
        {"year": 2025, "month": "06", "day": 1},
        {"Y": 2025, "M": 6, "D": 1},
        {"dt": 20250601},
        {"update": 7, "DateKey": 20250601},
        {"month": "2025-06", "day": 1},
        {"sale_year": 25, "sale_month": 6, "sale_day": 1},
    ],
)
def test_numeric_date_without_role_needs_a_parameter(columns: dict[str, object]) -> None:
    frame = pd.DataFrame({"Bill": 1, "SKU": ["egg", "ham"], **columns})
    with pytest.raises(InvalidInputError, match="date_column='none'"):
        format_receipts(frame)
    assert format_receipts(frame, date_column="none") == "egg ham"
    assert format_receipts(frame, ignore_columns=list(columns)) == "egg ham"


@pytest.mark.parametrize(
    "read_item",
    [
        lambda item, value: format_receipts(
            pd.DataFrame({"Bill": 1, "SKU": [item]}), item_formatting=value
        ),
        lambda item, value: read_baskets([[item]], item_formatting=value)[0][0],
        lambda item, value: read_catalog_items(
            pd.DataFrame({"code": [item]}), [], None, False, value
        )[0]["code"],
    ],
)
@pytest.mark.parametrize("item", ["\u202a4011\u202c", "\x024011"])
def test_item_that_an_earlier_release_stored_differently_needs_a_parameter(
    read_item: Callable[[str, str | None], str], item: str
) -> None:
    for value in (None, "drop"):
        with pytest.raises(InvalidInputError, match="item_formatting"):
            read_item(item, value)
    assert read_item(item, "keep") == item
    assert read_item(item, "remove") == "4011"


def test_basket_id_with_direction_marks_needs_a_parameter() -> None:
    frame = pd.DataFrame({"Bill": ["1", "\u202d1\u202c"], "SKU": ["egg", "ham"]})
    with pytest.raises(InvalidInputError, match=r"invisible.*item_formatting"):
        format_receipts(frame, item_formatting=None)
    assert format_receipts(frame, item_formatting="keep") == "egg + ham"


def test_category_with_direction_marks_needs_a_parameter() -> None:
    item = {"code": "5", "category": "\u202bFruit\u202c"}
    with pytest.raises(InvalidInputError, match="item_formatting"):
        read_catalog_items(pd.DataFrame([item]), [], None, False)
    assert read_catalog_items(pd.DataFrame([item]), [], None, False, "keep") == [item]


@pytest.mark.parametrize("column", ["Bill", "SKU"])
@pytest.mark.parametrize("text", ["a\x85", "\u2028a", "a\u2029\u200b "])
def test_line_separator_that_ingest_keeps_is_refused(column, text):
    with pytest.raises(InvalidInputError, match="ingest keeps"):
        format_receipts(pd.DataFrame({"Bill": ["1"], "SKU": ["egg"]} | {column: [text]}))


@pytest.mark.xfail(raises=InvalidInputError, strict=True, reason="known bug W59")
def test_line_separator_is_read_as_by_ingest():
    assert format_receipts(pd.DataFrame({"Bill": ["1"], "SKU": ["egg\x85"]})) == "egg\x85"


def test_columns_that_form_no_date_need_no_parameter() -> None:
    columns = {"Year": 2025, "Month": 6, "Day": "Sun", "Weekday": 7, "Customer": 20250601}
    assert format_receipts(pd.DataFrame({"Bill": 1, "SKU": ["egg"], **columns})) == "egg"


@pytest.mark.parametrize("day_start", [None, datetime.time(4)])
def test_hour_24_ends_the_written_date(day_start: datetime.time | None) -> None:
    times = ["2025-06-01 23:58:00", "2025-06-01 24:00:00"]
    frame = pd.DataFrame({"Date": times, "Bill": 1, "SKU": ["egg", "ham"]})
    assert format_receipts(frame, day_start=day_start) == "2025-06-01 egg ham"


def test_decimal_id_equals_integer_id() -> None:
    frame = pd.DataFrame({"Bill": [Decimal("10.000")], "SKU": [Decimal("0E-10")]})
    assert read_receipts(frame, ["Bill"], "SKU", {"site": "a"}) == {("a", None): [("10", ["0"])]}


@pytest.mark.parametrize("codes", [[2.0**53], [1.5], np.array([2**24], dtype="float32")])
def test_inexact_float_code_is_refused(codes: Any) -> None:
    with pytest.raises(InvalidInputError, match="floating point"):
        format_receipts(pd.DataFrame({"Bill": [1], "SKU": codes}))


def test_site_does_not_merge_stores() -> None:
    frame = pd.DataFrame({"Store": ["east", "west"], "Bill": 1, "SKU": ["egg", "ham"]})
    with pytest.raises(InvalidInputError, match="has 2 sites"):
        format_receipts(frame.set_index("Store"), site="east")
    assert format_receipts(frame, site="east", where={"Store": "west"}) == "ham"


@pytest.mark.parametrize(
    ("baskets", "message"),
    [
        (np.array([[True, False], [True, True]]), "Boolean"),
        (np.array([[1, 0, 0], [1, 1, 0]]), "matrix"),
        (pd.DataFrame([[1, 0], [1, 1]]), "no names"),
        (pd.DataFrame({"egg": [2, 0], "ham": [0, 1]}), "quantity_matrix"),
        ([{"egg": 0}], "list of items"),
        ([["egg", "NULL"]], "null_value"),
        ([["4.01E+12"]], "exponent"),
    ],
)
def test_ambiguous_baskets_are_refused(baskets: Any, message: str) -> None:
    with pytest.raises(InvalidInputError, match=message):
        read_baskets(baskets)


def test_baskets_are_read_like_json_lines() -> None:
    assert read_baskets([[" egg", None, 4011.0, "NA"]], null_value="NA") == [["4011", "egg"]]
    matrix = pd.DataFrame({"egg": [2, 0], "ham": [-1, 0.5]})
    assert read_baskets(matrix, quantity_matrix=True) == [["egg"], ["ham"]]


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"code": []}, "no items"),
        ({"code": ["11.0"]}, "floating point"),
        ({"code": [11], "category": ["NULL"]}, "null_value"),
    ],
)
def test_damaged_catalog_is_refused(columns: dict[str, list[Any]], message: str) -> None:
    with pytest.raises(InvalidInputError, match=message):
        read_catalog_items(pd.DataFrame(columns), [], None, False)
