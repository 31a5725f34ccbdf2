"""The client of one cluster."""

import json
import logging
import os
import time
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from contextlib import closing
from pathlib import Path
from typing import Any, Self, Unpack

import httpx
import pandas as pd

from bordermine.answer import Answer, parse_answer, parse_progress
from bordermine.baskets import Baskets, format_named_items
from bordermine.concurrency import MAX_THREADS
from bordermine.documents import DocumentClient
from bordermine.errors import (
    convert_errors,
    create_input_error,
)
from bordermine.loading import LoadingClient
from bordermine.records import (
    Change,
    ComparisonOptions,
    CountOptions,
    Item,
    ItemsetCounts,
    Progress,
    QueryOptions,
    SubstituteSearchOptions,
    TrendOptions,
    WatchOptions,
    decode_names,
    encode_options,
    parse_basket_count_bounds,
    parse_count,
    parse_untagged_count,
)
from bordermine.site_tokens import SiteNodes, SiteTokens
from bordermine.spellings import (
    check_watched_spellings,
    find_replacements,
    has_level,
    resolve_fields,
)
from bordermine.tls import create_ssl_context
from bordermine.transport import KEEPALIVE_OPTIONS, NodeGroup, iter_json_lines

_DEFAULT_QUERY_TIMEOUT_MS = 300_000
_DEFAULT_RETRY_SECONDS = 60.0
_TIMEOUT_MARGIN_SECONDS = 10.0
# With fewer than the concurrent sites need, the pool closes a connection after each request.
_MAX_IDLE_CONNECTIONS = 4 * MAX_THREADS
# Three missed heartbeats.
_HEARTBEAT_TIMEOUT_SECONDS = 1.5

_logger = logging.getLogger("bordermine")


class Client(LoadingClient, DocumentClient):
    """A blocking client that repeats failed requests and fails over between coordinators.

    Args:
        query_urls: The URLs of the coordinators.
        site_urls: The URLs of each site's nodes. Only writes and logs need them.
        token: The access token. Defaults to the environment variable ``BORDERMINE_TOKEN``.
        ca_file: A PEM certificate to trust. Defaults to ``BORDERMINE_CA_FILE``.
        retry_seconds: How long to repeat a failing request.

    Attributes:
        on_progress: If set, receives the progress of a waiting query about twice a second.
    """

    on_progress: Callable[[Progress], None] | None = None

    @convert_errors()
    def __init__(
        self,
        query_urls: str | Sequence[str],
        site_urls: Mapping[str, Sequence[str]] | None = None,
        *,
        token: str | None = None,
        ca_file: str | Path | None = None,
        retry_seconds: float = _DEFAULT_RETRY_SECONDS,
    ) -> None:
        token = (token or os.environ.get("BORDERMINE_TOKEN", "")).strip()
        # The HTTP library's error for an invalid header value would print the token.
        if not (token.isascii() and token.isprintable()):
            raise create_input_error("token must be one line of ASCII text")
        self._http = httpx.Client(
            headers={"Authorization": f"Bearer {token}"} if token else {},
            transport=httpx.HTTPTransport(
                verify=create_ssl_context(ca_file or os.environ.get("BORDERMINE_CA_FILE")),
                socket_options=KEEPALIVE_OPTIONS,
                limits=httpx.Limits(max_keepalive_connections=_MAX_IDLE_CONNECTIONS),
            ),
            # HTTP_PROXY would send baskets out of their site.
            trust_env=False,
        )
        urls = [query_urls] if isinstance(query_urls, str) else query_urls
        self._coordinators = NodeGroup(self._http, urls, retry_seconds, has_leader=True)
        tokens = SiteTokens(self._http, token, urls)
        self._sites = {
            site: SiteNodes(self._http, node_urls, retry_seconds, site, tokens)
            for site, node_urls in (site_urls or {}).items()
        }

    @classmethod
    @convert_errors()
    def from_cluster_file(
        cls,
        path: str | Path,
        *,
        token: str | None = None,
        retry_seconds: float = _DEFAULT_RETRY_SECONDS,
    ) -> Self:
        """Create a client from ``cluster.json`` or its directory."""
        file = Path(path, "cluster.json") if Path(path).is_dir() else Path(path)
        cluster = json.loads(file.read_bytes())
        process_urls = {process["id"]: process["url"] for process in cluster["processes"]}
        client = cls(
            cluster["queryUrls"],
            {
                site["id"]: [
                    process_urls[node]
                    for node in (site["primary"], site["replica"], *site.get("spares", ()))
                ]
                for site in cluster["sites"]
            },
            token=token,
            ca_file=file.parent / cluster["caFile"] if cluster.get("caFile") else None,
            retry_seconds=retry_seconds,
        )
        client._knows_all_sites = True
        return client

    @property
    def sites(self) -> list[str]:
        return sorted(self._sites)

    def run_query(self, **options: Unpack[QueryOptions]) -> Answer:
        """Wait for the exact answer, or with ``stop_when_converged`` for a converged one.

        Pass ``min_support``, ``min_count`` or ``top_k``.
        """
        logged_wait = ""
        for answer in self.iter_answers(**options):
            if answer.is_converged and not options.get("stop_when_converged"):
                logged_wait = _log_wait(answer.unreachable_sites, answer.lagging_sites, logged_wait)
        if answer.is_exact and answer.lagging_sites:
            _logger.warning("the answer may lack writes of: %s", ", ".join(answer.lagging_sites))
        return answer

    def iter_answers(self, **options: Unpack[QueryOptions]) -> Generator[Answer, None, None]:
        """Yield improving approximate answers, then the exact one. Closing cancels the query."""
        return self._stream_answers("/v1/queries", encode_options(options))

    def compare_scopes(self, **options: Unpack[ComparisonOptions]) -> Answer:
        """Count each itemset that is frequent in ``scope`` or in ``base_scope`` in both."""
        (answer,) = self._stream_answers("/v1/comparisons", encode_options(options))
        return answer

    def find_substitutes(self, item: Item, **options: Unpack[SubstituteSearchOptions]) -> Answer:
        """Count each frequent item together with ``item``, for ``fetch_substitutes``."""
        fields = encode_options(options) | {"item": format_named_items("item", [item])[0]}
        (answer,) = self._stream_answers("/v1/substitutes", fields)
        return answer

    @convert_errors()
    def count_itemsets(self, itemsets: Baskets, **options: Unpack[CountOptions]) -> ItemsetCounts:
        """Count itemsets, frequent or not, in total and per site."""
        request = {"timeoutMs": _DEFAULT_QUERY_TIMEOUT_MS} | encode_options(options)
        named = [format_named_items("itemsets", itemset) for itemset in itemsets]
        stored = {item: item for items in named for item in items}
        if not has_level(request):
            fields = {"allowLag": "none"} | request
            stored |= find_replacements(self._coordinators, set(stored), fields)
        request["itemsets"] = [sorted({stored[item] for item in items}) for items in named]
        reply = self._fetch_counts("/v1/counts", request)
        groups = {group["key"]: group for group in reply.get("groups", ())}
        indexes = {frozenset(items): index for index, items in enumerate(named)}
        stored_rows = {frozenset(row["items"]): row for row in reply["itemsets"]}
        rows = {frozenset(items): stored_rows[frozenset(map(stored.get, items))] for items in named}
        return ItemsetCounts(
            cut=reply["cut"],
            basket_count=parse_basket_count_bounds(reply) or reply["basketCount"],
            site_basket_counts={
                site: parse_count(reply.get("siteBasketCountBounds", {}).get(site, count))
                for site, count in reply["siteBasketCounts"].items()
            },
            counts={itemset: parse_count(row) for itemset, row in rows.items()},
            site_counts=pd.DataFrame(
                [
                    {site: parse_count(count) for site, count in row["siteCounts"].items()}
                    for row in rows.values()
                ],
                index=list(rows),
            ),
            lagging_sites=reply["laggingSites"],
            unreachable_sites=reply["unreachableSites"],
            untagged_basket_count=parse_untagged_count(reply),
            group_basket_counts={
                key: parse_basket_count_bounds(group) or group["basketCount"]
                for key, group in groups.items()
            },
            group_counts=pd.DataFrame(
                [
                    [parse_count(group["counts"][indexes[itemset]]) for group in groups.values()]
                    for itemset in rows
                ],
                index=list(rows),
                columns=pd.Index(list(groups), dtype=object),
            ),
        )

    @convert_errors()
    def compute_trend(
        self,
        antecedent: Item | Iterable[Item],
        consequent: Item | Iterable[Item],
        **options: Unpack[TrendOptions],
    ) -> pd.DataFrame:
        """Return the measures of one rule in each week, or in each group of ``group_by``."""
        fields = encode_options({**options, "antecedent": antecedent, "consequent": consequent})
        request = {"timeoutMs": _DEFAULT_QUERY_TIMEOUT_MS, "allowLag": "none"} | fields
        reply = self._fetch_counts("/v1/trends", resolve_fields(self._coordinators, request))
        frame = pd.DataFrame(map(decode_names, reply.pop("groups")))
        frame.attrs.update(decode_names(reply) | {"scope": decode_names(reply.get("scope", {}))})
        # A column of undefined measures would otherwise have objects.
        return frame.astype(dict.fromkeys(frame.filter(regex="^(confidence|lift)").columns, float))

    def _fetch_counts(self, path: str, request: dict[str, Any]) -> dict[str, Any]:
        read_timeout = max(0.0, float(request["timeoutMs"]) / 1000) + _TIMEOUT_MARGIN_SECONDS
        return self._coordinators.fetch_json("POST", path, json=request, read_timeout=read_timeout)

    def watch_itemsets(self, **options: Unpack[WatchOptions]) -> Generator[Change, None, None]:
        """Yield the frequent itemsets as one change, then every later change, across failures."""
        request = encode_options(options)
        check_watched_spellings(self._coordinators, request)
        frequent: set[frozenset[str]] = set()
        logged_wait = ""
        last_state: tuple[bool, list[str], bool] | None = None
        for line in self._coordinators.stream_values(
            "POST", "/v1/watch", lambda: {"json": request}, iter_json_lines
        ):
            if line["status"] == "heartbeat":
                logged_wait = _log_wait(
                    line.get("unreachableSites", []), line.get("laggingSites", []), logged_wait
                )
                continue
            listed = {frozenset(row["items"]): parse_count(row) for row in line["added"]}
            added = {itemset: count for itemset, count in listed.items() if itemset not in frequent}
            if line["status"] == "snapshot":
                removed = frequent - listed.keys()
            else:
                removed = {frozenset(row["items"]) for row in line["removed"]}
            frequent.difference_update(removed)
            frequent.update(added)
            request["resumeToken"] = line["resumeToken"]
            is_exact = "converged" not in line
            is_complete = line.get("unlistedUpperBound", -1) < line["minCount"]
            state = (is_exact, line["unreachableSites"], is_complete)
            if state != last_state or added or removed:
                last_state = state
                yield Change(
                    line["cut"],
                    added,
                    removed,
                    is_exact,
                    line["unreachableSites"],
                    line["laggingSites"],
                    line["minCount"],
                    line.get("unlistedUpperBound"),
                    parse_basket_count_bounds(line),
                )

    def get_status(self) -> dict[str, Any]:
        """Return the reply of ``GET /v1/status``."""
        return self._coordinators.fetch_json("GET", "/v1/status")

    def close(self) -> None:
        self._http.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _stream_answers(self, path: str, fields: dict[str, Any]) -> Generator[Answer, None, None]:
        request = {"limit": 0, "heartbeats": True, "timeoutMs": _DEFAULT_QUERY_TIMEOUT_MS} | fields
        request = resolve_fields(self._coordinators, request)
        start_time: float | None = None
        has_timed_out = False

        def get_arguments() -> dict[str, Any]:
            nonlocal start_time, has_timed_out
            if start_time is None:
                start_time = time.monotonic()
                return {"json": request}
            elapsed_ms = int((time.monotonic() - start_time) * 1000)
            has_timed_out = elapsed_ms >= request["timeoutMs"]
            return {"json": request | {"timeoutMs": max(1, request["timeoutMs"] - elapsed_ms)}}

        def read_answers(response: httpx.Response) -> Iterator[Answer | None]:
            for line in iter_json_lines(response):
                if self.on_progress and (progress := parse_progress(line)):
                    self.on_progress(progress)
                if line["status"] == "heartbeat":
                    # The node is serving, so its failure gets the whole retry time again.
                    if not has_timed_out:
                        yield None
                    continue
                answer = parse_answer(line, self._coordinators)
                if (
                    answer.is_exact
                    and answer.catalog_version
                    and answer.basket_count
                    and not answer.itemset_count
                ):
                    _logger.warning(
                        "no itemset is frequent; items that the catalog lacks count at no level, so"
                        " check that its codes are written as in the baskets"
                    )
                yield answer
                stop_when_converged = path != "/v1/queries" or request.get("stopWhenConverged")
                if answer.is_exact or (answer.is_converged and stop_when_converged):
                    return

        answers = self._coordinators.stream_values(
            "POST", path, get_arguments, read_answers, _HEARTBEAT_TIMEOUT_SECONDS
        )
        with closing(answers):
            yield from filter(None, answers)


def _log_wait(unreachable_sites: list[str], lagging_sites: list[str], logged_wait: str) -> str:
    """Log a warning that names the sites unless it equals ``logged_wait``, and return it."""
    sites = ", ".join(unreachable_sites or lagging_sites)
    wait = sites and f"waiting for {'unreachable' if unreachable_sites else 'late'} sites: {sites}"
    if wait and wait != logged_wait:
        _logger.warning("%s", wait)
    return wait
