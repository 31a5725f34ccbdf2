"""A site receives no token that is valid elsewhere."""

import httpx
import pytest

from bordermine import BordermineError, UnavailableError
from bordermine.site_tokens import SiteNodes, SiteTokens

ADMINISTRATOR = "bm1.administrator..1f.signature"
LOADER = "bm1.ingestion.north+south.2f.signature"
COORDINATOR_URL = "https://coordinator.invalid"
SITE_URL = "https://north.invalid"


class Cluster:
    """A coordinator that numbers its site tokens, and a site that records what it receives."""

    def __init__(self, token, query_url=COORDINATOR_URL, other_query_urls=()):
        self.received_tokens = []
        self.revoked_tokens = set()
        self.exchange_error = None
        self.exchange_count = 0
        http = httpx.Client(
            headers={"Authorization": f"Bearer {token}"},
            transport=httpx.MockTransport(self.handle_request),
        )
        tokens = SiteTokens(http, token, [query_url, *other_query_urls])
        self.nodes = SiteNodes(http, [SITE_URL], 0, "north", tokens)

    def handle_request(self, request):
        if request.url.host == "north.invalid":
            token = request.headers["Authorization"].removeprefix("Bearer ")
            self.received_tokens.append(token)
            if token in self.revoked_tokens:
                return create_error(401, "UNAUTHENTICATED")
            return httpx.Response(200, json={})
        assert (request.method, request.url.path) == ("POST", "/v1/site-tokens/north")
        if self.exchange_error:
            return create_error(*self.exchange_error)
        if request.url.host == "revoked.invalid":
            return httpx.Response(200, json={"token": "revoked"})
        self.exchange_count += 1
        return httpx.Response(200, json={"token": f"site-{self.exchange_count}"})

    def list_partitions(self):
        self.nodes.fetch_json("GET", "/v1/sites/north/partitions")


def create_error(status, code):
    return httpx.Response(status, json={"error": {"code": code, "message": code}})


@pytest.mark.parametrize("token", [ADMINISTRATOR, LOADER])
def test_token_is_exchanged_once_and_again_after_a_refusal(token):
    cluster = Cluster(token)
    cluster.list_partitions()
    cluster.revoked_tokens.add("site-1")
    cluster.list_partitions()
    cluster.list_partitions()
    assert cluster.received_tokens == ["site-1", "site-1", "site-2", "site-2"]


def test_refused_token_is_replaced_at_another_coordinator():
    cluster = Cluster(LOADER, "https://revoked.invalid", [COORDINATOR_URL])
    cluster.revoked_tokens.add("revoked")
    cluster.list_partitions()
    assert cluster.received_tokens == ["revoked", "site-1"]


def test_token_of_that_site_needs_no_coordinator():
    cluster = Cluster("bm1.ingestion.north.3f.signature")
    cluster.list_partitions()
    assert (cluster.exchange_count, len(cluster.received_tokens)) == (0, 1)


@pytest.mark.parametrize("token", ["bm1.ingestion.south.4f.signature", "bm1.analyst..5f.signature"])
def test_token_without_access_is_not_sent(token):
    cluster = Cluster(token)
    with pytest.raises(BordermineError, match="PERMISSION_DENIED"):
        cluster.list_partitions()
    assert cluster.received_tokens == []


def test_administrator_token_is_not_sent_without_a_coordinator():
    cluster = Cluster(ADMINISTRATOR)
    cluster.exchange_error = (503, "UNAVAILABLE")
    with pytest.raises(UnavailableError, match="site-administrator"):
        cluster.list_partitions()
    without_coordinators = Cluster(ADMINISTRATOR, query_url=SITE_URL)
    with pytest.raises(BordermineError, match="query_urls"):
        without_coordinators.list_partitions()
    assert cluster.received_tokens + without_coordinators.received_tokens == []


@pytest.mark.parametrize(
    ("token", "error"),
    [
        (LOADER, (503, "UNAVAILABLE")),
        (ADMINISTRATOR, (404, "NOT_FOUND")),
        (ADMINISTRATOR, (412, "PRECONDITION_FAILED")),
    ],
)
def test_loader_writes_without_coordinators_and_administrator_during_an_upgrade(token, error):
    cluster = Cluster(token)
    cluster.exchange_error = error
    cluster.list_partitions()
    assert cluster.received_tokens == [token]
