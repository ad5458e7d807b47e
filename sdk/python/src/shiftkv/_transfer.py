"""The progress of a large body."""

import math
import time

LARGE_BODY_SIZE = 1 << 16
# A download above this size has a Transfer, because its copies can fill a slow link.
TRACKED_DOWNLOAD_SIZE = 1 << 13
PIECE_SIZE = 1 << 14
MAX_STALL_SECONDS = 1.0


class Transfer:
    """The thread of an attempt updates it, and that of the call reads it. Times are those of `time.monotonic`."""

    def __init__(self, size: int, *, is_upload: bool) -> None:
        self.size = size
        self.is_upload = is_upload
        self.transferred_size = 0
        self.started_at = self.progressed_at = time.monotonic()

    def record_piece(self, size: int) -> None:
        self.progressed_at = time.monotonic()
        self.transferred_size += size

    def is_complete(self) -> bool:
        """A complete upload may still be in the buffers of the network or of a proxy."""
        return self.transferred_size >= self.size

    def estimate_end(self, now: float) -> float:
        if self.transferred_size == 0 or now - self.progressed_at > MAX_STALL_SECONDS:
            return math.inf
        return self.started_at + (now - self.started_at) * self.size / self.transferred_size
