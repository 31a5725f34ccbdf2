"""The token to send to a site, whose machines could reuse it."""

import time
from collections.abc import Sequence
from typing import Any
from urllib.parse import quote

import httpx

from bordermine.errors import BordermineError, UnavailableError
from bordermine.transport import NodeGroup

_READ_TIMEOUT_SECONDS = 5.0
_FALLBACK_SECONDS = 60.0
# The replies of coordinators before `cluster finalize-upgrade`.
_UNSUPPORTED_CODES = ("NOT_FOUND", "PRECONDITION_FAILED")
_ADVICE = "or use the site's ingestion or site-administrator token"


class SiteTokens:
    """Exchanges a token that is also valid elsewhere, at a coordinator, for that of one site."""

    def __init__(self, http: httpx.Client, own_token: str, query_urls: Sequence[str]) -> None:
        self._own_token = own_token
        fields = own_token.split(".")
        has_claims = len(fields) >= 5 and fields[0] == "bm1"
        self._role = fields[1] if has_claims else ""
        self._sites = fields[2].split("+") if has_claims and fields[2] else []
        self._is_administrator = self._role == "administrator"
        self._coordinator_addresses = {httpx.URL(url).netloc for url in query_urls}
        self._coordinators = NodeGroup(http, query_urls, 0, has_leader=True)
        self._tokens_by_site: dict[str, str] = {}
        self._signer_indexes_by_site: dict[str, int] = {}
        # Until then no exchange is attempted, and sites get the own token.
        self._fallback_end = time.monotonic()

    def select_token(self, site: str, node_urls: Sequence[httpx.URL]) -> str:
        """Return the token for the nodes of ``site``."""
        # A cluster without TLS ignores tokens.
        if not self._role or self._sites == [site] or all(u.scheme != "https" for u in node_urls):
            return self._own_token
        if not self._is_administrator and site not in self._sites:
            raise BordermineError(
                "PERMISSION_DENIED",
                f"site {site} requires a token that names it, or an administrator token, but the "
                f"token is for {self._role}{' at other sites' if self._sites else ''}",
            )
        if token := self._tokens_by_site.get(site):
            return token
        addresses = self._coordinator_addresses
        if addresses and addresses.isdisjoint(url.netloc for url in node_urls):
            is_fallback = time.monotonic() < self._fallback_end
            return self._own_token if is_fallback else self._exchange_token(site)
        if self._is_administrator:
            raise BordermineError(
                "PERMISSION_DENIED",
                f"site {site} gets no administrator token, which its machines could reuse; "
                f"pass query_urls, so that a coordinator exchanges it; {_ADVICE}",
            )
        return self._own_token

    def discard_token(self, site: str) -> bool:
        """Forget a refused token, whose signer may be revoked. Return whether another can exist."""
        if self._tokens_by_site.pop(site, None):
            self._coordinators.avoid_node(self._signer_indexes_by_site[site])
        return self._is_administrator or len(self._sites) > 1

    def _exchange_token(self, site: str) -> str:
        path = f"/v1/site-tokens/{quote(site, safe='')}"
        try:
            reply = self._coordinators.fetch_json("POST", path, read_timeout=_READ_TIMEOUT_SECONDS)
        except BordermineError as error:
            is_unsupported = error.code in _UNSUPPORTED_CODES
            if not is_unsupported and not isinstance(error, UnavailableError):
                raise
            # Sites take their loaders' writes while no coordinator runs.
            if not is_unsupported and self._is_administrator:
                raise UnavailableError(
                    "UNAVAILABLE",
                    f"no coordinator has exchanged the administrator token for one of site {site} "
                    f"({error.message}); start one; {_ADVICE}",
                ) from error
            self._fallback_end = time.monotonic() + _FALLBACK_SECONDS
            return self._own_token
        self._signer_indexes_by_site[site] = self._coordinators.preferred_index
        token = self._tokens_by_site[site] = str(reply["token"])
        return token


class SiteNodes(NodeGroup):
    """The nodes of one site, which get the token of that site."""

    def __init__(
        self,
        http: httpx.Client,
        urls: Sequence[str],
        retry_seconds: float,
        site: str,
        tokens: SiteTokens,
    ) -> None:
        super().__init__(http, urls, retry_seconds)
        self._site = site
        self._tokens = tokens

    def _send_request(
        self, method: str, url: httpx.URL, arguments: dict[str, Any], health_timeout: float | None
    ) -> httpx.Response:
        for is_repeat in (False, True):
            if token := self._tokens.select_token(self._site, self._urls):
                arguments["headers"]["Authorization"] = f"Bearer {token}"
            response = super()._send_request(method, url, arguments, health_timeout)
            if (
                is_repeat
                or response.status_code != 401
                or not self._tokens.discard_token(self._site)
            ):
                break
            response.close()
        return response
