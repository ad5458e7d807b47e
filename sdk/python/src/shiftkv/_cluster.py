"""The validated addresses and identity of a cluster."""

import ipaddress
import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any
from urllib.parse import urlsplit

MAX_ENDPOINT_COUNT = 1 << 16


@dataclass(frozen=True)
class Endpoint:
    is_tls: bool
    host: str
    port: int
    base_path: str

    def is_loopback(self) -> bool:
        try:
            return ipaddress.ip_address(self.host).is_loopback
        except ValueError:
            return self.host == "localhost"


def parse_endpoints(source: Mapping[str, Any] | Sequence[str]) -> list[Endpoint]:
    """Return the distinct endpoints of an endpoint list or of a sequence of URLs."""
    patterns = source.get("urls") if isinstance(source, Mapping) and source.get("format") == 1 else source
    if isinstance(patterns, str) or not isinstance(patterns, Sequence) or not patterns:
        raise ValueError(
            'endpoints must be the parsed output of "shiftkv endpoints export", or a non-empty list of URLs'
        )
    urls: list[str] = []
    for pattern in patterns:
        urls += expand_pattern(pattern, MAX_ENDPOINT_COUNT - len(urls))
    return list(dict.fromkeys(map(parse_url, urls)))


def expand_pattern(pattern: str, max_count: int) -> list[str]:
    """Expand at most one range, such as {01..16}, whose numbers are padded to the length of the first."""
    if "{" not in pattern and "}" not in pattern:
        return [pattern]
    match = re.fullmatch(r"([^{}]*)\{([0-9]{1,9})\.\.([0-9]{1,9})\}([^{}]*)", pattern)
    if not match or not 0 <= int(match[3]) - int(match[2]) < max_count:
        raise ValueError(f"endpoint {pattern!r} has an invalid range, or exceeds {MAX_ENDPOINT_COUNT} URLs")
    prefix, first, last, suffix = match.groups()
    return [f"{prefix}{number:0{len(first)}}{suffix}" for number in range(int(first), int(last) + 1)]


def parse_url(url: str) -> Endpoint:
    parts = urlsplit(url)
    if "@" in parts.netloc or parts.query or parts.fragment:
        raise ValueError(f"the endpoint of host {parts.hostname!r} must have no user, query or fragment")
    if parts.scheme not in ("http", "https") or not parts.hostname or not re.fullmatch(r"[!-~]+", url):
        raise ValueError(f"endpoint {url!r} must have the form http://HOST:PORT or https://HOST:PORT")
    is_tls = parts.scheme == "https"
    return Endpoint(is_tls, parts.hostname, parts.port or (443 if is_tls else 80), parts.path.rstrip("/"))


def list_predecessors(source: Mapping[str, Any] | Sequence[str]) -> frozenset[str]:
    """Return the IDs of the clusters whose clients move to that of an endpoint list."""
    return frozenset(source.get("predecessors") or () if isinstance(source, Mapping) else ())


def select_cluster_id(source: Mapping[str, Any] | Sequence[str], cluster_id: str | None, token: str | None) -> str:
    """Return the ID that `cluster_id` or the endpoint list names, or else that of `token`."""
    listed_id = source.get("cluster_id") if isinstance(source, Mapping) else None
    token_match = re.match(r"skv_([0-9a-f]{32})_", token or "")
    if cluster_id and cluster_id.lower() in list_predecessors(source):
        cluster_id = None
    selected_id = cluster_id or listed_id or (token_match[1] if token_match else "")
    if not re.fullmatch(r"[0-9a-fA-F]{32}", selected_id):
        raise ValueError(
            "pass an endpoint list, a token, or a cluster_id of 32 hexadecimal digits to identify the cluster"
        )
    if listed_id and listed_id.lower() != selected_id.lower():
        raise ValueError(f"cluster_id is {cluster_id}, but the endpoint list is of cluster {listed_id}")
    return selected_id.lower()
