"""HTTP, with TLS and the least token that will do once the secrets are known."""

import http.client
import os
import random
import socket
import ssl
from pathlib import Path

TOKENS, TRUST = {}, ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)


def use_secrets(folder):
    """For this process, and the commands that it starts."""
    TRUST.load_verify_locations(folder / "ca.pem")
    TOKENS.update({file.stem: file.read_text().strip() for file in folder.glob("*.token")})
    os.environ.update(MAGPIE_CA=str(folder / "ca.pem"), MAGPIE_TOKEN_FILE=str(folder / "admin.token"))


def bearer(scope):
    return {"Authorization": f"Bearer {TOKENS[scope]}"} if scope in TOKENS else {}


def connect(url, timeout):
    """The handshake gets some time in any case, so that an impatient sender still gets its request out."""
    scheme, address = url.split("://")
    connection = (http.client.HTTPSConnection(address, timeout=max(timeout, 0.3), context=TRUST) if scheme == "https"
                  else http.client.HTTPConnection(address, timeout=timeout))
    connection.connect()
    connection.sock.settimeout(timeout)
    return connection


def call(url, method, path, body=None, headers=None, timeout=5, scope=None, spare=None):
    """Gives (status, body, headers). The status is 0 if no whole answer came. `spare` holds connections for reuse."""
    scope = scope or ("replay" if path.startswith("/v1/replay") else "read" if method == "GET" else "ingest" if path in ("/v1/events", "/v1/traces") else "admin")
    connection = None
    try:
        connection = (spare or {}).pop((url, timeout), None) or connect(url, timeout)
        connection.request(method, path, body, {**bearer(scope), **(headers or {})})
        answer = connection.getresponse()
        whole = answer.status, answer.read(), {k.lower(): v for k, v in answer.getheaders()}
        if spare is not None:
            connection = None if spare.setdefault((url, timeout), connection) is connection else connection
        return whole
    except (OSError, http.client.HTTPException):
        return 0, b"", {}
    finally:
        if connection:
            connection.close()


def knock(port, *certificate):
    """Whether a port between nodes keeps a TLS caller, turns it away, or is closed."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    if certificate:
        context.load_cert_chain(*certificate)
    try:
        with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 10)) as link:
            link.settimeout(3)  # Under TLS 1.3 a caller learns of its refusal only when it reads.
            return "kept" if link.recv(1) else "turned away"
    except ConnectionRefusedError:
        return "closed"
    except socket.timeout:
        return "kept"
    except OSError:
        return "turned away"


def free_ports(count):
    """Below those of outgoing connections, one of which could else take a node's port while it is down."""
    outgoing = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    while True:
        base = random.SystemRandom().randrange(10_000, max(outgoing, 11_000) - count)
        try:
            for port in range(base, base + count):
                socket.create_server(("127.0.0.1", port)).close()
            return base
        except OSError:
            pass
