"""Substitutes and p-values, with pandas and SciPy as the references."""

import pandas as pd
import pytest
from conftest import ROOT
from scipy.stats import fisher_exact  # type: ignore[import-untyped]

from bordermine import Client, Scope

DATA_DIRECTORY = ROOT / "../shared/data/complete_journey"
MILK = "995242"


def compute_p_value(count: int, first: int, second: int, total: int, alternative: str) -> object:
    table = [[count, first - count], [second - count, total - first - second + count]]
    return pytest.approx(fisher_exact(table, alternative).pvalue, rel=1e-8, abs=1e-300)


def test_substitute_may_never_be_bought_with_the_item(client: Client) -> None:
    client.insert_baskets([[1, "jam"]] * 6 + [[2]] * 4, site="site-000", batch_id="substitutes")
    frame = client.find_substitutes(1, min_count=2).fetch_substitutes(max_p_value="5%")
    assert frame.to_numpy().tolist() == [
        [frozenset("2"), 4, 0, 2.4, 0, compute_p_value(0, 6, 4, 10, "less")]
    ]
    itemsets = client.find_substitutes(1, min_count=2).fetch_itemsets()["itemsets"]
    assert frozenset("2") in set(itemsets)


@pytest.mark.skipif(not DATA_DIRECTORY.exists(), reason="the Complete Journey data is absent")
def test_real_receipts_equal_a_direct_count_and_scipy(client: Client) -> None:
    lines = pd.read_csv(DATA_DIRECTORY / "transactions.csv.gz", dtype=str)
    lines["site"] = "site-00" + (lines["store_id"].astype(int) % 2).astype(str)
    lines = lines.loc[lines["quantity"] != "0", ["site", "basket_id", "product_id"]]
    client.insert_receipts(
        lines,
        batch_id="analyses",
        basket_column="basket_id",
        item_column="product_id",
        site_column="site",
    )
    total = lines["basket_id"].nunique()
    counts = lines.groupby("product_id")["basket_id"].nunique()
    with_milk = lines[lines["basket_id"].isin(lines["basket_id"][lines["product_id"] == MILK])]
    pair_counts = with_milk.groupby("product_id")["basket_id"].nunique()

    rows = client.find_substitutes(MILK, min_count=200).fetch_substitutes().to_dict("records")
    codes = [min(row["itemsets"]) for row in rows]
    assert sorted(codes) == sorted(counts[counts >= 200].drop(MILK).index)
    for code, row in zip(codes, rows, strict=True):
        assert (row["item_count"], row["count"]) == (counts[code], pair_counts.get(code, 0))
        assert row["expected_count"] == pytest.approx(counts[code] * counts[MILK] / total)
        assert row["p_value"] == compute_p_value(
            row["count"], counts[MILK], counts[code], total, "less"
        )
    products = pd.read_csv(DATA_DIRECTORY / "products.csv.gz", dtype=str, index_col="product_id")
    milks = set(products.index[products["product_category"] == "FLUID MILK PRODUCTS"])
    # Fuel comes first, because it is bought alone.
    assert milks.issuperset(codes[1:3])
    assert any(code in milks and code not in pair_counts for code in codes[:20])

    rules = client.run_query(min_count=200).fetch_rules(max_p_value=0.001).to_dict("records")
    assert len(rules) > 100
    for rule in rules:
        assert rule["p_value"] <= 0.001
        assert rule["p_value"] == compute_p_value(
            rule["count"], rule["antecedent_count"], rule["consequent_count"], total, "greater"
        )

    comparison = client.compare_scopes(
        min_count=200, scope=Scope(sites=["site-000"]), base_scope=Scope(sites=["site-001"])
    )
    changes = comparison.fetch_itemsets().to_dict("records")
    assert len(changes) > 100
    for row in changes:
        assert row["p_value"] == compute_p_value(
            row["count"],
            comparison.basket_count,
            row["count"] + row["base_count"],
            total,
            "two-sided",
        )
