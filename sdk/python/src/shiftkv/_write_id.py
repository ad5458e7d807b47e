"""Write IDs, which are UUIDs of version 7 (RFC 9562)."""

import secrets
import time
import uuid


def create_write_id() -> str:
    """Return a new ID. Store it before the write to resolve that write after a crash of the caller."""
    unix_time_ms = time.time_ns() // 1_000_000
    return str(
        uuid.UUID(int=unix_time_ms << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62))
    )


def parse_write_id(write_id: str) -> str:
    """Return the canonical form of `write_id`, in which a node repeats it."""
    parsed = uuid.UUID(write_id)
    if parsed.version != 7:
        raise ValueError(f"write_id {write_id!r} is not a UUIDv7: use create_write_id()")
    return str(parsed)
