openapi: 3.0.3
info:
  title: shiftkv public API
  version: "1"
  license: {name: Apache-2.0}
  description: |
    Any node serves any key. A client that is generated from this file talks to one node, and hangs if that node is blocked:
    add the five rules of clients.md. http-api.md explains the semantics.

    Every path also answers a CORS preflight with 204, and an unsupported method with 405 and Allow. Any other path gets
    404 unknown-path. A token without TLS or loopback gets 403.
servers:
  - {url: "http://127.0.0.1:7000", description: Node 0 of "shiftkv dev"}
security: []

paths:
  /v1/kv:
    description: The query parameters must have the order request_id, attempt, known_version, write_id, key.
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
      - {$ref: "#/components/parameters/QueryRequestID"}
      - {$ref: "#/components/parameters/QueryAttempt"}
      - {name: known_version, in: query, schema: {$ref: "#/components/schemas/Version"}, description: "A further entity tag of If-None-Match."}
      - {name: write_id, in: query, schema: {$ref: "#/components/schemas/UUID"}, description: "The ID of a PUT or DELETE. It overrides both headers, which a proxy may remove."}
      - {name: key, in: query, required: true, schema: {type: string}, description: "1 to 1,024 bytes."}
      - {$ref: "#/components/parameters/IfMatch"}
      - {$ref: "#/components/parameters/IfNoneMatch"}
    get:
      operationId: getValue
      summary: Read the latest value of a key
      parameters:
        - {$ref: "#/components/parameters/Attempt"}
      responses:
        "200": {$ref: "#/components/responses/Value"}
        "304": {$ref: "#/components/responses/NotModified"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
    head:
      operationId: getVersion
      summary: Read the version and the size of a value
      parameters:
        - {$ref: "#/components/parameters/Attempt"}
      responses:
        "200": {$ref: "#/components/responses/Value"}
        "304": {$ref: "#/components/responses/NotModified"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
    put:
      operationId: putValue
      summary: Store a value
      description: Needs the write role.
      security: [token: []]
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/WriteID"}
        - {$ref: "#/components/parameters/Size"}
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary, maxLength: 1048576}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Cancelled"}
        "410": {$ref: "#/components/responses/Expired"}
        "411": {$ref: "#/components/responses/LengthRequired"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/BodyTooLarge"}
        "415": {$ref: "#/components/responses/UnsupportedEncoding"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "422": {$ref: "#/components/responses/WriteIDReused"}
        "428": {$ref: "#/components/responses/WriteIDRequired"}
        "429": {$ref: "#/components/responses/RateLimited"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/OtherProblem"}
    delete:
      operationId: deleteKey
      summary: Delete a key, which may be absent
      description: Needs the write role.
      security: [token: []]
      parameters:
        - {$ref: "#/components/parameters/AllowRecreation"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/WriteID"}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Cancelled"}
        "410": {$ref: "#/components/responses/Expired"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/BodyTooLarge"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "422": {$ref: "#/components/responses/WriteIDReused"}
        "428": {$ref: "#/components/responses/WriteIDRequired"}
        "429": {$ref: "#/components/responses/RateLimited"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/kv/{key}:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
      - {name: key, in: path, required: true, schema: {type: string}, description: "1 to 1,024 bytes. A client that normalizes paths must use /v1/kv."}
      - {$ref: "#/components/parameters/IfMatch"}
      - {$ref: "#/components/parameters/IfNoneMatch"}
    get:
      operationId: getValueByPath
      summary: Read the latest value of a key
      parameters:
        - {$ref: "#/components/parameters/Attempt"}
      responses:
        "200": {$ref: "#/components/responses/Value"}
        "304": {$ref: "#/components/responses/NotModified"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
    head:
      operationId: getVersionByPath
      summary: Read the version and the size of a value
      parameters:
        - {$ref: "#/components/parameters/Attempt"}
      responses:
        "200": {$ref: "#/components/responses/Value"}
        "304": {$ref: "#/components/responses/NotModified"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
    put:
      operationId: putValueByPath
      summary: Store a value
      description: Needs the write role.
      security: [token: []]
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/WriteID"}
        - {$ref: "#/components/parameters/Size"}
      requestBody:
        required: true
        content: {application/octet-stream: {schema: {type: string, format: binary, maxLength: 1048576}}}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Cancelled"}
        "410": {$ref: "#/components/responses/Expired"}
        "411": {$ref: "#/components/responses/LengthRequired"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/BodyTooLarge"}
        "415": {$ref: "#/components/responses/UnsupportedEncoding"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "422": {$ref: "#/components/responses/WriteIDReused"}
        "428": {$ref: "#/components/responses/WriteIDRequired"}
        "429": {$ref: "#/components/responses/RateLimited"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/OtherProblem"}
    delete:
      operationId: deleteKeyByPath
      summary: Delete a key, which may be absent
      description: Needs the write role.
      security: [token: []]
      parameters:
        - {$ref: "#/components/parameters/AllowRecreation"}
        - {$ref: "#/components/parameters/IdempotencyKey"}
        - {$ref: "#/components/parameters/WriteID"}
      responses:
        "200": {$ref: "#/components/responses/Saved"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Cancelled"}
        "410": {$ref: "#/components/responses/Expired"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/BodyTooLarge"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "422": {$ref: "#/components/responses/WriteIDReused"}
        "428": {$ref: "#/components/responses/WriteIDRequired"}
        "429": {$ref: "#/components/responses/RateLimited"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/batch:
    parameters:
      - {$ref: "#/components/parameters/QueryRequestID"}
      - {$ref: "#/components/parameters/QueryAttempt"}
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
    get:
      operationId: getBatch
      summary: Read several keys, each separately
      parameters:
        - {name: key, in: query, required: true, schema: {type: array, minItems: 1, maxItems: 32, items: {type: string}}, description: "The keys."}
        - {name: if_none_match, in: query, schema: {$ref: "#/components/schemas/Version"}, description: "Applies to the key before it, and may follow each."}
        - {$ref: "#/components/parameters/Attempt"}
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/watch:
    parameters:
      - {$ref: "#/components/parameters/QueryRequestID"}
      - {$ref: "#/components/parameters/QueryAttempt"}
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
    get:
      operationId: watchKeys
      summary: Follow several keys with Server-Sent Events
      parameters:
        - {name: key, in: query, required: true, schema: {type: array, minItems: 1, maxItems: 32, items: {type: string}}, description: "The keys."}
        - {name: if_none_match, in: query, schema: {type: string, pattern: "^[0-9]+$"}, description: "The known version of the key before it, or 0 if that is known to be absent."}
        - {name: resume, in: query, schema: {type: string, maxLength: 640}, description: "The resume of the last current event of an earlier stream. It must be the last parameter."}
      responses:
        "200": {$ref: "#/components/responses/Watch"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/resolve:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
    post:
      operationId: resolveWrite
      summary: Get the final outcome of a write, and cancel it if it is in progress
      description: Needs the write role.
      security: [token: []]
      parameters:
        - {$ref: "#/components/parameters/Size"}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ResolveRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Resolution"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/BodyTooLarge"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "429": {$ref: "#/components/responses/RateLimited"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/keys:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
    get:
      operationId: listKeys
      summary: List keys in byte order
      description: Needs the write, backup or admin role.
      security: [token: []]
      parameters:
        - {$ref: "#/components/parameters/Prefix"}
        - {name: after, in: query, schema: {type: string}, description: "The next_after of the previous page."}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200": {$ref: "#/components/responses/Keys"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "429": {$ref: "#/components/responses/RateLimited"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/changes:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
    post:
      operationId: readChanges
      summary: Read the change feed from a cursor
      description: Needs the write, backup or admin role. It changes nothing, so it may be repeated.
      security: [token: []]
      parameters:
        - {$ref: "#/components/parameters/Size"}
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/ChangesRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Changes"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "410": {$ref: "#/components/responses/CursorExpired"}
        "413": {$ref: "#/components/responses/BodyTooLarge"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "429": {$ref: "#/components/responses/RateLimited"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/endpoints:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
      - {name: format, in: query, schema: {type: string, enum: [compact]}, description: "Selects the endpoint list, which has an ETag."}
      - {$ref: "#/components/parameters/IfNoneMatch"}
    get:
      operationId: getEndpoints
      summary: Get the nodes' public URLs
      responses:
        "200": {$ref: "#/components/responses/Endpoints"}
        "304": {$ref: "#/components/responses/EndpointsNotModified"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
    head:
      operationId: checkEndpoints
      summary: Get the headers of the endpoint list
      responses:
        "200": {$ref: "#/components/responses/Endpoints"}
        "304": {$ref: "#/components/responses/EndpointsNotModified"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /livez:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
      - {name: upload, in: query, schema: {type: string}, description: "The request ID of a pending PUT of 16 KiB or more."}
    get:
      operationId: getLiveness
      summary: Check that the node runs
      responses:
        "200": {$ref: "#/components/responses/Live"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        default: {$ref: "#/components/responses/OtherProblem"}
    head:
      operationId: headLiveness
      summary: Check that the node runs
      responses:
        "200": {$ref: "#/components/responses/Live"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /readyz:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
    get:
      operationId: getReadiness
      summary: Check that the node can serve
      responses:
        "200": {$ref: "#/components/responses/Ready"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/NotReady"}
        default: {$ref: "#/components/responses/OtherProblem"}
    head:
      operationId: headReadiness
      summary: Check that the node can serve
      responses:
        "200": {$ref: "#/components/responses/Ready"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/NotReady"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/shards:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
    get:
      operationId: getShards
      summary: Get the shard count
      description: Needs the write, backup or admin role.
      security: [token: []]
      responses:
        "200": {$ref: "#/components/responses/Shards"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/shards/scan:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
    get:
      operationId: scanShard
      summary: Read one page of a shard
      description: Needs the write, backup or admin role.
      security: [token: []]
      parameters:
        - {$ref: "#/components/parameters/Shard"}
        - {$ref: "#/components/parameters/Prefix"}
        - {$ref: "#/components/parameters/Start"}
        - {$ref: "#/components/parameters/Limit"}
        - {name: values, in: query, schema: {type: boolean}, description: "Includes the values."}
        - {name: restore, in: query, schema: {type: boolean}, description: "Permits a closed shard."}
      responses:
        "200": {$ref: "#/components/responses/Scan"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "429": {$ref: "#/components/responses/RateLimited"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/shards/version:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
    get:
      operationId: getShardVersion
      summary: Get a max_version for an import
      description: Needs the write, backup or admin role.
      security: [token: []]
      parameters:
        - {$ref: "#/components/parameters/Shard"}
        - {name: confirm_only, in: query, schema: {type: boolean}, description: "Only waits until earlier changes survive the loss of a zone. The version is 0."}
      responses:
        "200": {$ref: "#/components/responses/ShardVersion"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Cancelled"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "429": {$ref: "#/components/responses/RateLimited"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/shards/run:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
      - {name: run, in: query, required: true, schema: {$ref: "#/components/schemas/UUID"}, description: "The ID of the run."}
      - {name: job, in: query, schema: {type: string, maxLength: 128}, description: "A record that the shards keep with the run. A request can only append to it."}
      - {$ref: "#/components/parameters/Shards"}
      - {$ref: "#/components/parameters/Fence"}
      - {$ref: "#/components/parameters/MaxVersion"}
    get:
      operationId: startRun
      summary: Start an import run, or resume it with a fence above 0
      description: Needs the write role.
      security: [token: []]
      parameters:
        - {name: transient, in: query, schema: {type: boolean}, description: "The run expires after one idle hour."}
      responses:
        "200": {$ref: "#/components/responses/Run"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Cancelled"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "429": {$ref: "#/components/responses/RateLimited"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
    post:
      operationId: updateRun
      summary: Change an import run
      description: Needs the write role.
      security: [token: []]
      parameters:
        - {name: action, in: query, required: true, schema: {type: string, enum: [suspend, resume, renew, complete, abort]}, description: "The change."}
        - {name: writes, in: query, schema: {type: boolean}, description: "With renew, tells the other jobs that the run's process changes keys by ordinary writes."}
        - {$ref: "#/components/parameters/AnnouncesWrites"}
      responses:
        "200": {$ref: "#/components/responses/Run"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Cancelled"}
        "413": {$ref: "#/components/responses/BodyTooLarge"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "429": {$ref: "#/components/responses/RateLimited"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/shards/runs:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
    get:
      operationId: listRuns
      summary: List the open import runs
      description: Needs the write or admin role.
      security: [token: []]
      parameters:
        - {$ref: "#/components/parameters/Shards"}
      responses:
        "200": {$ref: "#/components/responses/OpenRuns"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "429": {$ref: "#/components/responses/RateLimited"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/import:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
    post:
      operationId: importEntries
      summary: Store many entries
      description: Needs the write role.
      security: [token: []]
      parameters:
        - {name: run, in: query, schema: {$ref: "#/components/schemas/UUID"}, description: "The ID of a started run."}
        - {name: id, in: query, schema: {$ref: "#/components/schemas/UUID"}, description: "New for each attempt. Required without run or restore."}
        - {name: cancel, in: query, schema: {type: string}, description: "Up to 128 IDs of earlier attempts, separated by commas."}
        - {name: if_absent, in: query, schema: {type: boolean}, description: "Skips the keys that exist."}
        - {name: key, in: query, schema: {type: string}, description: "Makes the body the value of this key."}
        - {name: restore, in: query, schema: {type: integer}, description: "The generation of a restore, to write to a closed shard."}
        - {name: delete, in: query, schema: {type: boolean}, description: "With restore, deletes the keys."}
        - {$ref: "#/components/parameters/Fence"}
        - {$ref: "#/components/parameters/MaxVersion"}
        - {$ref: "#/components/parameters/Size"}
      requestBody:
        required: true
        content: {application/vnd.shiftkv.entries: {schema: {type: string, format: binary}}}
      responses:
        "200": {$ref: "#/components/responses/Imported"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "409": {$ref: "#/components/responses/Cancelled"}
        "411": {$ref: "#/components/responses/LengthRequired"}
        "413": {$ref: "#/components/responses/BodyTooLarge"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "429": {$ref: "#/components/responses/RateLimited"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        "504": {$ref: "#/components/responses/OutcomeUnknown"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/shards/salvage:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
      - {$ref: "#/components/parameters/Shard"}
      - {$ref: "#/components/parameters/Start"}
    get:
      operationId: checkPage
      summary: Check one index page for loss
      description: Needs the admin role, with no prefix.
      security: [token: []]
      responses:
        "200": {$ref: "#/components/responses/Salvage"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
    post:
      operationId: salvagePage
      summary: Drop one index page if it is lost
      description: Needs the admin and write roles, with no prefix.
      security: [token: []]
      parameters:
        - {$ref: "#/components/parameters/Generation"}
        - {$ref: "#/components/parameters/Time"}
      responses:
        "200": {$ref: "#/components/responses/Salvage"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "413": {$ref: "#/components/responses/BodyTooLarge"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/shards/generation:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
      - {$ref: "#/components/parameters/Shard"}
    get:
      operationId: getGeneration
      summary: Get a shard's generation
      description: Needs the backup or admin role.
      security: [token: []]
      responses:
        "200": {$ref: "#/components/responses/Generation"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
    post:
      operationId: raiseGeneration
      summary: Raise a shard's generation
      description: Needs the admin and write roles, with no prefix.
      security: [token: []]
      parameters:
        - {$ref: "#/components/parameters/Generation"}
        - {$ref: "#/components/parameters/Time"}
        - {name: restore, in: query, schema: {type: string, enum: [start, finish]}, description: "Closes or opens the shard."}
      responses:
        "200": {$ref: "#/components/responses/Generation"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/BodyTooLarge"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/token-snapshot:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
    get:
      operationId: getTokenSnapshot
      summary: Get the hashes and rights of the tokens
      description: Needs the backup or admin role, with no prefix.
      security: [token: []]
      parameters:
        - {name: after, in: query, schema: {type: string}, description: "The next_after of the previous page."}
        - {name: omit_tokens, in: query, schema: {type: boolean}, description: "Asks only whether catalog_version has changed."}
        - {name: jobs, in: query, schema: {type: boolean}, description: "Asks for the jobs and restores, also of a cluster that is not retired."}
      responses:
        "200": {$ref: "#/components/responses/TokenSnapshot"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
  /v1/restore:
    parameters:
      - {$ref: "#/components/parameters/ClusterID"}
      - {$ref: "#/components/parameters/RequestID"}
    get:
      operationId: getRestore
      summary: Get the last restore of all shards
      description: Needs the admin role.
      security: [token: []]
      responses:
        "200": {$ref: "#/components/responses/Restore"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}
    post:
      operationId: updateRestore
      summary: Start or advance a restore of all shards
      description: Needs the admin and write roles, with no prefix.
      security: [token: []]
      parameters:
        - {$ref: "#/components/parameters/Generation"}
        - {$ref: "#/components/parameters/Time"}
        - {name: id, in: query, required: true, schema: {type: string}, description: "Identifies the run."}
        - {name: job, in: query, schema: {type: string}, description: "Identifies what the run restores."}
        - {name: phase, in: query, required: true, schema: {type: integer, minimum: 1, maximum: 4}, description: "Closing, importing, opening or ended."}
        - {name: previous, in: query, schema: {type: string}, description: "GENERATION.PHASE of the last run."}
        - {name: delete_extra_keys, in: query, schema: {type: boolean}, description: "The run deletes the keys that the backup lacks."}
        - {name: source, in: query, schema: {type: string}, description: "The IDs of the backup's cluster and of its predecessors, separated by spaces."}
        - {name: source_change_count, in: query, schema: {type: string}, description: "With phase 3, the sum of the backup's start_versions, if no extra key remains."}
      responses:
        "200": {$ref: "#/components/responses/Restore"}
        "400": {$ref: "#/components/responses/BadRequest"}
        "401": {$ref: "#/components/responses/Unauthenticated"}
        "403": {$ref: "#/components/responses/Forbidden"}
        "412": {$ref: "#/components/responses/PreconditionFailed"}
        "413": {$ref: "#/components/responses/BodyTooLarge"}
        "421": {$ref: "#/components/responses/WrongCluster"}
        "431": {$ref: "#/components/responses/HeaderTooLarge"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/OtherProblem"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    ClusterID: {name: Shiftkv-Cluster-Id, in: header, schema: {$ref: "#/components/schemas/ClusterID"}, description: "A node of another cluster answers 421."}
    RequestID: {name: Shiftkv-Request-Id, in: header, schema: {type: string}, description: "Random for each attempt. The response repeats it."}
    AnnouncesWrites: {name: Shiftkv-Announces-Writes, in: header, schema: {type: boolean}, description: "Without it and without job, complete and abort imply writes=true."}
    Attempt: {name: Shiftkv-Attempt, in: header, schema: {type: string, enum: [hedge, retry]}, description: "Marks a repeated read."}
    QueryRequestID: {name: request_id, in: query, schema: {type: string, pattern: "^[A-Za-z0-9_-]{1,64}$"}, description: "Overrides Shiftkv-Request-Id. It must start the query."}
    QueryAttempt: {name: attempt, in: query, schema: {type: string, enum: [hedge, retry]}, description: "Overrides Shiftkv-Attempt. Only request_id may precede it."}
    Size: {name: Shiftkv-Size, in: header, schema: {type: integer}, description: "The body's length, which exposes a truncation."}
    IfMatch: {name: If-Match, in: header, schema: {type: string}, description: "* or up to 16 entity tags."}
    IfNoneMatch: {name: If-None-Match, in: header, schema: {type: string}, description: "* or up to 16 entity tags."}
    IdempotencyKey: {name: Idempotency-Key, in: header, schema: {$ref: "#/components/schemas/UUID"}, description: "The write ID, which all attempts of a write share."}
    AllowRecreation: {name: Shiftkv-Allow-Recreation, in: header, schema: {type: boolean}, description: "Deletes a key that a create-only token covers, which is otherwise a 403. That token can then create the key again."}
    WriteID: {name: Shiftkv-Write-Id, in: header, schema: {$ref: "#/components/schemas/UUID"}, description: "Overrides Idempotency-Key. Prefer the parameter write_id of /v1/kv, because a proxy may remove both."}
    Prefix: {name: prefix, in: query, schema: {type: string}, description: "Is intersected with the token's prefix."}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 1}, description: "A page has at most 1,000 keys."}
    Start: {name: start, in: query, schema: {type: string}, description: "From the previous page."}
    Shard: {name: shard, in: query, required: true, schema: {type: integer, minimum: 1}, description: "Up to shard_count."}
    Shards: {name: shards, in: query, required: true, schema: {type: string}, description: "Up to 256 shards, separated by commas."}
    Fence: {name: fence, in: query, schema: {type: integer, minimum: 0}, description: "Orders the resumptions of a run."}
    MaxVersion: {name: max_version, in: query, schema: {$ref: "#/components/schemas/Version"}, description: "Skips the keys that changed after this version."}
    Generation: {name: generation, in: query, required: true, schema: {type: integer, minimum: 1}, description: "That of the restore."}
    Time: {name: time, in: query, required: true, schema: {type: integer, format: int64}, description: "The client's time in Unix milliseconds."}

  headers:
    ClusterID: {schema: {$ref: "#/components/schemas/ClusterID"}, description: Absent only if the node refused the request unread.}
    RequestID: {schema: {type: string}, description: That of the request.}
    Size: {schema: {type: integer}, description: The length of the decoded body. A streamed batch has none.}
    CacheControl: {required: true, schema: {type: string, enum: ["private, no-store"]}}
    ETag: {required: true, schema: {type: string, pattern: '^"[0-9]+"$'}, description: The version in double quotes.}
    ListETag: {schema: {type: string, pattern: '^W/"[0-9]+"$'}, description: The digest of the endpoint list.}
    Problem: {required: true, schema: {$ref: "#/components/schemas/ProblemType"}}
    RetryAfter: {schema: {type: integer}, description: Seconds before a repeat at this node.}
    NodeID: {schema: {type: integer}}
    Vary: {schema: {type: string, enum: [Accept-Encoding]}}

  responses:
    Value:
      description: The latest value.
      headers: &versionHeaders
        Cache-Control: {$ref: "#/components/headers/CacheControl"}
        Shiftkv-Cluster-Id: {$ref: "#/components/headers/ClusterID"}
        Shiftkv-Request-Id: {$ref: "#/components/headers/RequestID"}
        Shiftkv-Size: {$ref: "#/components/headers/Size"}
        ETag: {$ref: "#/components/headers/ETag"}
      content: {application/octet-stream: {schema: {type: string, format: binary}}}
    NotModified:
      description: The latest version matches If-None-Match.
      headers:
        Cache-Control: {$ref: "#/components/headers/CacheControl"}
        Shiftkv-Cluster-Id: {$ref: "#/components/headers/ClusterID"}
        Shiftkv-Request-Id: {$ref: "#/components/headers/RequestID"}
        ETag: {$ref: "#/components/headers/ETag"}
    Saved:
      description: The write is durable.
      headers: *versionHeaders
      content: {application/json: {schema: {$ref: "#/components/schemas/WriteResult"}}}
    Batch:
      description: A result for each key. Repeat those with status 503.
      headers: &bodyHeaders
        Cache-Control: {$ref: "#/components/headers/CacheControl"}
        Shiftkv-Cluster-Id: {$ref: "#/components/headers/ClusterID"}
        Shiftkv-Request-Id: {$ref: "#/components/headers/RequestID"}
        Shiftkv-Size: {$ref: "#/components/headers/Size"}
      content: {application/json: {schema: {$ref: "#/components/schemas/Batch"}}}
    Watch:
      description: >-
        Events with one line of JSON each. A change has a BatchResult with the status 200 or 404, a current has
        as_of_ms and resume, and an end may have a problem and a shard.
      headers:
        Cache-Control: {$ref: "#/components/headers/CacheControl"}
        Shiftkv-Cluster-Id: {$ref: "#/components/headers/ClusterID"}
        Shiftkv-Request-Id: {$ref: "#/components/headers/RequestID"}
        X-Accel-Buffering: {schema: {type: string, enum: ["no"]}, description: "Keeps nginx from buffering the events."}
      content: {text/event-stream: {schema: {type: string}}}
    Resolution:
      description: The final outcome.
      headers: *bodyHeaders
      content: {application/json: {schema: {$ref: "#/components/schemas/WriteResult"}}}
    Keys:
      description: One page, which may be short or empty before the end.
      headers: *bodyHeaders
      content: {application/json: {schema: {$ref: "#/components/schemas/Keys"}}}
    Changes:
      description: The next changes, and the cursor after them.
      headers: *bodyHeaders
      content: {application/json: {schema: {$ref: "#/components/schemas/Changes"}}}
    Shards:
      description: A key's shard is XXH64(key) mod shard_count + 1.
      headers: *bodyHeaders
      content: {application/json: {schema: {$ref: "#/components/schemas/Shards"}}}
    ShardVersion:
      description: A version that is valid as max_version for 72 hours.
      headers: *bodyHeaders
      content: {application/json: {schema: {$ref: "#/components/schemas/ShardVersion"}}}
    Run:
      description: The state of the run.
      headers: *bodyHeaders
      content: {application/json: {schema: {$ref: "#/components/schemas/Run"}}}
    OpenRuns:
      description: The runs that the token may see.
      headers: *bodyHeaders
      content: {application/json: {schema: {$ref: "#/components/schemas/OpenRuns"}}}
    Imported:
      description: Resend the entries after processed_count.
      headers: *bodyHeaders
      content: {application/json: {schema: {$ref: "#/components/schemas/Imported"}}}
    Salvage:
      description: The result for one page.
      headers: *bodyHeaders
      content: {application/json: {schema: {$ref: "#/components/schemas/SalvagePage"}}}
    Generation:
      description: The shard's generation.
      headers: *bodyHeaders
      content: {application/json: {schema: {$ref: "#/components/schemas/Generation"}}}
    TokenSnapshot:
      description: One page of the tokens.
      headers: *bodyHeaders
      content: {application/json: {schema: {$ref: "#/components/schemas/TokenSnapshot"}}}
    Restore:
      description: The last restore.
      headers: *bodyHeaders
      content: {application/json: {schema: {$ref: "#/components/schemas/Restore"}}}
    Scan:
      description: A field with the next start, and then entries.
      headers: *bodyHeaders
      content: {application/vnd.shiftkv.scan: {schema: {type: string, format: binary}}}
    Endpoints:
      description: Every URL in random order, or the endpoint list.
      headers:
        Cache-Control: {$ref: "#/components/headers/CacheControl"}
        Shiftkv-Cluster-Id: {$ref: "#/components/headers/ClusterID"}
        Shiftkv-Request-Id: {$ref: "#/components/headers/RequestID"}
        Shiftkv-Size: {$ref: "#/components/headers/Size"}
        ETag: {$ref: "#/components/headers/ListETag"}
        Vary: {$ref: "#/components/headers/Vary"}
      content: {application/json: {schema: {oneOf: [{$ref: "#/components/schemas/Endpoints"}, {$ref: "#/components/schemas/EndpointList"}]}}}
    EndpointsNotModified:
      description: The endpoint list matches If-None-Match.
      headers:
        Cache-Control: {$ref: "#/components/headers/CacheControl"}
        Shiftkv-Cluster-Id: {$ref: "#/components/headers/ClusterID"}
        Shiftkv-Request-Id: {$ref: "#/components/headers/RequestID"}
        ETag: {$ref: "#/components/headers/ListETag"}
        Vary: {$ref: "#/components/headers/Vary"}
    Live:
      description: The node runs.
      headers:
        Cache-Control: {$ref: "#/components/headers/CacheControl"}
        Shiftkv-Cluster-Id: {$ref: "#/components/headers/ClusterID"}
        Shiftkv-Request-Id: {$ref: "#/components/headers/RequestID"}
        Shiftkv-Size: {$ref: "#/components/headers/Size"}
        Shiftkv-Received-Size: {schema: {type: integer}, description: The received bytes of the upload.}
      content: {text/plain: {schema: {type: string}}}
    Ready:
      description: The node can serve.
      headers:
        Cache-Control: {$ref: "#/components/headers/CacheControl"}
        Shiftkv-Cluster-Id: {$ref: "#/components/headers/ClusterID"}
        Shiftkv-Request-Id: {$ref: "#/components/headers/RequestID"}
        Shiftkv-Size: {$ref: "#/components/headers/Size"}
        Shiftkv-Node-Id: {$ref: "#/components/headers/NodeID"}
      content: {text/plain: {schema: {type: string}}}
    BadRequest:
      description: The request is invalid. Only size-mismatch is worth a repeat.
      headers: &problemHeaders
        Cache-Control: {$ref: "#/components/headers/CacheControl"}
        Shiftkv-Cluster-Id: {$ref: "#/components/headers/ClusterID"}
        Shiftkv-Request-Id: {$ref: "#/components/headers/RequestID"}
        Shiftkv-Size: {$ref: "#/components/headers/Size"}
        Shiftkv-Problem: {$ref: "#/components/headers/Problem"}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Unauthenticated:
      description: The token is missing, unknown, revoked or expired.
      headers:
        Cache-Control: {$ref: "#/components/headers/CacheControl"}
        Shiftkv-Cluster-Id: {$ref: "#/components/headers/ClusterID"}
        Shiftkv-Request-Id: {$ref: "#/components/headers/RequestID"}
        Shiftkv-Size: {$ref: "#/components/headers/Size"}
        Shiftkv-Problem: {$ref: "#/components/headers/Problem"}
        WWW-Authenticate: {required: true, schema: {type: string}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Forbidden:
      description: The token's roles or prefix do not allow the request, or it was sent in plain text.
      headers: *problemHeaders
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    NotFound:
      description: Only the type not-found proves the key absent.
      headers: *problemHeaders
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Cancelled:
      description: The write ID was resolved as failed, or the import cannot continue.
      headers: *problemHeaders
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Expired:
      description: The write ID is too old. Read the key.
      headers: *problemHeaders
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    CursorExpired:
      description: The feed lacks a change after the cursor. Start with a new one.
      headers: *problemHeaders
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    LengthRequired:
      description: The body has neither Content-Length nor Shiftkv-Size.
      headers: *problemHeaders
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    PreconditionFailed:
      description: The condition is false.
      headers: *problemHeaders
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    BodyTooLarge:
      description: The body is too large.
      headers: *problemHeaders
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    UnsupportedEncoding:
      description: The request has a Content-Encoding.
      headers: *problemHeaders
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    WrongCluster:
      description: The node belongs to another cluster. Try another node.
      headers: *problemHeaders
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    WriteIDReused:
      description: The write ID was used for a different request.
      headers: *problemHeaders
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    WriteIDRequired:
      description: The request repeats a recent one, and has no write ID.
      headers: *problemHeaders
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    RateLimited:
      description: The token is at its rate limit, or has too many open imports.
      headers:
        Cache-Control: {$ref: "#/components/headers/CacheControl"}
        Shiftkv-Cluster-Id: {$ref: "#/components/headers/ClusterID"}
        Shiftkv-Request-Id: {$ref: "#/components/headers/RequestID"}
        Shiftkv-Size: {$ref: "#/components/headers/Size"}
        Shiftkv-Problem: {$ref: "#/components/headers/Problem"}
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    HeaderTooLarge:
      description: The request line and the headers exceed 8 KiB, or an HTTP/1.1 request has over 100 fields.
      headers:
        Cache-Control: {$ref: "#/components/headers/CacheControl"}
        Shiftkv-Size: {$ref: "#/components/headers/Size"}
        Shiftkv-Problem: {$ref: "#/components/headers/Problem"}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Unavailable:
      description: Try another node.
      headers:
        Cache-Control: {$ref: "#/components/headers/CacheControl"}
        Shiftkv-Cluster-Id: {$ref: "#/components/headers/ClusterID"}
        Shiftkv-Request-Id: {$ref: "#/components/headers/RequestID"}
        Shiftkv-Size: {$ref: "#/components/headers/Size"}
        Shiftkv-Problem: {$ref: "#/components/headers/Problem"}
        Retry-After: {$ref: "#/components/headers/RetryAfter"}
        Shiftkv-Overload: {schema: {type: string, enum: [cluster]}, description: Retry-After applies to every node.}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    NotReady:
      description: The node is starting, stopping or disconnected.
      headers:
        Cache-Control: {$ref: "#/components/headers/CacheControl"}
        Shiftkv-Cluster-Id: {$ref: "#/components/headers/ClusterID"}
        Shiftkv-Request-Id: {$ref: "#/components/headers/RequestID"}
        Shiftkv-Size: {$ref: "#/components/headers/Size"}
        Shiftkv-Problem: {$ref: "#/components/headers/Problem"}
        Shiftkv-Node-Id: {$ref: "#/components/headers/NodeID"}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    OutcomeUnknown:
      description: The write may take effect. Repeat it with the same ID.
      headers: *problemHeaders
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    OtherProblem:
      description: 408 for a request that arrives too slowly, 400 for invalid HTTP, or 500.
      headers: *problemHeaders
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    Version: {type: string, pattern: "^[0-9]+$", description: A decimal integer that may exceed 2^53.}
    ClusterID: {type: string, pattern: "^[0-9a-f]{32}$"}
    UUID: {type: string, format: uuid, description: A UUID of version 7.}
    ProblemType:
      type: string
      enum:
        - urn:shiftkv:problem:malformed-request
        - urn:shiftkv:problem:size-mismatch
        - urn:shiftkv:problem:invalid-key
        - urn:shiftkv:problem:invalid-precondition
        - urn:shiftkv:problem:invalid-write-id
        - urn:shiftkv:problem:invalid-cursor
        - urn:shiftkv:problem:unauthenticated
        - urn:shiftkv:problem:forbidden
        - urn:shiftkv:problem:plaintext-token
        - urn:shiftkv:problem:not-found
        - urn:shiftkv:problem:unknown-path
        - urn:shiftkv:problem:method-not-allowed
        - urn:shiftkv:problem:request-timeout
        - urn:shiftkv:problem:write-cancelled
        - urn:shiftkv:problem:write-id-expired
        - urn:shiftkv:problem:cursor-expired
        - urn:shiftkv:problem:length-required
        - urn:shiftkv:problem:precondition-failed
        - urn:shiftkv:problem:body-too-large
        - urn:shiftkv:problem:unsupported-encoding
        - urn:shiftkv:problem:wrong-cluster
        - urn:shiftkv:problem:write-id-reused
        - urn:shiftkv:problem:write-id-required
        - urn:shiftkv:problem:rate-limited
        - urn:shiftkv:problem:too-many-imports
        - urn:shiftkv:problem:header-too-large
        - urn:shiftkv:problem:internal
        - urn:shiftkv:problem:overloaded
        - urn:shiftkv:problem:hedge-declined
        - urn:shiftkv:problem:shard-full
        - urn:shiftkv:problem:disk-full
        - urn:shiftkv:problem:unavailable
        - urn:shiftkv:problem:format-mismatch
        - urn:shiftkv:problem:not-ready
        - urn:shiftkv:problem:outcome-unknown
    Problem:
      type: object
      required: [type, title, status]
      properties:
        type: {$ref: "#/components/schemas/ProblemType"}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        shard: {type: integer}
        write_id: {type: string}
        outcome: {type: string, enum: [failed, unknown, not_attempted, expired]}
        may_predecessor_save: {type: boolean}
    WriteResult:
      type: object
      required: [outcome]
      properties:
        outcome: {type: string, enum: [saved, failed, expired]}
        version: {$ref: "#/components/schemas/Version"}
        write_id: {$ref: "#/components/schemas/UUID"}
        is_conflict: {type: boolean}
    ResolveRequest:
      type: object
      required: [write_id]
      properties:
        key: {type: string}
        key_base64: {type: string, format: byte}
        write_id: {$ref: "#/components/schemas/UUID"}
    Key:
      type: object
      properties:
        key: {type: string}
        key_base64: {type: string, format: byte}
    Batch:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/BatchResult"}}
    BatchResult:
      type: object
      required: [status]
      properties:
        key: {type: string}
        key_base64: {type: string, format: byte}
        status: {type: integer}
        version: {$ref: "#/components/schemas/Version"}
        value: {type: string}
        value_base64: {type: string, format: byte}
        problem: {$ref: "#/components/schemas/ProblemType"}
    Keys:
      type: object
      required: [keys]
      properties:
        keys: {type: array, items: {$ref: "#/components/schemas/ListedKey"}}
        next_after: {$ref: "#/components/schemas/Key"}
    ChangesRequest:
      type: object
      properties:
        cursor: {type: string, description: "The cursor of the previous response. Without it, the feed starts with the current keys."}
        skip_current_keys: {type: boolean, description: "A new cursor starts with the next change."}
        prefix: {type: string, description: "The same in each request of a cursor."}
        prefix_base64: {type: string, format: byte}
        include_overwritten: {type: boolean, description: "Adds the writes that their own commit overwrote."}
        max_bytes: {type: integer, minimum: 0, maximum: 4194304, description: "The approximate limit on keys and values. The default is 1 MiB."}
    Changes:
      type: object
      required: [changes, cursor, is_caught_up]
      properties:
        changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
        cursor: {type: string}
        is_caught_up: {type: boolean}
        complete_until: {type: string, format: date-time}
        clock_stepped_back_at: {type: string, format: date-time}
        unavailable_shards: {type: array, items: {type: integer}}
    Change:
      type: object
      required: [version, deleted]
      properties:
        key: {type: string}
        key_base64: {type: string, format: byte}
        value: {type: string}
        value_base64: {type: string, format: byte}
        version: {$ref: "#/components/schemas/Version"}
        token_id: {type: string}
        time: {type: string, format: date-time}
        deleted: {type: boolean}
        current: {type: boolean, description: "The key existed at the start of the cursor. It has no token_id and no time."}
        overwritten: {type: boolean, description: "A later write of the same commit replaced it. It has no value."}
    ListedKey:
      type: object
      required: [version, size]
      properties:
        key: {type: string}
        key_base64: {type: string, format: byte}
        version: {$ref: "#/components/schemas/Version"}
        size: {type: integer}
    Endpoints:
      type: object
      required: [endpoints]
      properties:
        endpoints: {type: array, items: {type: string}}
    EndpointList:
      type: object
      required: [format, cluster_id, version, digest, urls]
      properties:
        format: {type: integer, enum: [1]}
        cluster_id: {$ref: "#/components/schemas/ClusterID"}
        version: {$ref: "#/components/schemas/Version"}
        digest: {type: string}
        urls: {type: array, items: {type: string}}
        zones: {type: array, items: {type: array, items: {type: string}}}
        predecessors: {type: array, items: {$ref: "#/components/schemas/ClusterID"}}
    Shards:
      type: object
      required: [cluster_id, shard_count]
      properties:
        cluster_id: {$ref: "#/components/schemas/ClusterID"}
        shard_count: {type: integer}
        token_prefix_base64: {type: string, format: byte}
        write_delay_ms: {type: integer, description: The time for which shards still refuse new write IDs after a recovery.}
        token_prefixes: {type: array, items: {type: string}}
        predecessors: {type: array, items: {$ref: "#/components/schemas/ClusterID"}}
    TokenSnapshot:
      type: object
      required: [cluster_id, catalog_version, confirmed_at, tokens]
      properties:
        cluster_id: {$ref: "#/components/schemas/ClusterID"}
        successor_id: {$ref: "#/components/schemas/ClusterID"}
        is_retirement_pending: {type: boolean}
        retired_predecessors: {type: array, items: {$ref: "#/components/schemas/ClusterID"}}
        catalog_version: {$ref: "#/components/schemas/Version"}
        confirmed_at: {type: string, format: date-time}
        tokens: {type: array, items: {$ref: "#/components/schemas/TokenRecord"}}
        jobs: {type: array, items: {type: object, properties: {job: {type: string, format: byte}, scope: {type: string, format: byte}}}}
        restores: {type: array, items: {$ref: "#/components/schemas/ReplacedRestore"}}
        next_after: {type: string}
    TokenRecord:
      type: object
      required: [sha256, roles, prefixes, holder, created_at_ms]
      properties:
        sha256: {type: string}
        roles: {type: integer, description: "The sum of 1 for write, 2 for admin, 4 for metrics and 8 for backup."}
        prefixes: {type: array, items: {type: string}}
        create_only: {type: boolean}
        rate_limit: {type: integer}
        holder: {type: string}
        issuer: {type: string}
        created_at_ms: {type: integer, format: int64}
        expires_at_ms: {type: integer, format: int64}
        unnamed_origin: {type: string}
        earlier_ids: {type: string}
        ancestors: {type: string}
        ancestor_lineages: {type: string}
        local_ancestors: {type: string}
        local_ancestor_lineages: {type: string}
        is_from_local_first_token: {type: boolean}
        delegation_id: {type: string}
        is_from_first_token: {type: boolean}
        former_chain: {type: string}
    ShardVersion:
      type: object
      required: [version]
      properties:
        version: {$ref: "#/components/schemas/Version"}
    Run:
      type: object
      required: [start_versions, stored_count, created_count, overwritten_count]
      properties:
        start_versions: {type: object, additionalProperties: {$ref: "#/components/schemas/Version"}}
        stored_count: {type: integer}
        created_count: {type: integer}
        overwritten_count: {type: integer}
    OpenRuns:
      type: object
      required: [runs]
      properties:
        runs: {type: array, items: {$ref: "#/components/schemas/OpenRun"}}
        finished_jobs: {type: array, items: {$ref: "#/components/schemas/OpenRun"}}
        shared_jobs: {type: array, items: {$ref: "#/components/schemas/OpenRun"}}
        records_jobs: {type: boolean}
    OpenRun:
      type: object
      required: [id, started_at, is_own, shard_count, stored_count, created_count, overwritten_count]
      properties:
        id: {$ref: "#/components/schemas/UUID"}
        started_at: {type: string, format: date-time}
        is_own: {type: boolean}
        shard_count: {type: integer}
        stored_count: {type: integer}
        created_count: {type: integer}
        overwritten_count: {type: integer}
        refusal: {type: string}
        job: {type: string}
        job_shard_count: {type: integer}
        is_finished: {type: boolean}
        fence: {type: integer}
        overlapping_runs: {type: array, items: {$ref: "#/components/schemas/UUID"}}
        later_changes: {type: integer}
    Imported:
      type: object
      required: [processed_count, skipped_count, stored_count, created_count, overwritten_count]
      properties:
        processed_count: {type: integer}
        skipped_count: {type: integer}
        stored_count: {type: integer}
        created_count: {type: integer}
        overwritten_count: {type: integer}
    SalvagePage:
      type: object
      required: [next_start_base64, is_complete, salvage]
      properties:
        next_start_base64: {type: string, format: byte}
        is_complete: {type: boolean}
        salvage: {$ref: "#/components/schemas/Salvage"}
    Salvage:
      type: object
      required: [keeps_records, undecided_count]
      properties:
        keeps_records: {type: boolean}
        undecided_count: {type: integer, format: int64}
        lost_ranges: {type: array, items: {$ref: "#/components/schemas/KeyRange"}}
        source_version: {type: string, description: "The version of the state that a reset has kept, or 0."}
        undecided_ranges: {type: array, items: {$ref: "#/components/schemas/KeyRange"}}
    KeyRange:
      type: object
      required: [start_base64, end_base64]
      properties:
        start_base64: {type: string, format: byte}
        end_base64: {type: string, format: byte}
    Generation:
      type: object
      required: [generation]
      properties:
        generation: {type: integer}
        is_restoring: {type: boolean}
        is_reset: {type: boolean}
        newest_write_time: {type: integer, format: int64}
        write_id_floor: {type: integer, format: int64}
        version: {type: string}
    Restore:
      type: object
      required: [run, max_generation, time, is_disk_full]
      properties:
        run: {$ref: "#/components/schemas/RestoreRun"}
        replaced_runs: {type: array, items: {$ref: "#/components/schemas/ReplacedRestore"}}
        max_generation: {type: integer}
        time: {type: integer, format: int64}
        is_disk_full: {type: boolean}
        are_holders_unavailable: {type: boolean}
    ReplacedRestore:
      type: object
      required: [id, job]
      properties:
        id: {type: string}
        job: {type: string}
    RestoreRun:
      type: object
      required: [generation, id, job, phase]
      properties:
        generation: {type: integer}
        id: {type: string}
        job: {type: string}
        phase: {type: integer}
