"""What each exception says about the cluster."""

import datetime
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pandas as pd
import pytest

from bordermine import Client, InvalidInputError


def insert_rows(client: Client, batch_id: str, *rows: tuple[str, str, str], **options: Any) -> None:
    frame = pd.DataFrame(rows, columns=["Store", "Date", "Item"]).assign(Bill=1)
    client.insert_receipts(
        frame,
        batch_id=batch_id,
        basket_column="Bill",
        item_column="Item",
        date_column="Date",
        **options,
    )


def count_baskets(client: Client) -> int:
    return client.count_itemsets([["tea"]], allow_lag="none").basket_count


def test_rows_of_another_site_are_refused(client: Client) -> None:
    with pytest.raises(InvalidInputError, match="site_column='Store'"):
        insert_rows(client, "other", ("site-001", "2026-05-03", "tea"), site="site-000")
    assert count_baskets(client) == 0
    insert_rows(client, "number", ("17", "2026-05-03", "tea"), site="site-000", site_column="none")
    assert count_baskets(client) == 1


@pytest.mark.parametrize(
    "call",
    [
        lambda client: client.insert_baskets([[1]], site="site-000", batch_id="a", date="today"),
        lambda client: client.insert_baskets([[1]], site="site-000", batch_id=7),
        lambda client: client.insert_baskets(None, site="site-000", batch_id="a"),
        lambda client: client.insert_baskets([["\ud800"]], site="site-000", batch_id="\ud800"),
        lambda client: client.insert_receipts([], batch_id="a", basket_column="a", item_column="b"),
        lambda client: insert_rows(client, "a", ("site-000", "2026-05-04", "tea"), day_start="4"),
        lambda client: insert_rows(client, "a", ("site-000", "2026-05-04", "tea"), unknown=1),
        lambda client: client.insert_baskets([[1]], site="site-000", source="a", batch_id="b"),
        lambda client: client.insert_baskets([], site="site-000", replace_dates=True),
        lambda client: client.insert_batch("site-000", "a", pd.DataFrame({"tea": [1]})),
        lambda client: client.expire_baskets(),
        lambda client: client.expire_baskets(from_date="2026-05-04"),
        lambda client: client.expire_baskets(date="2026-05-04", all_dates=True),
        lambda client: client.adopt_batches(None),
        lambda client: client.expire_batch("site-000", datetime.date(2026, 5, 4)),
        lambda client: client.count_itemsets([["tea"]], timeout_ms="soon"),
        lambda client: client.run_query(min_count=1, sort=3),
        lambda client: client.run_query(min_count=1, search="\ud800"),
        lambda client: client.run_query(min_count=1, search=["tea"]),
        lambda client: client.run_query(min_count=1, include=""),
        lambda client: client.run_query(min_count=1, exclude=[float("nan")]),
        lambda client: client.count_itemsets([["tea", None]]),
        lambda client: client.find_substitutes(None),
        lambda client: client.expire_baskets(date="2020-01-01", source=[]),
        lambda client: client.save_result("a", None),
        lambda client: client.get_saved_result(1),
        lambda client: client.replace_catalog({"code": ["tea"]}, levels=[]),
        lambda _: Client.from_cluster_file(Path(__file__).with_name("missing")),
        lambda _: Client.from_cluster_file(__file__),
        lambda _: Client("http://localhost:port"),
        lambda _: Client("https://localhost", ca_file=__file__),
    ],
)
def test_wrong_argument_is_an_input_error(client: Client, call: Callable[[Client], object]) -> None:
    with pytest.raises(InvalidInputError):
        call(client)
    assert count_baskets(client) == 0
