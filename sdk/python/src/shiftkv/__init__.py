"""Client of the shiftkv key-value store."""

from ._client import Client
from ._encoding import Item
from ._errors import ConflictError, ShiftKVError, WriteError, WriteFailedError, WriteUnknownError
from ._watch import Update, Watch
from ._write_id import create_write_id

__all__ = [
    "Client",
    "ConflictError",
    "Item",
    "ShiftKVError",
    "Update",
    "Watch",
    "WriteError",
    "WriteFailedError",
    "WriteUnknownError",
    "create_write_id",
]
