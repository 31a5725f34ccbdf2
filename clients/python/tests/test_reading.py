"""How a frame becomes baskets. No test needs a cluster."""

import datetime
import io
import uuid
from collections.abc import Callable
from decimal import Decimal
from typing import Any
from zoneinfo import ZoneInfo

import numpy as np
import pandas as pd
import pytest
from conftest import ROOT

from bordermine import InvalidInputError
from bordermine.baskets import read_baskets
from bordermine.catalog import read_catalog_items
from bordermine.dates import DayRule
from bordermine.receipts import Table, check_no_partition_index, read_receipts

CHICAGO = DayRule(ZoneInfo("America/Chicago"), None)
LATE_CHICAGO = DayRule(CHICAGO.time_zone, datetime.time(4))
NO_RULE = DayRule(None, None)
QUANTITY = {"quantity_column": "Qty"}
DATE = {"date_column": "At"}


def read_table(frame: pd.DataFrame, **options: Any) -> Table:
    basket_column = options.pop("basket_column", "Bill")
    item_column = options.pop("item_column", "SKU")
    rule = options.pop("rule", None)
    if rule:
        options["time_column"] = "At"
    return read_receipts(
        frame, basket_column, item_column, options, ["a"], lambda sites: dict.fromkeys(sites, rule)
    )


def format_receipts(frame: pd.DataFrame, **options: Any) -> str:
    return " + ".join(
        " ".join([str(date)] * bool(date) + (basket.items or ["void"]))
        for (_, date), baskets in read_table(frame, **options).partitions.items()
        for basket in baskets
    )


def parse_frame(lines: str, infers_types: bool) -> pd.DataFrame:
    file = io.StringIO(lines.replace("~", "\n"))
    return pd.read_csv(file, dtype=None if infers_types else str, keep_default_na=False)


@pytest.mark.parametrize("infers_types", [False, True])
@pytest.mark.parametrize(
    ("lines", "options", "expected"),
    [
        ("Bill,SKU~1,egg~2,fig~1,ham~2,nut", {}, "egg ham + fig nut"),
        ("Bill,SKU~1, egg ~1,big\u00a0ham~2,big ham\u200b", {}, "big ham egg + big ham"),
        ("Bill,SKU~1,egg~\u202d1\u202c,ham~,", {}, "egg ham"),
        ("Bill,SKU~1,egg~Bill,SKU~1,ham~2,fig~Total,3", {}, "egg ham + fig"),
        ("Bill,SKU~1,egg~1,Total", {"null_value": "Total"}, "egg"),
        ("Bill,SKU~1,4.01E+12~1,egg", {"allow_float_codes": True}, "4.01E+12 egg"),
        ("Bill,SKU~1,egg;ham~2,fig", {"item_separator": ";"}, "egg ham + fig"),
        ("Bill,SKU~1,egg;ham~2,[1]", {"item_separator": "none"}, "egg;ham + [1]"),
        ("Bill,SKU~1,[A1] Egg [500g]~1,ham", {}, "[A1] Egg [500g] ham"),
        ("Store,Bill,SKU~east,1,egg~west,1,ham", {"site_column": "Store"}, "egg + ham"),
        ("Store,Bill,SKU~east,1,egg~west,1,ham", {"site_column": "none"}, "egg ham"),
        ("Store,Bill,SKU~east,1,egg~west,1,ham", {"ignore_columns": ["Store"]}, "egg ham"),
        ("Till,Bill,SKU~1,7,egg~2,7,ham", {"basket_column": ["Till", "Bill"]}, "egg + ham"),
        (
            "Bill,SKU,Type,dt,Units~1,egg,RETURN,2025-06-01,-1",
            {"ignore_columns": ["Type", "dt", "Units"]},
            "egg",
        ),
        ("Bill,SKU,Art~1,egg,Sale~2,ham,Refund", {"where": {"Art": "sale"}}, "egg"),
        ("Bill,SKU,Qty~1,egg,2~1,ham,1~1,ham,-1~1,fig,0", QUANTITY, "egg"),
        ("Bill,SKU,Qty~1,egg,0.1~1,egg,0.2~1,egg,-0.3~2,ham,1", QUANTITY, "void + ham"),
        ("Bill,SKU,Qty~1,egg,1~2,ham,-1", QUANTITY, "egg"),
        (
            "Bill,SKU,Qty~1,egg,-1~2,ham,-1~3,fig,1",
            QUANTITY | {"sales_sign": "negative"},
            "egg + ham",
        ),
        (
            "At,Bill,SKU~2025-06-01,4,egg~20250602,4,fig~Total,5,2",
            DATE,
            "2025-06-01 egg + 2025-06-02 fig",
        ),
        ("At,Bill,SKU~2025-06-02T00:00:00Z,4,egg", DATE, "2025-06-02 egg"),
        ("At,Bill,SKU~2025-06-01T23:00:00-06:00,4,egg", DATE, "2025-06-01 egg"),
        ("At,Bill,SKU~2025-06-02T00:00:00Z,4,egg", {"rule": CHICAGO}, "2025-06-01 egg"),
        ("At,Bill,SKU~2025-06-02 00:00,4,egg", {"rule": CHICAGO}, "2025-06-02 egg"),
        (
            "At,Bill,SKU~2025-06-01 23:58,4,egg~2025-06-02 03:59,4,ham~2025-06-02 04:00,4,fig",
            {"rule": LATE_CHICAGO, "max_basket_hours": 5},
            "2025-06-01 egg ham + 2025-06-02 fig",
        ),
    ],
)
def test_rows_are_grouped_by_the_named_columns(
    lines: str, options: dict[str, Any], expected: str, infers_types: bool
) -> None:
    assert format_receipts(parse_frame(lines, infers_types), **options) == expected


@pytest.mark.parametrize("infers_types", [False, True])
@pytest.mark.parametrize(
    ("lines", "options", "message"),
    [
        ("Store,Bill,SKU~east,1,egg", {}, "site_column='Store'"),
        ("Store,Bill,SKU~east,1,egg", {"site": "a", "site_column": "Store"}, "exactly one"),
        ("Date,Bill,SKU~2025-06-01,1,egg", {}, "date_column='Date'"),
        ("Date,Bill,SKU~2025-06-01,1,egg", {"basket_column": ["Date", "Bill"]}, "date_column"),
        ("Bill,SKU,Quantity Sold~1,egg,1", {}, "quantity_column='Quantity Sold'"),
        ("Bill,SKU~1,egg~,ham", {}, "has no value"),
        ("Bill,SKU~1,egg~NULL,ham", {}, "has no value"),
        ("At,Bill,SKU~2025-06-01,A1,egg~2025-06-01,SUM,ham", DATE, "reads like a total"),
        ("Pump,Bill,SKU~Total,1,egg", {"basket_column": ["Pump", "Bill"]}, "reads like a total"),
        ("Bill,SKU~1,egg~-1,ham", {}, "has no value"),
        ("Bill,SKU~1,2\u00d7 egg;1\u00d7 ham", {"item_separator": ";"}, "may have quantities"),
        ("Bill,SKU~A1,egg~(not set),ham", {}, "has no value"),
        ("Bill,SKU~1,egg~\u202a\u202c,ham", {}, "invalid id"),
        ("Bill,SKU~1,egg~\uff11,ham", {}, "non-ASCII digits"),
        ("Bill,SKU~7,egg~007,ham~A1,fig", {}, "leading zeros"),
        ("Bill,SKU~1,egg~1,ham~Summe,2", {}, "footer"),
        ("Bill,SKU~1,~2,", {}, "has no values"),
        ("Bill,SKU~1,egg~1,Total", {}, "null_value"),
        ("Bill,SKU~1,NULL~1,egg", {}, "null_value"),
        ("Bill,SKU~1,4.01234E+12~1,4011", {}, "exponent notation"),
        ("Bill,SKU~1.0,egg~B2,ham", {}, "floating point"),
        ("Bill,SKU~1,True~1,False", {}, "Boolean"),
        ("Bill,SKU~1,egg~1,\ufeffham", {}, "byte order mark"),
        ("Bill,SKU~1,egg;ham~2,fig", {}, "item_separator=';'"),
        ("Bill,SKU~1,egg;ham~2,egg~2,ham", {}, "item_separator=';'"),
        ("Bill,SKU~1,['egg' 'ham']", {}, "printed list"),
        ('Bill,SKU~1,"{egg,ham}"', {}, "printed list"),
        ("Bill,SKU~1,\"frozenset({'egg'})\"", {}, "printed list"),
        ("Bill,SKU,Art~1,egg,Paid~1,ham,", {"where": {"Art": "Paid"}}, "ffill"),
        ("Bill,SKU,Art~1,egg,Sale", {"where": {"Art": "Sold"}}, "no row"),
        ('Bill,SKU,Qty~1,egg,"1,200"', QUANTITY, "is not a number"),
        ("Bill,SKU,Qty~1,egg,1_0", QUANTITY, "is not a number"),
        ("Bill,SKU,Qty~1,egg,-1~2,ham,-1~3,fig,1", QUANTITY, "sales_sign"),
        ("At,Bill,SKU~01/06/2025,4,egg", DATE, "to_datetime"),
        ("At,Bill,SKU~45809,4,egg", DATE, "to_datetime"),
        ("At,Bill,SKU~1701011200000,4,egg", DATE, "to_datetime"),
        ("At,Bill,SKU~2025-06-01 24:00:00,4,egg", DATE, "to_datetime"),
        ("At,Bill,SKU~2025-06-01,4,egg", {"rule": CHICAGO}, "has no time"),
        ("At,Bill,SKU~2025-06-02T03:00:00Z,4,egg", {"rule": NO_RULE}, "time_zone"),
        (
            "At,Bill,SKU~2025-06-01 23:58,4,egg~2025-06-02 00:01,4,ham",
            {"rule": NO_RULE},
            "day_start",
        ),
    ],
)
def test_ambiguous_frame_is_refused(
    lines: str, options: dict[str, Any], message: str, infers_types: bool
) -> None:
    with pytest.raises(InvalidInputError, match=message):
        read_table(parse_frame(lines, infers_types), **options)


@pytest.mark.parametrize(
    ("column", "expected"),
    [("u64", "18000000000000000000"), ("decimal", "4000"), ("list", "4000000000")],
)
def test_parquet_types_have_the_text_of_ingest(column: str, expected: str) -> None:
    frame = pd.read_parquet(ROOT / "formats/src/test/resources/types.parquet")[[column]]
    assert format_receipts(frame.assign(Bill=1), item_column=column) == expected


@pytest.mark.parametrize(
    ("value", "basket_column", "expected_fields", "expected_id"),
    [
        (Decimal("10.000"), "Bill No.", ["billno"], "10"),
        (10.0, {"receipt": "Bill No."}, ["receipt"], "10"),
        (7, ["Bill No.", "SKU"], ["billno", "sku"], "7\x1fegg"),
        (uuid.UUID(int=1), "Bill No.", ["billno"], "00000000-0000-0000-0000-000000000001"),
        (pd.Timestamp("2025-06-01 10:00"), "Bill No.", ["billno:time"], "2025-06-01T10:00:00"),
        (datetime.time(10), {"at": "Bill No."}, ["at:time"], "10:00:00"),
        ("10:00", {"at:time": "Bill No."}, ["at:time"], "10:00"),
    ],
)
def test_ids_have_named_and_typed_fields(
    value: Any, basket_column: Any, expected_fields: list[str], expected_id: str
) -> None:
    table = read_table(
        pd.DataFrame({"Bill No.": [value], "SKU": "egg"}), basket_column=basket_column
    )
    assert (table.id_fields, table.partitions["a", None][0].id) == (expected_fields, expected_id)


@pytest.mark.parametrize("value", [pd.Timedelta(seconds=1), pd.Period("2025-06-01", "D"), b"R1"])
def test_id_without_one_text_is_refused(value: Any) -> None:
    with pytest.raises(InvalidInputError, match="convert"):
        read_table(pd.DataFrame({"Bill": [value], "SKU": "egg"}))


def test_timestamps_across_daylight_saving_have_local_dates() -> None:
    texts = ["2026-03-07T23:30:00-08:00", "2026-03-08 23:30:00-07:00"]
    instants = pd.to_datetime(texts, format="ISO8601", utc=True)
    rule = DayRule(ZoneInfo("America/Los_Angeles"), None)
    objects = list(map(datetime.datetime.fromisoformat, texts))
    expected = "2026-03-07 egg + 2026-03-08 egg"
    for column in (texts, objects, instants.tz_convert(rule.time_zone), instants):
        frame = pd.DataFrame({"At": column, "Bill": 1, "SKU": "egg"})
        assert format_receipts(frame, rule=rule) == expected
        assert (format_receipts(frame, **DATE) == expected) == (column is not instants)


def test_zoneless_int96_timestamp_is_local() -> None:
    file = io.BytesIO()
    frame = pd.DataFrame({"At": [pd.Timestamp("2025-06-02 01:00")], "Bill": 1, "SKU": "egg"})
    frame.to_parquet(file, use_deprecated_int96_timestamps=True)
    assert format_receipts(pd.read_parquet(file), rule=CHICAGO) == "2025-06-02 egg"


@pytest.mark.parametrize("keys", [["2025-06-01", "2025-06-02"], [20250601, 20250602]])
def test_unnamed_index_level_is_refused(keys: list[Any]) -> None:
    frame = pd.concat([pd.DataFrame({"Bill": [1], "SKU": "egg"})] * 2, keys=keys)
    with pytest.raises(InvalidInputError, match="unnamed level"):
        read_table(frame)
    with pytest.raises(InvalidInputError, match="dates or sites"):
        check_no_partition_index(frame.index)
    named = frame.rename_axis(["At", None])
    assert format_receipts(named, **DATE) == "2025-06-01 egg + 2025-06-02 egg"


@pytest.mark.parametrize("index", [pd.to_datetime(["2025-06-01"]), pd.Index(["a"], name="Store")])
def test_baskets_with_an_index_of_dates_or_sites_are_refused(index: Any) -> None:
    with pytest.raises(InvalidInputError, match="dates or sites"):
        check_no_partition_index(index)
    check_no_partition_index(pd.Index(["A1"], name="Receipt"))


@pytest.mark.parametrize("item", ["egg\x85", "\u2028egg", "egg\u2029"])
def test_line_separator_is_read_as_by_ingest(item: str) -> None:
    assert format_receipts(pd.DataFrame({"Bill": ["1"], "SKU": [item]})) == item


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


def test_category_with_direction_marks_needs_a_parameter() -> None:
    item = {"code": "5", "category": "\u202bFruit\u202c"}
    with pytest.raises(InvalidInputError, match="item_formatting"):
        read_catalog_items(pd.DataFrame([item]), [], None, False)
    assert read_catalog_items(pd.DataFrame([item]), [], None, False, "keep") == [item]


@pytest.mark.parametrize("codes", [[2.0**53], [1.5], np.array([2**24], dtype="float32")])
def test_inexact_float_code_is_refused(codes: Any) -> None:
    with pytest.raises(InvalidInputError, match="floating point"):
        format_receipts(pd.DataFrame({"Bill": [1], "SKU": codes}))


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
