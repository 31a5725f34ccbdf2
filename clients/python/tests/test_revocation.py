"""The client sends its token to no server whose certificate is revoked."""

import contextlib
import ssl
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from conftest import ROOT, run_command

from bordermine import Client, InvalidInputError, UnavailableError


@contextlib.contextmanager
def serve_process_id(directory, process_id):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(f'{{"process": "{process_id}"}}'.encode())

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(directory / f"hosts/127.0.0.1/credentials/{process_id}.pem")
    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"https://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@pytest.mark.parametrize("has_second_list", [False, True])
def test_coordinator_with_a_revoked_certificate_is_skipped(tmp_path, has_second_list):
    hosts = tmp_path / "hosts.txt"
    hosts.write_text("coordinator 127.0.0.1 127.0.0.1 127.0.0.1\nsite s x.invalid y.invalid\n")
    revocations, lists = tmp_path / "credentials/revoked.pem", []
    for arguments in (["init", "--hosts", hosts], ["revoke", "coordinator-0"]):
        run_command(ROOT / "bin/bordermine", "cluster", *arguments, "--deployment-dir", tmp_path)
        lists.append(revocations.read_text())
    if has_second_list:
        revocations.write_text("".join(lists))
    options = {"token": "secret", "ca_file": tmp_path / "credentials/ca.pem", "retry_seconds": 0}
    with (
        serve_process_id(tmp_path, "coordinator-0") as revoked_url,
        serve_process_id(tmp_path, "coordinator-1") as valid_url,
    ):
        with Client([revoked_url, valid_url], **options) as client:
            assert client.get_status() == {"process": "coordinator-1"}
        with (
            Client(revoked_url, **options) as client,
            pytest.raises(UnavailableError, match="revoked"),
        ):
            client.get_status()


def test_file_that_ends_within_its_second_list_is_refused(tmp_path):
    hosts = tmp_path / "hosts.txt"
    hosts.write_text("coordinator 127.0.0.1\nsite s x.invalid y.invalid\n")
    run_command(
        ROOT / "bin/bordermine", "cluster", "init", "--hosts", hosts, "--deployment-dir", tmp_path
    )
    revocations = tmp_path / "credentials/revoked.pem"
    revocations.write_text((2 * revocations.read_text())[:-100])
    with pytest.raises(InvalidInputError, match=r"revoked\.pem"):
        Client("https://x.invalid", ca_file=tmp_path / "credentials/ca.pem")
