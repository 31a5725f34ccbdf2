"""The TLS context of a client."""

import re
import ssl
from pathlib import Path

from cryptography import x509

from bordermine.errors import create_input_error

_REVOCATION_LIST = re.compile(rb"-----BEGIN X509 CRL-----.*?-----END X509 CRL-----", re.DOTALL)


def create_ssl_context(ca_file: str | Path | None) -> ssl.SSLContext:
    """Trust ``ca_file``, except for the certificates in a ``revoked.pem`` beside it."""
    context = ssl.create_default_context(cafile=ca_file)
    if not ca_file or not (file := Path(ca_file).with_name("revoked.pem")).exists():
        return context
    content = file.read_bytes()
    if not content.strip() or (
        content.startswith(b"-") and _REVOCATION_LIST.split(content)[-1].strip()
    ):
        raise create_input_error(f"the revocation list {file} is truncated")
    # OpenSSL's own check uses one list for each issuer, and refuses an issuer without one.
    lists = [
        x509.load_pem_x509_crl(block) for block in _REVOCATION_LIST.findall(content) or [content]
    ]
    revoked = {(entries.issuer, entry.serial_number) for entries in lists for entry in entries}

    class CheckingSocket(ssl.SSLSocket):
        def do_handshake(self, block: bool = False) -> None:
            super().do_handshake(block)
            peer = x509.load_der_x509_certificate(self.getpeercert(binary_form=True) or b"")
            if (peer.issuer, peer.serial_number) in revoked:
                # Unlike a verification error, this lets the request try the other nodes.
                message = f"certificate {peer.serial_number:x} is revoked"
                raise ssl.SSLError(message)

    context.sslsocket_class = CheckingSocket
    return context
