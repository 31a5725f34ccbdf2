"""Tags, trends, item groups, values and recommendations of real receipts, against pandas."""

from itertools import combinations

import pandas as pd
import pytest
from conftest import ROOT

from bordermine import Client, Scope

DATA_DIRECTORY = ROOT / "../shared/data/complete_journey"
MIN_COUNT = 40
GROUP_CATEGORY = "FLUID MILK PRODUCTS"
BANANAS, MILK, EGGS = "1082185", "995242", "981760"


def read_lines() -> pd.DataFrame:
    """Return the first quarter. The data has no amounts, so each product gets a fixed price."""
    lines = pd.read_csv(DATA_DIRECTORY / "transactions.csv.gz", dtype=str)
    lines = lines.drop_duplicates(["basket_id", "product_id"])
    lines = lines[lines["transaction_timestamp"] < "2017-04-01"]
    return pd.DataFrame(
        {
            "site": "site-00" + (lines["store_id"].astype(int) % 2).astype(str),
            "basket": lines["basket_id"],
            "item": lines["product_id"],
            "sold": pd.to_datetime(lines["transaction_timestamp"]),
            "amount": (1 + lines["product_id"].astype(int) % 997) / 100,
        }
    )


def find_baskets(lines: pd.DataFrame) -> dict[frozenset[str], frozenset[str]]:
    """Return the basket ids of each frequent itemset."""
    groups = lines.groupby("item")["basket"]
    level = {frozenset([str(item)]): frozenset(ids) for item, ids in groups}
    baskets: dict[frozenset[str], frozenset[str]] = {}
    while level := {items: ids for items, ids in level.items() if len(ids) >= MIN_COUNT}:
        baskets |= level
        level = {
            first | second: ids
            for first, second in combinations(level, 2)
            if len(first | second) == len(first) + 1 and (ids := level[first] & level[second])
        }
    return baskets


def assert_counts(client: Client, scope: Scope, lines: pd.DataFrame) -> None:
    answer = client.run_query(min_count=MIN_COUNT, scope=scope, allow_lag="none")
    expected = {items: len(ids) for items, ids in find_baskets(lines).items()}
    assert len(expected) > 10
    assert answer.basket_count == lines["basket"].nunique()
    assert answer.fetch_itemsets().set_index("itemsets")["count"].to_dict() == expected


def assert_trend(client: Client, lines: pd.DataFrame) -> None:
    mondays = lines["sold"].dt.to_period("W").dt.start_time.dt.strftime("%Y-%m-%d")
    expected = []
    for monday, rows in lines.groupby(mondays):
        first, second = (set(rows["basket"][rows["item"] == item]) for item in (MILK, BANANAS))
        counts = [rows["basket"].nunique(), len(first & second), len(first), len(second)]
        expected.append([monday, *counts])
    columns = ["group", "basket_count", "count", "antecedent_count", "consequent_count"]
    assert client.compute_trend(MILK, BANANAS)[columns].to_numpy().tolist() == expected


def assert_values_and_recommendations(client: Client, lines: pd.DataFrame) -> None:
    baskets = find_baskets(lines)
    answer = client.run_query(min_count=MIN_COUNT, allow_lag="none")
    rows = answer.fetch_itemsets(values=True, min_length=2).to_dict("records")
    assert len(rows) == sum(len(items) > 1 for items in baskets) > 10
    lines_by_basket = lines.set_index("basket").sort_index()
    for row in rows:
        matches = lines_by_basket.loc[list(baskets[row["itemsets"]])]
        value = matches["amount"][matches["item"].isin(row["itemsets"])].sum()
        assert [row["value"], row["basket_value"]] == pytest.approx(
            [value, matches["amount"].sum()], abs=1e-6
        )

    basket = {MILK, EGGS}
    expected: dict[frozenset[str], float] = {}
    for items, ids in baskets.items():
        if len(items - basket) == 1 and items & basket:
            confidence = len(ids) / len(baskets[items & basket])
            expected[items - basket] = max(confidence, expected.get(items - basket, 0))
    rules = answer.fetch_rules(basket=basket, sort="confidence")
    assert expected
    assert rules.set_index("consequents")["confidence"].to_dict() == pytest.approx(expected)


@pytest.mark.skipif(not DATA_DIRECTORY.exists(), reason="the Complete Journey data is absent")
def test_analyses_follow_inserts_and_expiries(client: Client) -> None:
    products = pd.read_csv(
        DATA_DIRECTORY / "products.csv.gz", dtype=str, usecols=["product_id", "product_category"]
    ).set_axis(["code", "category"], axis="columns")
    client.replace_catalog(products)
    members = products["code"][products["category"] == GROUP_CATEGORY]

    def insert_lines(rows: pd.DataFrame) -> None:
        client.insert_receipts(
            rows,
            basket_column="basket",
            item_column="item",
            site_column="site",
            time_column="sold",
            value_column="amount",
        )

    def assert_analyses(rows: pd.DataFrame) -> None:
        times = rows["sold"].dt
        assert_counts(
            client,
            Scope(weekdays=["fri", "sat", "sun"], tags={"hour": range(15, 24)}),
            rows[(times.weekday >= 4) & (times.hour >= 15)],
        )
        assert_counts(
            client,
            Scope(item_groups={"milk": {"level": "category", "values": [GROUP_CATEGORY]}}),
            rows.assign(item=rows["item"].mask(rows["item"].isin(members), "milk")),
        )
        assert_trend(client, rows)
        assert_values_and_recommendations(client, rows)

    lines = read_lines()
    is_march = lines["sold"] >= "2017-03-01"
    insert_lines(lines[~is_march])
    assert_analyses(lines[~is_march])
    insert_lines(lines[is_march])
    client.expire_baskets(from_date="2017-01-01", to_date="2017-01-31")
    assert_analyses(lines[lines["sold"] >= "2017-02-01"])
    client.replace_catalog(products[["code"]])
