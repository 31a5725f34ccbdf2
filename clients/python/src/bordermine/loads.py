"""The requests of one site's load."""

import datetime
import json
import secrets
import uuid
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import chain
from typing import Any, Literal, NamedTuple
from urllib.parse import quote

from bordermine.earlier_release import check_emptied_dates
from bordermine.errors import convert_reply_errors, create_input_error
from bordermine.fences import send_request, send_write
from bordermine.receipts import Basket
from bordermine.records import WriteReply, decode_names
from bordermine.transport import NodeGroup

# Named batches depend on this size: changing it makes a repeated load conflict.
_BATCH_BYTES = 4 << 20
# A site that is down delays the other sites' writes by this long.
CHECK_RETRY_SECONDS = 5.0
# A healthy node may need longer to compare a large batch.
_DRY_RUN_TIMEOUT_SECONDS = 60.0

Operation = Literal["insert", "upsert", "create", "append", "overwrite"]
Parameters = Mapping[str, Any]


class _Batch(NamedTuple):
    batch_id: str
    date: datetime.date | None
    body: bytes
    parameters: Parameters


@dataclass(frozen=True)
class SiteLoad:
    """One operation on the ``partitions`` of a site. ``parameters`` are those of every request."""

    nodes: NodeGroup
    site: str
    parameters: Parameters
    partitions: Mapping[datetime.date | None, Sequence[Basket]]
    batch_id: str | None
    batches: Sequence[_Batch]
    load_id: int = field(default_factory=lambda: secrets.randbits(59))

    def check_keys(self) -> None:
        """Raise the refusal that the writes would get, and write nothing."""
        operation = self.parameters["operation"]
        entries = {
            date: {"date": date and str(date), "basketCount": sum(bool(b.items) for b in baskets)}
            for date, baskets in self.partitions.items()
        }
        if self.batch_id is not None and operation != "overwrite":
            compared = set(entries)
        else:
            compared = self._find_compared_dates(entries)
        compares_hashes = "idFields" not in self.parameters and (
            self.batch_id is None or operation == "overwrite"
        )
        hashes = dict.fromkeys(compared, 0)
        for batch in self.batches:
            if batch.date in compared:
                flags = {"dryRun": True} | (
                    {"stage": True, "parts": None} if compares_hashes else {}
                )
                reply = self._send_batch(
                    batch,
                    flags,
                    retry_seconds=CHECK_RETRY_SECONDS,
                    read_timeout=_DRY_RUN_TIMEOUT_SECONDS,
                )
                hashes[batch.date] += int(reply["contentHash"], 16) if compares_hashes else 0
        if compares_hashes and compared:
            for date, content_hash in hashes.items():
                entries[date]["contentHash"] = f"{content_hash % 2**64:016x}"
            self._find_compared_dates(entries)
        self._check_emptied_dates()

    def write_batch(self, batch: _Batch) -> WriteReply:
        # A single request, and a site that was unreachable, have had no check.
        if batch is self.batches[0]:
            self._check_emptied_dates()
        return parse_write_reply(self.site, batch.batch_id, self._send_batch(batch, {}))

    def _check_emptied_dates(self) -> None:
        dates = [date for date, rows in self.partitions.items() if any(b.items for b in rows)]
        check_emptied_dates(self.nodes, self.site, self.parameters, dates)

    def _find_compared_dates(
        self, entries: Mapping[datetime.date | None, Any]
    ) -> set[datetime.date | None]:
        tag_values: dict[str, set[str]] = {}
        for basket in chain.from_iterable(self.partitions.values()):
            for name, value in basket.tags.items() if basket.tags else ():
                tag_values.setdefault(name, set()).add(value)
        reply = send_request(
            self.nodes,
            "POST",
            f"/v1/sites/{self.site}/loads/check",
            self.parameters,
            json={
                "partitions": list(entries.values()),
                "tags": {name: sorted(values) for name, values in tag_values.items()},
            },
            retry_seconds=CHECK_RETRY_SECONDS,
        )
        with convert_reply_errors():
            actions = zip(entries, reply["partitions"], strict=True)
            return {date for date, entry in actions if entry["action"] == "compare"}

    def _send_batch(self, batch: _Batch, flags: Parameters, **arguments: Any) -> dict[str, Any]:
        parameters = {**self.parameters, "date": batch.date or "none", **batch.parameters, **flags}
        return send_write(
            self.nodes,
            self.site,
            "PUT",
            format_batch_path(self.site, batch.batch_id),
            drop_unset(parameters),
            load_id=self.load_id,
            headers={"Content-Type": "application/x-ndjson"},
            content=batch.body,
            **arguments,
        )


def plan_load(
    nodes: NodeGroup,
    site: str,
    parameters: Parameters,
    partitions: Mapping[datetime.date | None, Sequence[Basket]],
    batch_id: str | None,
) -> SiteLoad:
    """Divide ``partitions`` into batches, which are named after ``batch_id`` or at random."""
    operation: Operation = parameters["operation"]
    name = uuid.uuid4().hex if batch_id is None else batch_id
    has_ids = "idFields" in parameters
    batches: list[_Batch] = []
    for date, baskets in partitions.items():
        # An exchange may be a part of a stored receipt, so it replaces none.
        exchanges = [b for b in baskets if b.has_returns] if operation == "upsert" else []
        others = [b for b in baskets if not b.has_returns] if exchanges else baskets
        bodies: Iterable[tuple[bytes, Parameters]] = chain(
            ((body, {"operation": "insert"}) for body in encode_batches(exchanges)),
            ((body, {}) for body in encode_batches(others)),
        )
        first_id = f"{name}.{date}" if date and has_ids else name
        batches += (
            _Batch(f"{first_id}.{index}" if index else first_id, date, *body)
            for index, body in enumerate(list(bodies) or [(b"", {})])
        )
    # Each of these operations has one date or is one commit for the site.
    if operation in ("create", "overwrite") or (operation == "append" and batch_id is None):
        *parts, last = batches
        batches = [
            _Batch(f"{name}.{number}", part.date, part.body, {"stage": True})
            for number, part in enumerate(parts, 1)
        ]
        batches.append(_Batch(name, last.date, last.body, {"parts": len(parts)}))
    return SiteLoad(nodes, site, drop_unset(parameters), partitions, batch_id, batches)


def encode_batches(baskets: Iterable[Basket]) -> Iterator[bytes]:
    """Yield NDJSON request bodies. A basket with neither items nor an id is skipped."""
    encode = json.JSONEncoder(separators=(",", ":")).encode
    lines: list[str] = []
    size = 0
    for receipt_id, items, _, tags, values in baskets:
        if not items and receipt_id is None:
            continue
        if size >= _BATCH_BYTES:
            yield "".join(lines).encode()
            lines, size = [], 0
        fields: dict[str, Any] = {} if receipt_id is None else {"id": receipt_id}
        fields["items"] = items
        if tags:
            fields["tags"] = tags
        line = encode(fields if len(fields) > 1 or values else items)
        if values:
            # The encoder would convert a Decimal to a float.
            line = f'{line[:-1]},"values":[{",".join(f"{value:f}" for value in values)}]}}'
        lines.append(line + "\n")
        size += len(lines[-1])
    if lines:
        yield "".join(lines).encode()


def format_batch_path(site: str, batch_id: str) -> str:
    if not isinstance(batch_id, str):
        raise create_input_error(f"batch_id must be a string, but is {batch_id!r}")
    return f"/v1/sites/{site}/batches/{quote(batch_id, safe='')}"


def drop_unset(parameters: Parameters) -> dict[str, Any]:
    """Omit the query parameters that have their default: ``None``, ``False`` or 0."""
    return {name: value for name, value in parameters.items() if value not in (None, False)}


@convert_reply_errors()
def parse_write_reply(site: str, batch_id: str, reply: Mapping[str, Any]) -> WriteReply:
    fields = decode_names(reply)
    known_names = fields.keys() & WriteReply.__annotations__.keys() - {"site", "batch_id"}
    return WriteReply(site, batch_id, **{name: fields[name] for name in known_names})
