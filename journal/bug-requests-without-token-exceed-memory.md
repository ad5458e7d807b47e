# Requests without a token exceeded the memory limit

Fixed. Found by an independent test of crashes (`header_fields_exceed_memory_limit.py`): 6,000 connections took a node with a limit of 256 MiB to 1,015 MiB. Batch readers that stopped reading took it to 380 MiB.

**Cause.** fasthttp keeps about 80 bytes for each header field or trailer name, also after an error. The JSON of a batch's first 16 KiB was in no budget. The memory guard ran only at an accept, or after 16 KiB of input.

**Fix.** A header has at most 100 fields, and the parser drops its memory at any error. A batch charges its encoded response beyond 4 KiB to its client. The guard runs whenever a connection starts to wait for its client.
The first version charged only values, and 32 long keys of backslashes still reached 266 MiB.

An independent test then reached 340 MiB within both limits, because fasthttp keeps a buffer for each field index between requests. A parser now drops its buffers after 16 KiB of headers. A second test did the same with trailer fields and a token, so it also drops them after a chunked body (`TestParserKeepsFewBuffersOfEarlierHeaders`).

**Measurement.** Peak resident sizes with 6,000 connections, from one address and from 6,000, in one run each:

| Request | MiB |
|---|---|
| 2,000 empty fields, also with a malformed last one, or 1,600 trailer names | 216 to 226 |
| 97 fields of 80 bytes, and no body | 228 to 229 |
| 12 unread batches of a value of 16,000 letters, quotes or control characters | 206 to 232 |
| 12 unread batches of 32 long keys | 240 to 242 |
| 12 unread single reads | 179 to 195 |

**Cost.** One lock for each write or large response of a connection that has had no upload, and for each batch response above 4 KiB. It was not timed.

**Tests.** `TestHeaderWithTooManyFieldsIsRefused` and `TestBatchChargesItsEncodedResponse`. The call of the guard has no test of its own. [The kernel's buffers](bug-unsent-bytes-outside-memory-limit.md) and [HTTP/2 streams](bug-http2-streams-exceed-memory-limit.md) have fixes of their own.
