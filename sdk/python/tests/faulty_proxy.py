"""An HTTP proxy on loopback, in which a test decides the fate of each request."""

import contextlib
import http.client
import http.server
import threading
import time
from dataclasses import dataclass
from urllib.parse import urlsplit


@dataclass
class Response:
    status: int
    headers: dict[str, str]
    body: bytes = b""


@dataclass
class Exchange:
    upstream_url: str
    method: str
    target: str
    headers: dict[str, str]
    body: bytes
    received_at: float

    def forward_request(self):
        with contextlib.closing(http.client.HTTPConnection(urlsplit(self.upstream_url).netloc, timeout=20)) as upstream:
            headers = {name.title(): value for name, value in self.headers.items()}
            upstream.request(self.method, self.target, self.body, headers | {"Content-Length": len(self.body)})
            response = upstream.getresponse()
            return Response(response.status, dict(response.getheaders()), response.read())


@contextlib.contextmanager
def start_proxy(upstream_url, handle_exchange, tls_context=None):
    """Yield the proxy's URL. handle_exchange returns a Response, or None to close the connection without one."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def serve_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            response = handle_exchange(
                Exchange(upstream_url, self.command, self.path, dict(self.headers), body, time.monotonic())
            )
            if response is None:
                return
            with contextlib.suppress(ConnectionError):
                self.send_response_only(response.status)
                for name, value in (response.headers | {"Content-Length": len(response.body)}).items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(response.body)

        do_GET = do_PUT = do_DELETE = do_POST = serve_request  # noqa: N815

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"{'https' if tls_context else 'http'}://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()
