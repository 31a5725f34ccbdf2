"""The stored spelling of the items that a request names."""

import logging
from collections.abc import Callable, Mapping
from typing import Any

from bordermine.cells import normalize_item
from bordermine.errors import InvalidInputError, convert_reply_errors, create_input_error
from bordermine.transport import NodeGroup

_ITEM_FIELDS = ("include", "exclude", "antecedent", "consequent", "basket")
_TIMEOUT_MARGIN_SECONDS = 15.0

_logger = logging.getLogger("bordermine")


def find_replacements(
    coordinators: NodeGroup, items: set[str], request: Mapping[str, Any]
) -> dict[str, str]:
    """Map an item to its normalized spelling if exact counts show that the window has only that."""
    waits_for_all_sites = request.get("allowLag") == "none" and not (
        {"sites", "siteGroup"}.intersection(request.get("scope", ()))
    )
    lag_names = request.keys() & {"allowLag", "timeoutMs"} if waits_for_all_sites else ()
    replacements = {}
    for item in sorted(items):
        if (normalized := normalize_item(item)) in ("", item):
            continue
        present_items, may_be_present, lacks_sites = _fetch_presence(
            coordinators, item, {name: request[name] for name in lag_names}
        )
        if not present_items and lacks_sites:
            raise create_input_error(
                f"the item {item!a} differs only invisibly from {normalized!r}, and an absent site"
                " may have either; pass the latter, or repeat the call when all sites are current"
            )
        if present_items == {normalized}:
            if may_be_present or lacks_sites:
                raise _create_error(item, "an absent site or a masked count may hide the former")
            replacements[item] = normalized
    return replacements


def resolve_fields(
    coordinators: NodeGroup,
    fields: dict[str, Any],
    is_in_rows: Callable[[str], bool] | None = None,
) -> dict[str, Any]:
    """Return ``fields`` with the stored spelling of each item. A download passes ``is_in_rows``."""
    if has_level(fields):
        return fields
    items = _find_ambiguous(fields, is_in_rows) if is_in_rows else _collect_items(fields)
    stored = find_replacements(coordinators, set(_find_unnormalized(items)), fields)
    resolved = {
        name: [stored.get(item, item) for item in fields[name]]
        for name in _ITEM_FIELDS
        if name in fields
    }
    target = {"item": stored[fields["item"]]} if fields.get("item") in stored else {}
    return fields | resolved | target


def check_saved_spellings(fields: dict[str, Any], is_in_rows: Callable[[str], bool]) -> None:
    """A saved result replaces no item, because its baskets may have left the window."""
    if items := _find_ambiguous(fields, is_in_rows):
        raise _create_error(min(items), "the former may have been below the result's threshold")


def check_watched_spellings(coordinators: NodeGroup, fields: dict[str, Any]) -> None:
    """A watch replaces no item, because no count shows the spellings of later baskets."""
    if has_level(fields):
        return
    for item, normalized in _find_unnormalized(_collect_items(fields)).items():
        present_items, _, _ = _fetch_presence(coordinators, item, {})
        if not present_items:
            _logger.warning("%a is watched as typed, but an insert stores %r", item, normalized)
        elif item not in present_items:
            raise _create_error(item, "later baskets may have the former")


def has_level(fields: dict[str, Any]) -> bool:
    """The catalog has the values of a level, and the server refuses any other."""
    scope = fields.get("scope")
    return isinstance(scope, dict) and ("level" in scope or "itemGroups" in scope)


def _collect_items(fields: dict[str, Any]) -> set[str]:
    items = {item for name in _ITEM_FIELDS for item in fields.get(name, ())}
    return items | {fields["item"]} if "item" in fields else items


def _find_unnormalized(items: set[str]) -> dict[str, str]:
    """Omit an item that ``items`` has in both spellings, and thus tells apart."""
    return {
        item: normalized
        for item in sorted(items)
        if (normalized := normalize_item(item)) and normalized not in items
    }


def _find_ambiguous(fields: dict[str, Any], is_in_rows: Callable[[str], bool]) -> set[str]:
    return {
        item
        for item, normalized in _find_unnormalized(_collect_items(fields)).items()
        if not is_in_rows(item) and is_in_rows(normalized)
    }


def _fetch_presence(
    coordinators: NodeGroup, item: str, lag_fields: dict[str, Any]
) -> tuple[set[str], bool, bool]:
    """Return the spellings in the window, whether it may have ``item``, and if it lacks sites."""
    request = {"itemsets": [[item], [normalize_item(item)]], "allowLag": "unreachable"} | lag_fields
    read_timeout = max(0, lag_fields.get("timeoutMs", 0)) / 1000 + _TIMEOUT_MARGIN_SECONDS
    reply = coordinators.fetch_json("POST", "/v1/counts", json=request, read_timeout=read_timeout)
    with convert_reply_errors():
        rows = {row["items"][0]: row for row in reply["itemsets"]}
        upper_bound = rows[item].get("count") or rows[item].get("upperBound")
        return (
            {name for name, row in rows.items() if row.get("count") or row.get("lowerBound")},
            bool(upper_bound),
            bool(reply["laggingSites"] or reply["unreachableSites"]),
        )


def _create_error(item: str, reason: str) -> InvalidInputError:
    return create_input_error(
        f"the item {item!a} differs only invisibly from the stored item {normalize_item(item)!r},"
        f" and {reason}; pass the stored spelling, or both in a filter"
    )
