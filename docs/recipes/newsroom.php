<?php

// Publishes signed manifests with PHP 8.1 and its curl and sodium extensions. See ../recipes.md.

declare(strict_types=1);

const MAX_ATTEMPT_COUNT = 12;
const MAX_CONFLICT_COUNT = 20;
const LARGE_TRANSFER_SIZE = 8192;
const MAX_TIMEOUT_SECONDS = 24;
const NAME_PATTERN = '/^[A-Za-z0-9._-]+$/D';

function checkEndpoints(array $urls): array
{
    if (!$urls || preg_grep('~^(https://.*[^/]|http://127\.0\.0\.1:\d+)$~D', $urls, PREG_GREP_INVERT)) {
        throw new RuntimeException('each endpoint must use https or 127.0.0.1, with no final /');
    }
    return $urls;
}

/** Returns the ID and the URLs of the cluster whose answers count. Only adoptSuccessor changes them. */
function getCluster(): object
{
    static $cluster;
    if (!preg_match('/^skv_([0-9a-f]{32})_[!-~]+$/D', (string) getenv('SHIFTKV_TOKEN'), $match)) {
        throw new RuntimeException('SHIFTKV_TOKEN must be a token that starts with skv_');
    }
    $urls = explode(',', (string) getenv('SHIFTKV_ENDPOINTS'));
    return $cluster ??= (object) ['id' => $match[1], 'urls' => checkEndpoints($urls)];
}

function createWriteId(): string
{
    $digits = sprintf('%012x', time() * 1000) . bin2hex(random_bytes(9));
    return preg_replace('/^(.{8})(.{4})(.{3})(.{3})/', '$1-$2-7$3-8$4-', $digits);
}

/** Returns null unless a node has completely answered this request. Sets $retryAfter in seconds. */
function sendAttempt(string $url, string $clusterId, array $headers, ?string $value, ?int &$retryAfter = null): ?object
{
    static $timeoutSeconds = 3;
    // With this prefix, a node refuses a write from which a proxy has removed the condition.
    [$requestId, $received] = ['conditional-' . bin2hex(random_bytes(8)), []];
    $handle = curl_init($url);
    curl_setopt_array($handle, [
        CURLOPT_HTTPHEADER => [...$headers, "Shiftkv-Cluster-Id: $clusterId", "Shiftkv-Request-Id: $requestId"],
        CURLOPT_RETURNTRANSFER => true,
        CURLOPT_CONNECTTIMEOUT => 3,
        CURLOPT_TIMEOUT => $timeoutSeconds,
        CURLOPT_HEADERFUNCTION => function ($handle, string $line) use (&$received): int {
            [$name, $text] = explode(':', $line, 2) + ['', ''];
            $received[strtolower($name)] = trim($text);
            return strlen($line);
        },
    ] + ($value === null ? [] : [CURLOPT_CUSTOMREQUEST => 'PUT', CURLOPT_POSTFIELDS => $value]));
    $body = curl_exec($handle);
    if ($body === false) {
        error_log("$url: " . curl_error($handle));
    }
    // A transfer that was too slow doubles the timeout for the rest of the job.
    $transferSize = curl_getinfo($handle, CURLINFO_SIZE_DOWNLOAD) + curl_getinfo($handle, CURLINFO_SIZE_UPLOAD);
    if (curl_errno($handle) === CURLE_OPERATION_TIMEDOUT && $transferSize >= LARGE_TRANSFER_SIZE) {
        $timeoutSeconds = min(2 * $timeoutSeconds, MAX_TIMEOUT_SECONDS);
    }
    $retryAfter = (int) ($received['retry-after'] ?? 0);
    [$status, $nodeClusterId] = [curl_getinfo($handle, CURLINFO_RESPONSE_CODE), $received['shiftkv-cluster-id'] ?? ''];
    $isBound = $body !== false
        && ($nodeClusterId === $clusterId || $status === 421)
        && ($received['shiftkv-request-id'] ?? '') === $requestId
        && ($received['shiftkv-size'] ?? '') === (string) strlen($body);
    return !$isBound ? null : (object) [
        'status' => $status,
        'clusterId' => $nodeClusterId,
        'problem' => str_replace('urn:shiftkv:problem:', '', $received['shiftkv-problem'] ?? ''),
        'etag' => ltrim($received['etag'] ?? '""', 'W/'),
        'body' => $body,
    ];
}

/** Changes the cluster if the endpoint list of the node at $url is that of a successor. */
function adoptSuccessor(string $url, string $nodeClusterId): void
{
    $fetchList = fn (string $query) => sendAttempt("$url/v1/endpoints$query", $nodeClusterId, [], null)?->body ?? '';
    [$cluster, $list] = [getCluster(), json_decode($fetchList('?format=compact'))];
    if (!in_array($cluster->id, $list->predecessors ?? [], true)) {
        return;
    }
    // URLs that lead to the successor stay, because they may be those of a proxy.
    $urls = $list->cluster_id === $nodeClusterId ? $cluster->urls : json_decode($fetchList(''))->endpoints ?? null;
    if ($urls) {
        [$cluster->id, $cluster->urls] = [$list->cluster_id, checkEndpoints($urls)];
    }
}

/** Sends a GET, or a PUT of $value, to one node after another until one gives a final response. */
function sendRequest(string $query, array $headers = [], ?string $value = null): object
{
    [$cluster, $firstIndex] = [getCluster(), mt_rand()];
    for ($attemptIndex = 0; $attemptIndex < MAX_ATTEMPT_COUNT; $attemptIndex++) {
        $url = $cluster->urls[($firstIndex + $attemptIndex) % count($cluster->urls)];
        $mark = $attemptIndex > 0 ? ['Shiftkv-Attempt: retry'] : [];
        $response = sendAttempt("$url/v1/kv?$query", $cluster->id, [...$headers, ...$mark], $value, $retryAfter);
        $isFinal = $response && $response->status < 500 && !in_array($response->status, [408, 421, 429], true)
            && !in_array($response->problem, ['size-mismatch', 'unknown-path'], true);
        if ($isFinal) {
            return $response;
        }
        if ($response?->status === 421) {
            adoptSuccessor($url, $response->clusterId);
        }
        usleep(max(100_000, $retryAfter * 1_000_000));
    }
    throw new RuntimeException("no node answered $query (last response: " . ($response->body ?? 'none')
        . '), so the outcome of a write is unknown: repeat the command');
}

/** Returns the value of $key, or null if it is absent, and a header that holds until the key changes. */
function readValue(string $key): array
{
    $response = sendRequest('key=' . rawurlencode($key));
    return match ([$response->status, $response->problem]) {
        [200, ''] => [$response->body, "If-Match: $response->etag"],
        [404, 'not-found'] => [null, 'If-None-Match: *'],
        default => throw new RuntimeException("cannot read $key: $response->body"),
    };
}

/** Throws unless the write is saved. The exception's code is the status of the final response, if any. */
function putValue(string $token, string $key, string $value, string $condition): void
{
    $writeId = createWriteId();
    $headers = ["Authorization: Bearer $token", 'Shiftkv-Size: ' . strlen($value), $condition];
    $response = sendRequest("write_id=$writeId&key=" . rawurlencode($key), $headers, $value);
    $result = json_decode($response->body);
    if ([$response->status, $result->outcome ?? null, $result->write_id ?? null] !== [200, 'saved', $writeId]) {
        throw new RuntimeException("the write of $key is not known to be saved: $response->body", $response->status);
    }
}

/**
 * The write is conditional, so that it cannot arrive late and undo a later one.
 * It is sent even if $value is unchanged, because the new version excludes the delayed writes of earlier jobs.
 */
function replaceValue(string $token, string $key, string $value): void
{
    try {
        putValue($token, $key, $value, readValue($key)[1]);
    } catch (RuntimeException $error) {
        // An earlier run of this job may have saved $value, which a create-only token cannot replace.
        if (!in_array($error->getCode(), [403, 412], true) || readValue($key)[0] !== $value) {
            throw $error;
        }
    }
}

/** Appends $element to a list in the JSON object at $key, unless it is there, and keeps concurrent changes. */
function addToList(string $token, string $key, string $fieldName, string|array $element): void
{
    for ($conflictCount = 0; $conflictCount < MAX_CONFLICT_COUNT; $conflictCount++) {
        [$value, $condition] = readValue($key);
        $document = $value === null ? [$fieldName => []] : json_decode($value, true, flags: JSON_THROW_ON_ERROR);
        if (in_array($element, $document[$fieldName], true)) {
            return;
        }
        $document[$fieldName][] = $element;
        try {
            putValue($token, $key, encodeJson($document), $condition);
            return;
        } catch (RuntimeException $error) {
            if ($error->getCode() !== 412) {
                throw $error;
            }
        }
    }
    throw new RuntimeException("$key changed during each of " . MAX_CONFLICT_COUNT . ' updates');
}

function addSigningKey(string $newsroom, string $keyFile): void
{
    $publicKey = sodium_crypto_sign_publickey(loadKeyPair($keyFile));
    $encodedKey = sodium_bin2base64($publicKey, SODIUM_BASE64_VARIANT_URLSAFE_NO_PADDING);
    $webKey = ['kty' => 'OKP', 'crv' => 'Ed25519', 'x' => $encodedKey];
    addToList((string) getenv('SHIFTKV_TOKEN'), "keys/$newsroom/signing", 'keys', $webKey);
}

function publishManifest(string $newsroom, string $article, string $keyFile, string $manifestFile): void
{
    $key = "newsrooms/$newsroom/manifests/$article";
    $payload = preg_replace('/^\xEF\xBB\xBF/', '', (string) file_get_contents($manifestFile)); // A byte order mark
    json_decode($payload, flags: JSON_THROW_ON_ERROR);
    // The signature covers $key, so that a valid manifest cannot be copied to another article.
    $message = encodeJson(['manifest-v1', $key, $payload]);
    $signature = sodium_crypto_sign_detached($message, sodium_crypto_sign_secretkey(loadKeyPair($keyFile)));
    $token = (string) getenv('SHIFTKV_TOKEN');
    // The index changes only once the manifest is saved, so it never lists an absent one.
    replaceValue($token, $key, encodeJson(['payload' => $payload, 'signature' => base64_encode($signature)]));
    addToList(getenv('SHIFTKV_INDEX_TOKEN') ?: $token, "newsrooms/$newsroom/index", 'articles', $article);
}

/** Escapes the same characters as JSON.stringify, with which a reader rebuilds the signed message. */
function encodeJson(array $document): string
{
    $flags = JSON_UNESCAPED_SLASHES | JSON_UNESCAPED_UNICODE | JSON_UNESCAPED_LINE_TERMINATORS;
    return json_encode($document, $flags | JSON_THROW_ON_ERROR);
}

/** An Ed25519 key in PKCS #8 is a fixed prefix and a seed of 32 bytes. */
function loadKeyPair(string $keyFile): string
{
    $der = base64_decode(preg_replace('/-----[A-Z ]+-----/', '', (string) file_get_contents($keyFile)));
    if (strlen($der) !== 48 || !str_starts_with($der, hex2bin('302e020100300506032b657004220420'))) {
        throw new RuntimeException("$keyFile is not an Ed25519 key");
    }
    return sodium_crypto_sign_seed_keypair(substr($der, 16));
}

try {
    $areNamesValid = fn (int $count) => !preg_grep(NAME_PATTERN, array_slice($argv, 2, $count), PREG_GREP_INVERT);
    match (true) {
        $argc === 4 && $argv[1] === 'add-key' && $areNamesValid(1) => addSigningKey(...array_slice($argv, 2)),
        $argc === 6 && $argv[1] === 'publish' && $areNamesValid(2) => publishManifest(...array_slice($argv, 2)),
        default => throw new RuntimeException("usage: $argv[0] add-key NEWSROOM KEY_FILE"
            . ' | publish NEWSROOM ARTICLE KEY_FILE MANIFEST_FILE; names match ' . NAME_PATTERN),
    };
} catch (RuntimeException | JsonException $error) {
    fwrite(STDERR, $error->getMessage() . "\n");
    exit(1);
}
