"""One answer of a query, and its itemsets and rules as data frames."""

import json
from collections.abc import Callable, Mapping
from dataclasses import asdict, dataclass, field
from typing import Any, Literal, Unpack, cast, overload

import pandas as pd
import pyarrow

from bordermine.errors import (
    BordermineError,
    convert_errors,
    convert_reply_errors,
    create_input_error,
)
from bordermine.records import (
    Filters,
    Interval,
    Progress,
    ResultOptions,
    RuleOptions,
    Scope,
    SubstituteOptions,
    decode_names,
    encode_options,
    parse_basket_count_bounds,
    parse_untagged_count,
    to_snake_case,
)
from bordermine.spellings import check_saved_spellings, resolve_fields
from bordermine.tables import convert_column, decode_items, expand_tree, read_stream, unpack_tree
from bordermine.transport import NodeGroup

# The server is silent while it generates rules.
_READ_TIMEOUT_SECONDS = 300.0
_ROW_TYPES = ("itemsets", "rules", "substitutes")
_SAVED_ID_PREFIX = "saved."
_FILTER_NAMES = frozenset(Filters.__annotations__)
# The names that mlxtend uses.
_COLUMN_NAMES = {"items": "itemsets", "antecedent": "antecedents", "consequent": "consequents"}


class ResultFrame(pd.DataFrame):
    """The static type of a downloaded frame. At run time it is a plain ``DataFrame``."""

    #: Returns the rows as they were downloaded, like ``Answer.to_arrow``.
    to_arrow: Callable[[], pyarrow.Table]


@dataclass(frozen=True)
class ComparisonBase:
    """The base scope of a comparison."""

    scope: Scope
    basket_count: int
    min_count: int
    cut: dict[str, int] = field(repr=False)
    lagging_sites: list[str] = field(default_factory=list)
    unreachable_sites: list[str] = field(default_factory=list)
    unlisted_upper_bound: int | None = None
    basket_count_bounds: Interval | None = None
    untagged_basket_count: int | Interval | None = None


@dataclass(frozen=True)
class Answer:
    """An exact or approximate answer, or a comparison.

    Unless it was saved, its result expires 60 seconds after its last use.
    """

    is_exact: bool
    is_converged: bool
    result_id: str
    basket_count: int
    min_count: int
    itemset_count: int
    unlisted_upper_bound: int | None
    lagging_sites: list[str]
    unreachable_sites: list[str]
    cut: dict[str, int] = field(repr=False)
    _coordinators: NodeGroup = field(repr=False, compare=False)
    scope: Scope
    catalog_version: int | None
    base: ComparisonBase | None
    progress: Progress | None = field(repr=False, compare=False)
    stage_millis: dict[str, int] = field(repr=False, compare=False)
    #: The ``type`` of rows and the options that a saved result was saved with. They are the
    #: defaults of the method that fetches that type.
    view: dict[str, Any] = field(default_factory=dict)
    #: Only if the scope's dates or tags make ``basket_count`` uncertain.
    basket_count_bounds: Interval | None = None
    #: With tags, the baskets on the sites and dates in scope that lack one of them.
    untagged_basket_count: int | Interval | None = None
    #: Whether the rows of a comparison or of substitutes have bounds in place of counts.
    has_intervals: bool = False
    #: The values of a level that a filtered category contains in part, and their categories.
    mixed_values: dict[str, str] = field(default_factory=dict)
    #: In a scope with dates and without tags, the sites that have no basket in it.
    sites_without_baskets: list[str] = field(default_factory=list)

    def fetch_itemsets(self, **options: Unpack[ResultOptions]) -> ResultFrame:
        """Download the itemsets, by default by descending count.

        An exact answer has the columns ``support``, ``itemsets`` and ``count``, as
        ``mlxtend.frequent_patterns.association_rules`` expects. An approximate answer has
        ``itemsets``, ``lower_bound``, ``upper_bound`` and ``estimate``. A comparison has
        ``itemsets``, ``base_count``, ``count``, ``base_support``, ``support``, ``change``,
        ``ratio`` and ``p_value``. Amounts are floats here, and exact decimals in ``to_arrow``.
        """
        frame = self._fetch_frame("itemsets", options)
        if "support" in frame and self.base is None:
            frame.insert(0, "support", frame.pop("support"))
        return frame

    def fetch_rules(self, **options: Unpack[RuleOptions]) -> ResultFrame:
        """Download the association rules, filtered and sorted by the server.

        An approximate answer has two columns for each number, such as ``lift_lower_bound`` and
        ``lift_upper_bound``.
        """
        return self._fetch_frame("rules", options)

    def fetch_substitutes(self, **options: Unpack[SubstituteOptions]) -> ResultFrame:
        """Download the result of ``find_substitutes``, the likeliest substitutes first.

        The columns are ``itemsets``, ``item_count``, ``count``, ``expected_count``, ``lift`` and
        ``p_value``. If a count is masked or lacks a site, each number has two bounds instead.
        """
        return self._fetch_frame("substitutes", options)

    @overload
    def to_arrow(
        self, row_type: Literal["itemsets"] = "itemsets", **options: Unpack[ResultOptions]
    ) -> pyarrow.Table: ...

    @overload
    def to_arrow(
        self, row_type: Literal["rules"], **options: Unpack[RuleOptions]
    ) -> pyarrow.Table: ...

    @overload
    def to_arrow(
        self, row_type: Literal["substitutes"], **options: Unpack[SubstituteOptions]
    ) -> pyarrow.Table: ...

    @convert_errors()
    def to_arrow(self, row_type: str = "itemsets", **options: Any) -> pyarrow.Table:
        """Download rows as a table with the columns of the API's ``format=arrow``.

        It creates no Python object for a row, and polars, DuckDB and Parquet take it as it is.
        """
        if row_type not in _ROW_TYPES:
            raise create_input_error(f"row_type is {row_type!r}, but must be one of {_ROW_TYPES}")
        return decode_items(self._fetch_table(row_type, options))

    def _resolve_spellings(self, fields: dict[str, Any]) -> dict[str, Any]:
        if "level" in self.scope or "item_groups" in self.scope:
            return fields
        if self.result_id.startswith(_SAVED_ID_PREFIX):
            check_saved_spellings(fields, self._has_item)
            return fields
        return resolve_fields(self._coordinators, fields, self._has_item)

    def _has_item(self, item: str) -> bool:
        request = {"include": [item], "limit": 1, "format": "ndjson"}
        body = self._coordinators.fetch_bytes(
            "POST",
            f"/v1/results/{self.result_id}",
            json=request,
            read_timeout=_READ_TIMEOUT_SECONDS,
        )
        return bool(body)

    def _fetch_table(self, row_type: str, options: Mapping[str, Any]) -> pyarrow.Table:
        defaults = dict(self.view)
        if defaults.pop("type", "itemsets") != row_type:
            defaults = {name: defaults[name] for name in _FILTER_NAMES.intersection(defaults)}
        # A view has the spellings with which it was saved.
        view = encode_options({name: defaults[name] for name in defaults if name not in options})
        fields = view | self._resolve_spellings(encode_options(options))
        if row_type == "itemsets" and not fields and self.base is None:
            try:
                tree = self._fetch_stream("", {"format": "tree", "packed": True})
                return expand_tree(unpack_tree(tree), self.basket_count)
            except BordermineError as error:
                # The result of a filtered query has no tree.
                if error.code not in ("INVALID_ARGUMENT", "RESULT_TOO_LARGE"):
                    raise
        suffix = "" if row_type == "itemsets" else f"/{row_type}"
        if fields.get("values") or fields.get("sort") in ("value", "basketValue"):
            fields["metadata"] = True
        return self._fetch_stream(suffix, fields | {"format": "arrow"})

    def _fetch_stream(self, path_suffix: str, fields: dict[str, Any]) -> pyarrow.Table:
        body = self._coordinators.fetch_bytes(
            "POST",
            f"/v1/results/{self.result_id}{path_suffix}",
            json=fields,
            read_timeout=_READ_TIMEOUT_SECONDS,
        )
        with convert_reply_errors():
            return read_stream(body)

    @convert_errors()
    def _fetch_frame(self, row_type: str, options: Mapping[str, Any]) -> ResultFrame:
        table = self._fetch_table(row_type, options)
        frame = pd.DataFrame(
            {_convert_name(name): convert_column(table[name]) for name in table.column_names}
        )
        frame.attrs.update(
            cut=self.cut,
            basket_count=self.basket_count,
            min_count=self.min_count,
            scope=self.scope,
            catalog_version=self.catalog_version,
        )
        metadata = json.loads((table.schema.metadata or {}).get(b"bordermine", "{}"))
        for name in metadata.keys() & {"unvaluedBasketCount", "uncountedSites"}:
            frame.attrs[to_snake_case(name)] = metadata[name]
        if self.basket_count_bounds:
            frame.attrs["basket_count_bounds"] = asdict(self.basket_count_bounds)
        if self.base:
            frame.attrs["base"] = asdict(self.base)
        # A subclass would fail pandas' comparisons of frame types, and change what pickles need.
        object.__setattr__(frame, "to_arrow", lambda: decode_items(table))
        return cast(ResultFrame, frame)


@convert_reply_errors()
def parse_answer(line: dict[str, Any], coordinators: NodeGroup) -> Answer:
    base = _parse_base(line["base"]) if "base" in line else None
    return Answer(
        is_exact=line["status"] == "exact",
        is_converged=line.get("converged", False),
        result_id=line["resultId"],
        basket_count=line["basketCount"],
        min_count=line["minCount"],
        itemset_count=line["itemsetCount"],
        unlisted_upper_bound=line.get("unlistedUpperBound"),
        lagging_sites=sorted({*line["laggingSites"], *(base.lagging_sites if base else ())}),
        unreachable_sites=sorted(
            {*line["unreachableSites"], *(base.unreachable_sites if base else ())}
        ),
        cut=line["cut"],
        _coordinators=coordinators,
        scope=_parse_scope(line),
        catalog_version=line.get("catalogVersion"),
        base=base,
        view=decode_names(line.get("view", {})),
        progress=parse_progress(line),
        basket_count_bounds=parse_basket_count_bounds(line),
        untagged_basket_count=parse_untagged_count(line),
        has_intervals=line.get("hasIntervals", False),
        stage_millis=line.get("stageMillis", {}),
        mixed_values=line.get("mixedValues", {}),
        sites_without_baskets=line.get("sitesWithoutBaskets", []),
    )


@convert_reply_errors()
def parse_progress(line: dict[str, Any]) -> Progress | None:
    fields = line.get("progress")
    if fields is None:
        return None
    return Progress(fields["stage"], fields["completedSiteCount"], fields["siteCount"])


def _parse_base(fields: dict[str, Any]) -> ComparisonBase:
    return ComparisonBase(
        _parse_scope(fields),
        fields["basketCount"],
        fields["minCount"],
        fields["cut"],
        fields["laggingSites"],
        fields["unreachableSites"],
        fields.get("unlistedUpperBound"),
        parse_basket_count_bounds(fields),
        parse_untagged_count(fields),
    )


def _parse_scope(line: dict[str, Any]) -> Scope:
    return cast(Scope, decode_names(line.get("scope", {})))


def _convert_name(name: str) -> str:
    return _COLUMN_NAMES.get(name) or to_snake_case(name)
