"""What the coordinators store for analysts: the catalog, site groups and saved results."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any
from urllib.parse import quote

import pandas as pd

from bordermine.answer import Answer, parse_answer
from bordermine.catalog import read_catalog_items
from bordermine.cells import ItemFormatting, NullValues
from bordermine.errors import convert_errors
from bordermine.records import Item, decode_names, encode_options
from bordermine.transport import NodeGroup

_ITEM_COLUMNS = ["code", "name", "category"]
# The server is silent until a large document is durable.
_SAVE_TIMEOUT_SECONDS = 300.0


class DocumentClient:
    """The methods of :class:`bordermine.Client` for stored documents."""

    _coordinators: NodeGroup

    @convert_errors()
    def get_catalog(self) -> pd.DataFrame:
        """Return the columns ``code``, ``name`` and ``category``, and one for each other level."""
        return _convert_items(self._coordinators.fetch_json("GET", "/v1/catalog")["items"])

    @convert_errors()
    def search_catalog(
        self, text: str = "", *, level: str | None = None, limit: int | None = None
    ) -> pd.DataFrame:
        """Find items, or the values of ``level``, by parts of their code, name or category."""
        params = encode_options({"text": text, "level": level, "limit": limit})
        reply = self._coordinators.fetch_json("GET", "/v1/catalog/search", params=params)
        return _convert_items(reply["items"])

    @convert_errors()
    def replace_catalog(
        self,
        frame: pd.DataFrame,
        *,
        levels: str | Sequence[str] | None = None,
        null_value: NullValues = None,
        allow_float_codes: bool = False,
        item_formatting: ItemFormatting | None = None,
    ) -> None:
        """Upload the columns ``code``, ``levels`` and any name and category, by their usual names.

        By default, ``levels`` are the columns that are levels of the current catalog or of the
        catalog that ``frame`` came from.
        """
        if levels is None:
            current = self._coordinators.fetch_json("GET", "/v1/catalog/levels")["levels"]
            known = {level["name"] for level in current}.union(frame.attrs.get("levels", ()))
            levels = sorted(known.intersection(frame.columns))
        level_names = [levels] if isinstance(levels, str) else levels
        items = read_catalog_items(
            frame, level_names, null_value, allow_float_codes, item_formatting
        )
        self._coordinators.fetch_json(
            "PUT", "/v1/catalog", json={"items": items}, read_timeout=_SAVE_TIMEOUT_SECONDS
        )

    @convert_errors()
    def get_site_groups(self) -> dict[str, list[str]]:
        groups = self._coordinators.fetch_json("GET", "/v1/site-groups")["siteGroups"]
        return {group["name"]: group["sites"] for group in groups}

    @convert_errors()
    def set_site_group(self, name: str, sites: Iterable[Item]) -> None:
        self._request_entry("PUT", "site-groups", name, json=encode_options({"sites": sites}))

    @convert_errors()
    def delete_site_group(self, name: str) -> bool:
        """Return whether the group existed."""
        return bool(self._request_entry("DELETE", "site-groups", name)["deleted"])

    @convert_errors()
    def save_result(
        self,
        name: str,
        answer: Answer,
        *,
        replace: bool = False,
        view: Mapping[str, Any] | None = None,
    ) -> Answer:
        """Keep an answer or a comparison until it is deleted, and return the saved copy.

        ``view`` has a ``type`` of rows and the options to fetch them with by default, such as
        ``{"type": "rules", "min_lift": 2}``. Only the author or an administrator may replace.
        """
        body: dict[str, Any] = {"resultId": answer.result_id, "replace": replace}
        body |= encode_options({"view": (answer.view if view is None else view) or None})
        if view:
            body["view"] = answer._resolve_spellings(body["view"])
        reply = self._request_entry(
            "PUT", "saved-results", name, json=body, read_timeout=_SAVE_TIMEOUT_SECONDS
        )
        return parse_answer(reply, self._coordinators)

    @convert_errors()
    def get_saved_result(self, name: str) -> Answer:
        return parse_answer(self._request_entry("GET", "saved-results", name), self._coordinators)

    @convert_errors()
    def list_saved_results(self) -> pd.DataFrame:
        results = self._coordinators.fetch_json("GET", "/v1/saved-results")["savedResults"]
        return pd.DataFrame(
            [
                decode_names(result)
                | {key: decode_names(result.get(key, {})) for key in ("scope", "query")}
                | {"is_comparison": "base" in result}
                for result in results
            ],
            columns=[
                "name",
                "saved_at",
                "status",
                "is_comparison",
                "itemset_count",
                "scope",
                "query",
            ],
        )

    @convert_errors()
    def delete_saved_result(self, name: str) -> bool:
        """Return whether the result existed."""
        return bool(self._request_entry("DELETE", "saved-results", name)["deleted"])

    def _request_entry(
        self, method: str, collection: str, name: str, **arguments: Any
    ) -> dict[str, Any]:
        path = f"/v1/{collection}/{quote(name, safe='')}"
        return self._coordinators.fetch_json(method, path, **arguments)


def _convert_items(items: list[dict[str, Any]]) -> pd.DataFrame:
    levels = {level for item in items for level in item.get("levels", ())}
    level_columns = sorted(levels.difference(_ITEM_COLUMNS))
    frame = pd.DataFrame(
        [item.get("levels", {}) | item for item in items], columns=_ITEM_COLUMNS + level_columns
    )
    frame.attrs["levels"] = level_columns
    return frame
