"""The stored spelling of the items that a request names."""

from typing import Any

from bordermine.cells import normalize_item
from bordermine.errors import convert_reply_errors
from bordermine.transport import NodeGroup

_ITEM_FIELDS = ("include", "exclude", "antecedent", "consequent")


def resolve_item(coordinators: NodeGroup, item: str) -> str:
    """Return ``item`` as an insert stores it, unless the HTTP API has stored this very spelling."""
    if (normalized := normalize_item(item)) in (item, ""):
        return item
    request = {"itemsets": [[item]], "allowLag": "unreachable"}
    reply = coordinators.fetch_json("POST", "/v1/counts", json=request)
    with convert_reply_errors():
        row = reply["itemsets"][0]
        return item if row.get("count") or row.get("lowerBound") else normalized


def resolve_fields(coordinators: NodeGroup, fields: dict[str, Any]) -> dict[str, Any]:
    """Return the fields of a request with the stored spelling of each item."""
    if has_level(fields):
        return fields
    resolved = {
        name: [resolve_item(coordinators, item) for item in fields[name]]
        for name in _ITEM_FIELDS
        if name in fields
    }
    target = {"item": resolve_item(coordinators, fields["item"])} if "item" in fields else {}
    return fields | resolved | target


def has_level(fields: dict[str, Any]) -> bool:
    """The catalog has the values of a level, and the server refuses any other."""
    return isinstance(fields.get("scope"), dict) and "level" in fields["scope"]
