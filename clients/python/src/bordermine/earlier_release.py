"""The refusals of destructive writes that a site of release 0.5.0 does not make itself."""

import datetime
from collections.abc import Collection, Mapping
from typing import Any

from bordermine.errors import InvalidInputError, convert_reply_errors
from bordermine.fences import issues_fences
from bordermine.transport import NodeGroup


def check_emptied_dates(
    nodes: NodeGroup,
    site: str,
    parameters: Mapping[str, Any],
    filled_dates: Collection[datetime.date | None],
) -> None:
    """Refuse an overwrite that has no basket for a stored date."""
    is_checked = parameters["operation"] == "overwrite" and not parameters.get("allowEmptyDates")
    if not is_checked or issues_fences(nodes, site):
        return
    bounds = {name: parameters[name] for name in ("fromDate", "toDate") if name in parameters}
    reply = nodes.fetch_json("GET", f"/v1/sites/{site}/partitions", params=bounds)
    filled_texts = {date and str(date) for date in filled_dates}
    with convert_reply_errors():
        counts = {entry.get("date"): entry["basketCount"] for entry in reply["partitions"]}
    for date, count in counts.items():
        if count and bool(date) == bool(bounds) and date not in filled_texts:
            raise InvalidInputError(
                "BATCH_CONFLICT",
                f"site {site}, {date or 'no date'}: its {count} baskets would be removed, because"
                " the input has no basket for that date; to empty such dates, pass"
                " allow_empty_dates=True",
            )


def check_single_date(nodes: NodeGroup, site: str, parameters: Mapping[str, Any]) -> None:
    """Refuse an erasure without dates if several have the id."""
    if parameters.keys() & {"toDate", "allDates", "dryRun"} or issues_fences(nodes, site):
        return
    path = f"/v1/sites/{site}/erasures"
    dates = nodes.fetch_json("POST", path, params={**parameters, "dryRun": True}).get("dates", ())
    if len(dates) > 1:
        raise InvalidInputError(
            "BATCH_CONFLICT",
            f"site {site} has a receipt {parameters['receipt']!r} on each of the dates {dates}, and"
            " has erased none; pass date, or all_dates=True to erase them all",
        )
