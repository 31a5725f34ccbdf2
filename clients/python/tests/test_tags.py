"""Tags, hours and weekdays, from a frame to a scope."""

import datetime
from pathlib import Path

import pandas as pd
import pytest
from conftest import ROOT, run_command

from bordermine import Client, InvalidInputError, Scope

FRAME = pd.DataFrame(
    [
        (1, "2026-03-07 08:00:05", "loyal", "tea"),
        (1, "2026-03-07 07:59:55", "loyal", "jam"),
        (2, "2026-03-07 19:10:00", "new", "tea"),
        (3, "2026-03-09 07:15:00", None, "tea"),
        (4, "2026-03-09 08:15:00", "loyal", "tea"),
    ],
    columns=["receipt", "sold", "Card_Type", "item"],
)


def insert_frame(client: Client, frame: pd.DataFrame) -> int:
    replies = client.insert_receipts(
        frame,
        site="site-000",
        basket_column="receipt",
        item_column="item",
        time_column="sold",
        tag_column="Card_Type",
    )
    return sum(reply.basket_count for reply in replies)


def test_scope_selects_the_tags_of_a_frame(client: Client) -> None:
    assert insert_frame(client, FRAME) == 4
    client.insert_baskets(
        [["tea"]], site="site-001", date=datetime.date(2026, 3, 8), tags={"Card_Type": "new"}
    )
    for scope, basket_count, untagged_count in [
        (Scope(weekdays=["sat", "sun"]), 3, None),
        (Scope(tags={"Card_Type": "new"}), 2, 1),
        (Scope(tags={"hour": range(6, 8)}), 2, 1),
        (Scope(weekdays="mon", tags={"hour": [7, 8], "Card_Type": ["loyal"]}), 1, 1),
    ]:
        answer = client.run_query(min_count=1, scope=scope, allow_lag="none")
        assert (answer.basket_count, answer.untagged_basket_count) == (basket_count, untagged_count)
        counts = client.count_itemsets([["tea"]], scope=scope)
        assert counts.counts == {frozenset(["tea"]): basket_count}
        assert counts.untagged_basket_count == untagged_count


def test_counts_and_trend_by_group(client: Client) -> None:
    insert_frame(client, FRAME)
    counts = client.count_itemsets([["tea"], ["tea", "jam"]], group_by="tag:Card_Type")
    assert counts.group_basket_counts == {"loyal": 2, "new": 1, None: 1}
    assert counts.group_counts.to_numpy().tolist() == [[2, 1, 1], [1, 0, 0]]

    trend = client.compute_trend("tea", ["jam"], sort="confidence", order="asc")
    assert trend["group"].tolist() == ["2026-03-09", "2026-03-02"]
    assert trend[["basket_count", "confidence", "p_value"]].to_numpy().tolist() == [
        [2, 0, 1],
        [2, 0.5, 1],
    ]
    assert trend["lift"].isna().tolist() == [True, False]
    assert trend.attrs["cut"] == counts.cut


def test_frame_equals_its_file(client: Client, cluster_directory: Path, tmp_path: Path) -> None:
    insert_frame(client, FRAME)
    FRAME.to_csv(tmp_path / "a.csv", index=False)
    log = client.read_log("site-000")
    options = ["--site=site-000", "--time-column=sold", "--tag-column=Card_Type", "--replace"]
    command = [ROOT / "bin/bordermine", "ingest", tmp_path / "a.csv"]
    run_command(*command, "--cluster", cluster_directory, *options)
    assert client.read_log("site-000") == log


def test_bad_tags_insert_nothing(client: Client) -> None:
    with pytest.raises(InvalidInputError, match="receipt '1' disagree on the tag 'Card_Type'"):
        insert_frame(client, FRAME.assign(Card_Type=["new", "loyal", "new", "new", "new"]))
    cards = pd.DataFrame({"receipt": range(129), "Card_Type": range(129), "item": "tea"})
    with pytest.raises(InvalidInputError, match="'Card_Type' exceeds the limit of 128 values"):
        insert_frame(client, cards.assign(sold=pd.date_range("2026-03-01 09:00", periods=129)))
    assert client.list_partitions("site-000") == []


def test_item_group_counts_as_one_item(client: Client) -> None:
    client.insert_baskets([[1, 2, 9], [2, 3], [3]], site="site-000", date="2026-03-02")
    catalog = pd.DataFrame({"code": [1, 2, 3], "maker": [103, 103, 7]})
    client.replace_catalog(catalog, levels="maker")
    scope = Scope(item_groups={"Acme_Inc": {"level": "maker", "values": [103]}})
    frame = client.run_query(min_count=1, scope=scope, include="Acme_Inc").fetch_itemsets()
    assert dict(zip(frame["itemsets"], frame["count"], strict=True)) == {
        frozenset(["Acme_Inc"]): 2,
        frozenset(["Acme_Inc", "3"]): 1,
        frozenset(["Acme_Inc", "9"]): 1,
    }
    client.replace_catalog(catalog[["code"]])


def test_limit_of_values_at_one_site_stops_all_writes(client: Client) -> None:
    def insert_cashiers(sites: list[str], day: int, numbers: range) -> None:
        rows = [(site, number, "tea", f"c{number}") for site in sites for number in numbers]
        client.insert_receipts(
            pd.DataFrame(rows, columns=["store", "receipt", "item", "cashier"]),
            site_column="store",
            basket_column="receipt",
            item_column="item",
            tag_column="cashier",
            date=datetime.date(2026, 3, day),
        )

    insert_cashiers(["site-001"], 1, range(100))
    with pytest.raises(InvalidInputError, match="exceeds the limit"):
        insert_cashiers(["site-000", "site-001"], 2, range(100, 150))
    assert client.list_partitions("site-000") == []
