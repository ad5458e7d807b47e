"""Keys, values and versions."""

from dataclasses import dataclass
from typing import TypeVar

MAX_KEY_SIZE = 1024

KeyType = TypeVar("KeyType", bound=str | bytes)


@dataclass(frozen=True)
class Item:
    value: bytes
    version: int


def encode_key(key: str | bytes) -> bytes:
    return encode_bytes("key", key, 1, MAX_KEY_SIZE)


def encode_bytes(parameter_name: str, data: str | bytes, min_size: int, max_size: int) -> bytes:
    if not isinstance(data, str | bytes):
        raise TypeError(f"{parameter_name} has type {type(data).__name__}, expected str or bytes")
    encoded = data.encode() if isinstance(data, str) else data
    if not min_size <= len(encoded) <= max_size:
        raise ValueError(f"{parameter_name} has {len(encoded)} bytes, expected {min_size} to {max_size}")
    return encoded


def check_version(parameter_name: str, version: int) -> int:
    if type(version) is not int or not 0 < version < 1 << 64:
        raise ValueError(f"{parameter_name} is {version!r}, expected the integer version of an item")
    return version
