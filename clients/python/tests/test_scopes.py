"""Scopes, comparisons and saved results, with mlxtend as the reference."""

import datetime

import pandas as pd
import pytest
from conftest import ROOT
from mlxtend.frequent_patterns import apriori, association_rules

from bordermine import Client, InvalidInputError, ResultExpiredError, Scope

DATA_DIRECTORY = ROOT / "../shared/data/complete_journey"
MEASURES = ["support", "confidence", "lift", "leverage", "conviction"]


def test_compares_and_saves_a_group_by_level(client: Client) -> None:
    monday = datetime.date(2026, 3, 9)
    client.insert_baskets([[1, 2], [3]], site="site-000", batch_id="scope-1", date=monday)
    client.insert_baskets([[1, 3], [2, 3]], site="site-001", batch_id="scope-2", date=monday)
    catalog = pd.DataFrame({"code": [1, 2, 3], "aisle": ["café", "café", "bakery"]})
    client.replace_catalog(catalog, levels="aisle")
    exported = client.get_catalog()
    client.replace_catalog(catalog[["code"]])
    client.replace_catalog(exported)
    client.replace_catalog(catalog)
    assert client.get_catalog()["aisle"].tolist() == catalog["aisle"].tolist()
    assert client.search_catalog("CAFE", level="aisle")["code"].tolist() == ["café"]
    client.set_site_group("Île de France", ["site-000"])
    assert client.get_site_groups() == {"Île de France": ["site-000"]}

    scope = Scope(site_group="Île de France", from_date=pd.Timestamp(monday), level="aisle")
    comparison = client.compare_scopes(min_count=2, scope=scope, base_scope=Scope(level="aisle"))
    saved = client.save_result("week 11", comparison)
    assert client.delete_site_group("Île de France")

    assert client.get_saved_result("week 11") == saved
    assert client.list_saved_results()["is_comparison"].tolist() == [True]
    frame = saved.fetch_itemsets(sort="absolute_change", limit=1)
    assert frame.to_numpy().tolist() == [
        [frozenset(["bakery", "café"]), 2, 0, 0.5, 0, -0.5, 0, pytest.approx(7 / 15)]
    ]
    assert frame.attrs["scope"] == scope | {"from_date": "2026-03-09"}
    assert client.delete_saved_result("week 11")
    with pytest.raises(ResultExpiredError):
        saved.fetch_itemsets()
    with pytest.raises(InvalidInputError, match="no site groups"):
        client.run_query(min_count=1, scope=scope)


def test_saved_result_keeps_its_view(client: Client) -> None:
    client.insert_baskets([["a", "b"], ["a"], ["c"]], site="site-000", batch_id="view")
    view = {"type": "rules", "min_confidence": "90%", "include": ["b"]}
    client.save_result("rules", client.run_query(min_count=1), view=view)

    saved = client.get_saved_result("rules")
    assert saved.view == view
    assert saved.fetch_rules()["antecedents"].tolist() == [frozenset("b")]
    assert len(saved.fetch_rules(min_confidence=0)) == 2
    assert set(saved.fetch_itemsets()["itemsets"]) == {frozenset("b"), frozenset("ab")}
    assert client.delete_saved_result("rules")


def test_filter_may_exceed_a_url(client: Client) -> None:
    client.insert_baskets([["a", "b", 7]], site="site-000", batch_id="long-filter")
    assert len(client.run_query(min_count=1).fetch_rules(exclude=range(20_000))) == 2


@pytest.mark.skipif(not DATA_DIRECTORY.exists(), reason="the Complete Journey data is absent")
def test_categories_of_real_receipts_equal_mlxtend(client: Client) -> None:
    products = pd.read_csv(DATA_DIRECTORY / "products.csv.gz", dtype=str).rename(
        columns={"product_id": "code", "product_category": "category"}
    )
    lines = pd.read_csv(DATA_DIRECTORY / "transactions.csv.gz", dtype=str)
    lines["date"] = lines["transaction_timestamp"].str[:10]
    lines["site"] = "site-00" + (lines["store_id"].astype(int) % 2).astype(str)
    client.replace_catalog(products, levels=["department"])
    client.insert_receipts(
        lines,
        batch_id="journey",
        basket_column="basket_id",
        item_column="product_id",
        site_column="site",
        date_column="date",
        quantity_column="none",
    )
    lines = lines.merge(products, how="left", left_on="product_id", right_on="code")
    in_june = lines["date"].between("2017-06-01", "2017-06-30") & (lines["site"] == "site-001")
    june = Scope(sites=["site-001"], from_date="2017-06-01", to_date="2017-06-30")

    for scope, rows in [
        (Scope(level="category"), lines),
        (Scope(level="department"), lines),
        (june | {"level": "category"}, lines[in_june]),
    ]:
        values = rows[scope["level"]].fillna("")
        one_hot = rows.groupby(["basket_id", values]).size().unstack(fill_value=0) > 0
        expected = apriori(one_hot.drop(columns=""), 0.01, use_colnames=True, low_memory=True)
        answer = client.run_query(min_support=0.01, scope=scope)
        assert answer.basket_count == len(one_hot)
        assert (
            answer.fetch_itemsets().set_index("itemsets")["count"].to_dict()
            == (expected.set_index("itemsets")["support"] * len(one_hot)).round().to_dict()
        )
        rules = answer.fetch_rules().merge(
            association_rules(expected, min_threshold=0),
            how="outer",
            on=["antecedents", "consequents"],
        )
        print(scope, answer.basket_count, answer.itemset_count, len(rules))
        for measure in MEASURES:
            assert rules[f"{measure}_x"].tolist() == pytest.approx(
                rules[f"{measure}_y"].tolist(), rel=1e-9
            )


def test_basket_keeps_the_best_rule_of_each_consequent(client: Client) -> None:
    baskets = [["tea", "jam", "rye"], ["tea", "rye"], ["tea", "oil"], ["jam"], ["oil", "ale"]]
    client.insert_baskets(baskets, site="site-000", date="2026-03-02")
    rules = client.run_query(min_count=1).fetch_rules(basket=["tea", "jam"], sort="confidence")
    assert rules[["antecedents", "consequents"]].to_numpy().tolist() == [
        [frozenset(["tea", "jam"]), frozenset(["rye"])],
        [frozenset(["tea"]), frozenset(["oil"])],
    ]
