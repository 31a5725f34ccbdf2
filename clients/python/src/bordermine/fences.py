"""Writes that could undo another if they arrived late. With a fence, the site refuses them then."""

import time
from collections.abc import Mapping
from itertools import count
from typing import Any

from bordermine.errors import BordermineError, UnavailableError
from bordermine.transport import NodeGroup

# A client without a retry time must still get past a concurrent write.
_MIN_ATTEMPT_COUNT = 5
# Each lifts a refusal that a node of release 0.5.0 lacks, and such a node refuses the name.
_NEW_FLAGS = ("allowEmptyDates", "allDates")


def send_write(
    nodes: NodeGroup,
    site: str,
    method: str,
    path: str,
    parameters: Mapping[str, Any],
    *,
    load_id: int | None = None,
    **arguments: Any,
) -> dict[str, Any]:
    """Return the reply. The requests with one ``load_id`` do not make each other's fences stale."""
    if parameters.get("dryRun") or parameters.get("stage"):
        return send_request(nodes, method, path, parameters, **arguments)
    deadline = time.monotonic() + nodes.retry_seconds
    for attempt in count(1):
        fenced = {**parameters, **_fetch_fence(nodes, site, load_id)}
        try:
            return send_request(nodes, method, path, fenced, **arguments)
        except BordermineError as error:
            if error.code != "STALE_FENCE" and not _refuses_parameter(error, "fence"):
                raise
        if attempt >= _MIN_ATTEMPT_COUNT and time.monotonic() >= deadline:
            break
    raise UnavailableError(
        "UNAVAILABLE",
        f"other clients have written to the same dates during each of {attempt} attempts",
    )


def send_request(
    nodes: NodeGroup, method: str, path: str, parameters: Mapping[str, Any], **arguments: Any
) -> dict[str, Any]:
    """Return the reply of a request without a fence."""
    try:
        return nodes.fetch_json(method, path, params=parameters, **arguments)
    except BordermineError as error:
        known = {
            name: value
            for name, value in parameters.items()
            if not (name in _NEW_FLAGS and _refuses_parameter(error, name))
        }
        if len(known) == len(parameters):
            raise
    return send_request(nodes, method, path, known, **arguments)


def issues_fences(nodes: NodeGroup, site: str) -> bool:
    """Return False for a site of release 0.5.0."""
    return bool(_fetch_fence(nodes, site, None))


def _fetch_fence(nodes: NodeGroup, site: str, load_id: int | None) -> dict[str, str]:
    """Return the parameter ``fence``, or none from a node of release 0.5.0."""
    try:
        reply = nodes.fetch_json(
            "GET", f"/v1/sites/{site}/fence", params={"loadId": load_id} if load_id else {}
        )
    except BordermineError as error:
        if error.code != "NOT_FOUND":
            raise
        return {}
    return {"fence": reply["fence"]} if "fence" in reply else {}


def _refuses_parameter(error: BordermineError, name: str) -> bool:
    return error.message.startswith(f'a parameter name is "{name}"')
