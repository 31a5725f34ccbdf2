"""Keyword arguments and replies. Names are those of the HTTP API in snake case."""

import datetime
import re
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from decimal import Decimal
from numbers import Integral
from typing import Any, Literal, TypedDict

import pandas as pd

from bordermine.baskets import format_named_items
from bordermine.cells import normalize_tag
from bordermine.errors import convert_errors, create_input_error

Item = str | int
AllowLag = Literal["none", "slow", "unreachable"]
Number = float | Decimal | str
"""A string may be a percentage such as ``"0.05%"``."""


@dataclass(frozen=True)
class Progress:
    """What a query waits for, such as the stage ``counting`` with 412 of 600 sites done."""

    stage: str
    completed_site_count: int
    site_count: int


class Filters(TypedDict, total=False):
    kind: Literal["all", "closed", "maximal"]
    min_length: int
    max_length: int
    include: Iterable[Item]
    exclude: Iterable[Item]
    include_category: Iterable[str]
    exclude_category: Iterable[str]
    search: str


class ItemGroup(TypedDict):
    """The items that have one of ``values`` at the catalog's ``level``."""

    level: str
    values: Item | Iterable[Item]


class Scope(TypedDict, total=False):
    """Which baskets are counted, and at which catalog level. The fields intersect."""

    sites: Iterable[Item]
    site_group: str
    from_date: datetime.date | str
    to_date: datetime.date | str
    weekdays: Iterable[str]
    tags: Mapping[str, Item | Iterable[Item]]
    level: str
    item_groups: Mapping[str, ItemGroup]


class WatchOptions(Filters, total=False):
    scope: Scope
    min_support: Number
    min_count: int
    allow_lag: AllowLag


class ComparisonOptions(WatchOptions, total=False):
    base_scope: Scope
    timeout_ms: int


class SubstituteSearchOptions(WatchOptions, total=False):
    timeout_ms: int


class QueryOptions(WatchOptions, total=False):
    top_k: int
    timeout_ms: int
    stop_when_converged: bool


class CountOptions(TypedDict, total=False):
    scope: Scope
    timeout_ms: int
    allow_lag: AllowLag
    #: ``day``, ``week``, ``weekday``, ``hour``, ``site`` or ``tag:NAME``.
    group_by: str


class TrendOptions(CountOptions, total=False):
    sort: Literal["group", "basket_count", "count", "support", "confidence", "lift", "p_value"]
    order: Literal["desc", "asc"]


class PageOptions(Filters, total=False):
    offset: int
    limit: int
    names: bool
    order: Literal["desc", "asc"]


class ResultOptions(PageOptions, total=False):
    #: Adds the columns ``value`` and ``basket_value``.
    values: bool
    sort: Literal[
        "count",
        "length",
        "items",
        "value",
        "basket_value",
        "base_count",
        "change",
        "absolute_change",
        "ratio",
        "p_value",
    ]


class SubstituteOptions(PageOptions, total=False):
    max_p_value: Number
    sort: Literal["p_value", "lift", "count", "expected_count", "item_count"]


class RuleOptions(PageOptions, total=False):
    min_confidence: Number
    min_lift: Number
    max_lift: Number
    max_p_value: Number
    min_leverage: Number
    min_conviction: Number
    antecedent: Iterable[Item]
    consequent: Iterable[Item]
    #: Keeps the best rule for each item that could join these items.
    basket: Iterable[Item]
    max_antecedent_length: int
    max_consequent_length: int
    values: bool
    adjusted_lift: bool
    sort: Literal[
        "support",
        "confidence",
        "lift",
        "leverage",
        "conviction",
        "adjusted_lift",
        "value",
        "basket_value",
    ]


_LIST_OPTIONS = frozenset(
    [
        "include",
        "exclude",
        "include_category",
        "exclude_category",
        "antecedent",
        "consequent",
        "basket",
        "sites",
        "weekdays",
        "values",
    ]
)


@convert_errors()
def encode_options(options: Mapping[str, Any]) -> dict[str, Any]:
    """Convert keyword arguments to API fields. The server rejects unknown names."""
    fields: dict[str, Any] = {}
    for name, value in options.items():
        field = _to_camel_case(name)
        if value is None:
            continue
        # An item group has a list of values, and a download the switch.
        if name in _LIST_OPTIONS and not (name == "values" and isinstance(value, bool)):
            fields[field] = _format_list(name, value)
        elif name == "tags" and isinstance(value, Mapping):
            fields[field] = {tag: _format_tag_values(tag, values) for tag, values in value.items()}
        elif name == "item_groups" and isinstance(value, Mapping):
            fields[field] = {key: encode_options(group) for key, group in value.items()}
        elif isinstance(value, Mapping):
            fields[field] = encode_options(value)
        elif isinstance(value, datetime.date):
            fields[field] = f"{value:%Y-%m-%d}"
        elif isinstance(value, bytes) or pd.api.types.is_list_like(value):
            raise create_input_error(f"{name} takes one value, but is a {type(value).__name__}")
        elif name == "timeout_ms":
            fields[field] = int(value)
        elif name == "sort":
            fields[field] = _to_camel_case(value)
        elif isinstance(value, Integral):
            fields[field] = value if isinstance(value, bool) else int(value)
        else:
            # The shortest decimal form of a float is the literal that the caller wrote.
            fields[field] = str(value)
    return fields


def _format_list(name: str, value: Any) -> list[str]:
    return format_named_items(name, [value] if isinstance(value, Item) else value)


def _format_tag_values(name: str, value: Any) -> list[str]:
    """A reader stores True as true, and a till as it is."""
    values = _format_list(name, value)
    return sorted({*values, *map(normalize_tag, values)})


def decode_names(fields: Mapping[str, Any]) -> dict[str, Any]:
    return {to_snake_case(name): value for name, value in fields.items()}


def to_snake_case(name: str) -> str:
    return re.sub("[A-Z]", r"_\g<0>", name).lower()


def _to_camel_case(name: str) -> str:
    first_word, *other_words = name.split("_")
    return first_word + "".join(map(str.title, other_words))


@dataclass(frozen=True)
class WriteReply:
    """The acknowledgement of one batch. ``duplicate`` means that nothing changed.

    ``basket_count`` includes the replaced receipts, but not the skipped ones.
    ``outdated_count`` and ``voided_count`` are the parts of ``skipped_count`` that an earlier
    correction has changed or voided. ``unmatched_count`` counts the voids that match no receipt.
    ``retained`` is ``purged`` or ``kept`` for the expiry of a retained batch.
    """

    site: str
    batch_id: str
    sequence: int
    basket_count: int
    duplicate: bool
    skipped_count: int = 0
    replaced_count: int = 0
    removed_count: int = 0
    outdated_count: int = 0
    voided_count: int = 0
    unmatched_count: int = 0
    retained: str | None = None


@dataclass(frozen=True)
class LogEntry:
    sequence: int
    type: Literal["insert", "expire"]
    batch_id: str
    basket_count: int


@dataclass(frozen=True)
class Interval:
    """Inclusive bounds on a count that is masked or lacks a site."""

    lower_bound: int
    upper_bound: int


def parse_basket_count_bounds(line: Mapping[str, Any]) -> Interval | None:
    bounds = line.get("basketCountBounds")
    return Interval(bounds["lowerBound"], bounds["upperBound"]) if bounds else None


def parse_untagged_count(line: Mapping[str, Any]) -> int | Interval | None:
    count = line.get("untaggedBasketCountBounds", line.get("untaggedBasketCount"))
    return None if count is None else parse_count(count)


def parse_count(value: int | Mapping[str, Any]) -> int | Interval:
    """Convert a number, an object with ``count``, or an object with bounds."""
    if isinstance(value, int):
        return value
    return (
        int(value["count"])
        if "count" in value
        else Interval(value["lowerBound"], value["upperBound"])
    )


@dataclass(frozen=True)
class Change:
    """The itemsets that became frequent, with their counts at ``cut``, or ceased to be."""

    cut: dict[str, int]
    added: dict[frozenset[str], int | Interval]
    removed: set[frozenset[str]]
    is_exact: bool = True
    unreachable_sites: list[str] = field(default_factory=list)
    lagging_sites: list[str] = field(default_factory=list)
    min_count: int | None = None
    #: Unless ``is_exact``, the highest count that an itemset outside the set may have.
    unlisted_upper_bound: int | None = None
    basket_count_bounds: Interval | None = None


@dataclass(frozen=True, eq=False)
class ItemsetCounts:
    """Counts at ``cut``. ``site_counts`` has a row per itemset and a column per site.

    With ``group_by``, ``group_counts`` has a column per group. ``None`` is the untagged one.
    """

    cut: dict[str, int]
    basket_count: int | Interval
    site_basket_counts: dict[str, int | Interval]
    counts: dict[frozenset[str], int | Interval]
    site_counts: pd.DataFrame
    lagging_sites: list[str]
    unreachable_sites: list[str]
    untagged_basket_count: int | Interval | None = None
    group_basket_counts: dict[str | None, int | Interval] = field(default_factory=dict)
    group_counts: pd.DataFrame = field(default_factory=pd.DataFrame)
