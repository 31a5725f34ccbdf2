"""One answer of a query, and its itemsets and rules as data frames."""

import gc
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any, Unpack

import pandas as pd
import pyarrow
import pyarrow.parquet

from bordermine.records import ResultOptions, RuleOptions, encode_options
from bordermine.transport import NodeGroup

# The names that mlxtend uses, and otherwise snake case.
_COLUMN_NAMES = {
    "items": "itemsets",
    "lowerBound": "lower_bound",
    "upperBound": "upper_bound",
    "antecedent": "antecedents",
    "consequent": "consequents",
    "antecedentCount": "antecedent_count",
    "consequentCount": "consequent_count",
    "antecedentNames": "antecedent_names",
    "consequentNames": "consequent_names",
}


@dataclass(frozen=True)
class Answer:
    """An exact or approximate answer. Its result expires 60 seconds after its last use."""

    is_exact: bool
    result_id: str
    basket_count: int
    min_count: int
    itemset_count: int
    unlisted_upper_bound: int | None
    lagging_sites: list[str]
    unreachable_sites: list[str]
    cut: dict[str, int] = field(repr=False)
    _coordinators: NodeGroup = field(repr=False, compare=False)

    def fetch_itemsets(self, **options: Unpack[ResultOptions]) -> pd.DataFrame:
        """Download the itemsets, by descending count.

        An exact answer has the columns ``support``, ``itemsets`` and ``count``, as
        ``mlxtend.frequent_patterns.association_rules`` expects. An approximate answer has
        ``itemsets``, ``lower_bound``, ``upper_bound`` and ``estimate``.
        """
        frame = self._fetch_frame(f"/v1/results/{self.result_id}", encode_options(options))
        if self.is_exact:
            frame.insert(0, "support", frame.pop("support"))
        return frame

    def fetch_rules(self, **options: Unpack[RuleOptions]) -> pd.DataFrame:
        """Download the association rules of an exact answer, filtered and sorted by the server."""
        return self._fetch_frame(f"/v1/results/{self.result_id}/rules", encode_options(options))

    def _fetch_frame(self, path: str, parameters: dict[str, Any]) -> pd.DataFrame:
        body = self._coordinators.fetch_bytes(
            "GET", path, params=parameters | {"format": "parquet"}
        )
        table = pyarrow.parquet.ParquetFile(pyarrow.BufferReader(body)).read()
        frame = pd.DataFrame(
            {
                _COLUMN_NAMES.get(name, name): _convert_column(table[name])
                for name in table.column_names
            }
        )
        frame.attrs.update(cut=self.cut, basket_count=self.basket_count, min_count=self.min_count)
        return frame


def parse_answer(line: dict[str, Any], coordinators: NodeGroup) -> Answer:
    return Answer(
        is_exact=line["status"] == "exact",
        result_id=line["resultId"],
        basket_count=line["basketCount"],
        min_count=line["minCount"],
        itemset_count=line["itemsetCount"],
        unlisted_upper_bound=line.get("unlistedUpperBound"),
        lagging_sites=line["laggingSites"],
        unreachable_sites=line["unreachableSites"],
        cut=line["cut"],
        _coordinators=coordinators,
    )


def _convert_column(column: Any) -> Any:
    """Convert a list column to frozensets that share one string object per item."""
    if not pyarrow.types.is_list(column.type):
        return column.to_pandas()
    lists = column.combine_chunks()
    encoded = lists.values.dictionary_encode()
    items = encoded.dictionary.to_numpy(zero_copy_only=False)[encoded.indices.to_numpy()].tolist()
    offsets = lists.offsets.to_numpy().tolist()
    # The cycle collector would rescan the new sets many times; see journal/python-client.md.
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        itemsets = [frozenset(items[start:end]) for start, end in pairwise(offsets)]
        return pd.Series(itemsets, dtype=object)
    finally:
        if was_enabled:
            gc.enable()
