"""The key and the self-signed certificate that follow from a secret."""

from datetime import datetime

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat


def key_and_certificate(secret: bytes) -> tuple[bytes, bytes]:
    """In PEM. The certificate is valid at any time that a clock can show, and the same bytes on every machine."""
    private = Ed25519PrivateKey.from_private_bytes(secret)
    name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, "swapchain run")])
    first, last = datetime(1950, 1, 1), datetime(9999, 12, 31, 23, 59, 59)
    builder = x509.CertificateBuilder(name, name, private.public_key(), 1, first, last)
    key = private.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
    return key, builder.sign(private, None).public_bytes(Encoding.PEM)
