import random
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from bordermine import Client

ROOT = Path(__file__).resolve().parents[3]
PORT_COUNT = 15


def run_command(*arguments: object, cwd: Path = ROOT) -> str:
    return subprocess.check_output(list(map(str, arguments)), cwd=cwd, text=True, timeout=900)


def fetch_counts(client: Client) -> dict[str, int]:
    frame = client.run_query(min_count=1, allow_lag="none").fetch_itemsets()
    keys = (",".join(sorted(items)) for items in frame["itemsets"])
    return dict(zip(keys, frame["count"], strict=True))


def find_free_port_range() -> int:
    """Return the first of PORT_COUNT free ports below those of the Java tests."""
    while True:
        base_port = random.randrange(23_000, 24_000 - PORT_COUNT)
        try:
            for port in range(base_port, base_port + PORT_COUNT):
                socket.create_server(("127.0.0.1", port)).close()
        except OSError:
            continue
        return base_port


@pytest.fixture(scope="session")
def cluster_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    directory = tmp_path_factory.mktemp("cluster")
    command = [ROOT / "bin/bordermine", "cluster"]
    options = ["--sites=2", "--site-processes=2", "--coordinators=3"]
    base_port = find_free_port_range()
    try:
        run_command(*command, "start", "--data-dir", directory, "--base-port", base_port, *options)
        yield directory
    finally:
        run_command(*command, "stop", "--data-dir", directory)


@pytest.fixture
def client(cluster_directory: Path) -> Iterator[Client]:
    """A client of a cluster whose window is empty."""
    with Client.from_cluster_file(cluster_directory) as client:
        yield client
        client.expire_baskets(all_dates=True)
