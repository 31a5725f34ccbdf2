"""No basket gets another date or site than its frame states. No test needs a cluster."""

import io
from typing import Any

import pandas as pd
import pytest

from bordermine import InvalidInputError
from bordermine.receipts import read_receipts

SITES = ("east", "west")


def count_receipts(frame: pd.DataFrame, columns: str = "Bill", **options: Any) -> list[int]:
    """Return the number of receipts of each site and date."""
    if options.get("site_column", "none") == "none":
        options["site"] = "east"
    groups = read_receipts(frame, columns.split(","), "SKU", options, SITES)  # type: ignore[arg-type]
    return list(map(len, groups.values()))


def read_frame(lines: str) -> tuple[pd.DataFrame, str]:
    """Return the frame, and all of its columns but the items."""
    frame = pd.read_csv(io.StringIO(lines.replace("~", "\n")), dtype=str)
    return frame, ",".join(frame.columns[:-1])


@pytest.mark.parametrize(
    ("lines", "parameter"),
    [
        ("Date,Bill,SKU~2025-06-01,1,egg", "date_column"),
        ("Date,Bill,SKU~01062025,1,egg", "date_column"),
        ("dt,Bill,SKU~20250601,1,egg", "date_column"),
        ("year,month,day,Bill,SKU~2025,6,1,1,egg", "date_column"),
        ("Tag,Bill,SKU~01.06.2025,1,egg", "date_column"),
        ("Zeit,SKU~2025-06-01 10:00,egg", "date_column"),
        ("Store,Bill,SKU~west,1,egg", "site_column"),
        ("Store,Bill,SKU~17,1,egg~18,1,ham", "site_column"),
    ],
)
def test_basket_column_does_not_hide_date_or_site(lines: str, parameter: str) -> None:
    frame, columns = read_frame(lines)
    with pytest.raises(InvalidInputError, match=f"{parameter}='none'"):
        count_receipts(frame, columns)
    assert count_receipts(frame, columns, **{parameter: "none"}) == [len(frame)]


@pytest.mark.parametrize(
    "lines",
    [
        "Timestamp,Bill,SKU~10:00,1,egg~11:00,1,ham",
        "Till,Bill,SKU~1,12-3-2045,egg",
        "Bon,SKU~12-3-2045,egg",
        "Till,Bon,SKU~1,1-1-99,egg~1,1-1-100,ham",
        "Store No,Store Name,Bill,SKU~17,Mill Road,1,egg",
    ],
)
def test_basket_column_without_other_date_or_site_needs_no_parameter(lines: str) -> None:
    frame, columns = read_frame(lines)
    assert count_receipts(frame, columns) == [len(frame)]


def test_basket_column_can_also_be_the_date_or_site() -> None:
    frame, columns = read_frame("Store,Date,Bill,SKU~east,2025-06-01,1,egg~west,2025-06-02,1,ham")
    assert count_receipts(frame, columns, date_column="Date", site_column="Store") == [1, 1]
