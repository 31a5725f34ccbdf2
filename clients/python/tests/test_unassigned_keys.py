"""No basket gets another date or site than its frame states."""

import datetime
import io
import subprocess
import tempfile
from pathlib import Path
from typing import Any

import pandas as pd
import pyarrow as pa
import pytest
from conftest import ROOT

from bordermine import Client, InvalidInputError
from bordermine.keys import check_index
from bordermine.receipts import read_receipts

SITES = ("east", "west")
DATES = [datetime.date(2025, 6, 1), datetime.date(2025, 6, 2)]
ROWS = pd.DataFrame({"Bill": list("111222"), "SKU": ["egg", "ham", "fig", "nut", "oil", "rye"]})
LEVEL = "__index_level_0__"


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


@pytest.mark.parametrize("keys", [DATES, pd.to_datetime(DATES), list(map(str, DATES))])
def test_unnamed_level_of_dates_is_refused(keys: Any) -> None:
    frame = pd.concat([ROWS, ROWS], keys=keys)
    for dated in (frame, frame.droplevel(1), frame.set_index("Bill", append=True)):
        with pytest.raises(InvalidInputError, match=f"date_column='{LEVEL}'.*expire"):
            count_receipts(dated)
        assert count_receipts(dated, date_column=LEVEL) == [2, 2]
        assert count_receipts(dated, ignore_columns=[LEVEL]) == [2]


@pytest.mark.parametrize("keys", [["left", "right"], [1, 2]])
def test_unnamed_level_that_separates_receipts_is_refused(keys: list[Any]) -> None:
    frame = pd.concat([ROWS, ROWS.assign(SKU=ROWS["SKU"].to_numpy()[::-1])], keys=keys)
    with pytest.raises(InvalidInputError, match=r"separates rows.*ignore_columns"):
        count_receipts(frame)
    assert count_receipts(frame, ignore_columns=[LEVEL]) == [2]
    assert count_receipts(frame, f"{LEVEL},Bill") == [4]


def test_unnamed_level_of_sites_is_refused() -> None:
    frame = pd.concat({"east": ROWS[:3], "west": ROWS[3:]})
    with pytest.raises(InvalidInputError, match="has the site 'west'"):
        count_receipts(frame)
    assert count_receipts(frame, site_column=LEVEL) == [1, 1]


@pytest.mark.parametrize(
    "frame",
    [
        ROWS.set_axis([0, 0, 1, 1, 7, 2]),
        ROWS.set_axis(list("024689")),
        ROWS.set_axis(list("uvwxyz")),
        ROWS.set_axis(pd.Index([("row", index) for index in range(6)], tupleize_cols=False)),
        ROWS.set_index("Bill", drop=False),
        pd.concat([ROWS[:3], ROWS[3:]], keys=[0, 1]),
        pd.concat({"a.csv": ROWS[:3], "b.csv": ROWS[3:]}),
        ROWS.reindex([*range(6), "empty"]),
    ],
)
def test_index_without_date_or_site_needs_no_parameter(frame: pd.DataFrame) -> None:
    assert count_receipts(frame) == [2]


@pytest.mark.parametrize("is_one_hot", [False, True])
def test_index_of_baskets_must_agree_with_site_and_date(client: Client, is_one_hot: bool) -> None:
    site, other_site = client.sites
    rows = pd.concat(ROWS.assign(Store=s, Date=date) for s in client.sites for date in DATES)
    groups = rows.groupby(["Store", "Date", "Bill"])["SKU"]
    baskets: Any = groups.value_counts().unstack(fill_value=0) if is_one_hot else groups.agg(list)
    batch_id = f"index-{is_one_hot}"
    for selected, date, message in [
        (baskets.loc[[site]], None, "the date 2025-06-01"),
        (baskets.loc[[site]], DATES[0], "the date 2025-06-02"),
        (baskets.loc[site].rename_axis([None, None]), DATES[0], "the date 2025-06-02"),
        (baskets.loc[[other_site], DATES[:1], :], DATES[0], f"the site '{other_site}'"),
    ]:
        with pytest.raises(InvalidInputError, match=f"in the index, .*{message}"):
            client.insert_baskets(selected, site=site, batch_id=batch_id, date=date)
    selected = baskets.loc[[site], DATES[:1], :]
    (reply,) = client.insert_baskets(selected, site=site, batch_id=batch_id, date=DATES[0])
    assert reply.basket_count == 2


@pytest.mark.parametrize("name", [None, "key"])
@pytest.mark.parametrize("arrow_type", [pa.uuid(), pa.binary()])
def test_index_of_bytes_needs_no_parameter(arrow_type: Any, name: str | None) -> None:
    values = [bytes([200 + int(bill)] * 16) for bill in ROWS["Bill"]]
    index = pd.Index(pd.array(values, dtype=pd.ArrowDtype(arrow_type)), name=name)
    check_index(index, "east", None, SITES)
    assert count_receipts(ROWS.set_axis(index)) == [2]


def test_ingest_reads_an_unlinked_file(client: Client, cluster_directory: Path) -> None:
    options = [f"--site={client.sites[0]}", f"--cluster={cluster_directory}"]
    with tempfile.TemporaryFile() as file:
        ROWS.to_csv(file, index=False)
        file.seek(0)
        command = [str(ROOT / "bin/bordermine"), "ingest", "/dev/stdin", *options]
        subprocess.run(command, stdin=file, timeout=900, check=True)
    assert client.run_query(min_support="50%", allow_lag="none").basket_count == 2


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="known bug W134")
@pytest.mark.parametrize(
    ("frame", "columns"),
    [
        read_frame("Tag,Bill,SKU~20250601,1,egg~20250602,1,ham"),
        read_frame("Outpost,Bill,SKU~east,1,egg~west,1,ham"),
        (pd.concat({20250601: ROWS[:3], 20250602: ROWS[3:]}), "Bill"),
    ],
)
def test_date_or_site_under_an_unknown_name_is_refused(frame: pd.DataFrame, columns: str) -> None:
    with pytest.raises(InvalidInputError):
        count_receipts(frame, columns)
