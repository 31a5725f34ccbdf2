"""``replace_catalog`` finds the columns that ``catalog`` finds. No test needs a cluster."""

from typing import Any

import pandas as pd
import pytest

from bordermine import InvalidInputError
from bordermine.catalog import read_catalog_items


def read_item(columns: dict[str, Any], *levels: str) -> dict[str, Any]:
    (item,) = read_catalog_items(pd.DataFrame([{"code": "1", **columns}]), levels, None, False)
    return item


@pytest.mark.parametrize(
    "columns",
    [
        {"Name": "Egg", "Category": "Dairy"},
        {"Description": "Egg", "product_category_name": "Dairy"},
        {"NAME": "Egg", "description": "Large", "category": "Dairy", "Category": "Food"},
    ],
)
def test_name_and_category_are_found_by_their_usual_names(columns: dict[str, str]) -> None:
    assert read_item(columns) == {"code": "1", "name": "Egg", "category": "Dairy"}


def test_level_stays_a_level() -> None:
    expected = {"code": "1", "levels": {"Category": "Dairy"}}
    assert read_item({"Category": "Dairy"}, "Category") == expected


def test_two_candidates_are_refused() -> None:
    with pytest.raises(InvalidInputError, match="rename one to 'name'"):
        read_item({"description": "Large", "product_name": "Egg"})


def test_refusal_of_lists_names_their_column() -> None:
    with pytest.raises(InvalidInputError, match="'Category' has lists"):
        read_item({"Category": ["Dairy", "Food"]})
