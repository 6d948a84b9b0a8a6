"""A sign-in provider for tests: its discovery document and keys over HTTPS on loopback, and tokens on demand."""

import base64
import datetime
import ipaddress
import json
import ssl
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, ed25519
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat


def encoded(data):
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def certificate(name, key, authority, extension):
    named, now = (
        lambda it: x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, it)]),
        datetime.datetime.now(datetime.UTC),
    )
    day = datetime.timedelta(days=1)
    builder = x509.CertificateBuilder(
        named("root"), named(name), key.public_key(), x509.random_serial_number(), now - day, now + day
    )
    return builder.add_extension(extension, False).sign(authority, hashes.SHA256()).public_bytes(Encoding.PEM)


class Provider(ThreadingHTTPServer):
    def __init__(self, folder):
        super().__init__(("127.0.0.1", 0), Handler)
        root, own = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
        self.ca, self.key, self.url = (
            folder / "provider-ca.pem",
            ed25519.Ed25519PrivateKey.generate(),
            f"https://127.0.0.1:{self.server_port}",
        )
        self.ca.write_bytes(certificate("root", root, root, x509.BasicConstraints(True, None)))
        chain = certificate(
            "provider", own, root, x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])
        )
        (folder / "provider.pem").write_bytes(
            chain + own.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption())
        )
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(folder / "provider.pem")
        self.socket = tls.wrap_socket(self.socket, server_side=True)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def settings(self, **roles):
        return (
            f'\n[fronts.oidc]\nissuer = "{self.url}"\nclient_id = "console"\nscope = "openid"\nname_claim = "email"\n'
            f'groups_claim = "groups"\nca = "{self.ca}"\n[fronts.oidc.roles]\n'
        ) + "".join(f'{group} = "{role}"\n' for group, role in roles.items())

    def token(self, *groups):
        """A new one, for five minutes."""
        claims = {
            "iss": self.url,
            "aud": "console",
            "sub": "1",
            "email": "zoe@example.com",
            "groups": groups,
            "exp": int(time.time()) + 300,
        }
        text = ".".join(encoded(json.dumps(it).encode()) for it in ({"alg": "EdDSA", "kid": "a"}, claims))
        return f"{text}.{encoded(self.key.sign(text.encode()))}"


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        url, public = self.server.url, encoded(self.server.key.public_key().public_bytes_raw())
        discovery = {
            "issuer": url,
            "authorization_endpoint": url + "/a",
            "token_endpoint": url + "/t",
            "jwks_uri": url + "/keys",
        }
        discovery["id_token_signing_alg_values_supported"] = ["EdDSA"]
        keys = {"keys": [{"kty": "OKP", "crv": "Ed25519", "kid": "a", "x": public}]}
        body = json.dumps(keys if self.path == "/keys" else discovery).encode()
        self.send_response(200)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass
